package shardstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

const testDirectory = "/data/rationales"

// openStoreOn returns a store that starts a new file after every third test shard.
func openStoreOn(t *testing.T, fileSystem vfs.FS) (*Store, error) {
	environment := storage.Environment{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)}.WithDefaults()
	return Open(Config{Environment: environment, Directory: testDirectory, FileBytes: 15_000, Fail: func(err error) { t.Error(err) }})
}

func openTestStore(t *testing.T, fileSystem vfs.FS) *Store {
	store, err := openStoreOn(t, fileSystem)
	require.NoError(t, err)
	return store
}

func newTestShard(number int) *wire.Shard {
	return &wire.Shard{Segment: uint64(number), Root: []byte{byte(number)}, Data: rationaletest.GenerateText(number, 6000)}
}

func appendTestShards(t *testing.T, store *Store, first, end int) {
	for number := first; number < end; number++ {
		accepted, err := store.AppendShards([]*wire.Shard{newTestShard(number)})
		require.NoError(t, err)
		require.Equal(t, []bool{true}, accepted)
	}
}

// listStoredNumbers returns the indexed test shards below end, and requires them to be intact.
func listStoredNumbers(t *testing.T, store *Store, end int) (numbers []int) {
	reader := store.files.newReader()
	defer reader.closeFile()
	for number := range end {
		stored, exists, err := store.findEntry(codec.SegmentID{Number: uint64(number)})
		require.NoError(t, err)
		if exists {
			shard, err := reader.readRecord(stored)
			require.NoError(t, err)
			require.True(t, shard.EqualVT(newTestShard(number)))
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// createStoreDisk returns a disk with shardCount test shards, as a power loss leaves it.
func createStoreDisk(t *testing.T, shardCount int) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	store := openTestStore(t, disk)
	defer store.Close()
	appendTestShards(t, store, 0, shardCount)
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func requireRecovery(t *testing.T, disk vfs.FS, confirmedCount int) {
	store := openTestStore(t, disk)
	appendTestShards(t, store, 20, 21)
	require.Subset(t, listStoredNumbers(t, store, 21), append(rationaletest.ListRange(0, confirmedCount), 20))
	require.NoError(t, store.Close())
}

// The crashes include torn writes, and files whose directory entry was not synced.
func TestStoreCrashAtEveryOperation(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	crashes := faultfs.ListCrashes(vfs.NewCrashableMem(), func(fileSystem vfs.FS, confirm func()) {
		store := openTestStore(t, fileSystem)
		for number := range 7 {
			appendTestShards(t, store, number, number+1)
			confirm()
		}
		require.NoError(t, store.Close())
	})
	require.Equal(t, 7, crashes[len(crashes)-1].ConfirmedCount)
	for _, crash := range crashes {
		requireRecovery(t, crash.Disk, crash.ConfirmedCount)
	}
}

func TestStoreWritesUnalignedRecordsToRealDisk(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	config := Config{Environment: storage.Environment{}.WithDefaults(), Directory: directory, FileBytes: 1 << 20, Fail: func(err error) { t.Error(err) }}
	store, err := Open(config)
	require.NoError(t, err)
	for number := range 12 {
		appendTestShards(t, store, number, number+1)
		require.Equal(t, rationaletest.ListRange(0, number+1), listStoredNumbers(t, store, 12))
	}
	require.NoError(t, store.Close())
	require.NoError(t, vfs.Default.RemoveAll(filepath.Join(directory, IndexName)))
	store, err = Open(config)
	require.NoError(t, err)
	defer store.Close()
	require.Equal(t, rationaletest.ListRange(0, 12), listStoredNumbers(t, store, 12))
}

func TestStoreCrashDuringRecovery(t *testing.T) {
	t.Parallel()
	disk := createStoreDisk(t, 5)
	faultfs.EditFile(t, disk, faultfs.ListFiles(t, disk, testDirectory, FileSuffix)[1], func(content []byte) []byte {
		return content[:len(bytes.TrimRight(content, "\x00"))-100]
	})
	indexPath := filepath.Join(testDirectory, IndexName)
	for _, path := range faultfs.ListFiles(t, disk, indexPath, "") {
		if strings.HasPrefix(filepath.Base(path), "MANIFEST") {
			faultfs.EditFile(t, disk, path, faultfs.FlipBit(0))
		}
	}
	crashes := faultfs.ListCrashes(disk, func(fileSystem vfs.FS, _ func()) {
		store := openTestStore(t, fileSystem)
		require.Equal(t, rationaletest.ListRange(0, 4), listStoredNumbers(t, store, 5))
		require.NoError(t, store.Close())
	})
	for _, crash := range crashes {
		requireRecovery(t, crash.Disk, 4)
	}
}

func TestReplayContinuesAfterCorruptRecord(t *testing.T) {
	for _, offset := range []int{0, markerBytes, markerBytes + 2, markerBytes + 4, 100} {
		disk := createStoreDisk(t, 2)
		faultfs.EditFile(t, disk, faultfs.ListFiles(t, disk, testDirectory, FileSuffix)[0], func(content []byte) []byte {
			content[fileHeaderBytes+offset] ^= 0x40
			return content
		})
		store := openTestStore(t, disk)
		require.Equal(t, []int{1}, listStoredNumbers(t, store, 2))
		require.NoError(t, store.Close())
	}
}

func TestRestartReadsOnlyLastFile(t *testing.T) {
	t.Parallel()
	var openedCount atomic.Int32
	store := openTestStore(t, errorfs.Wrap(createStoreDisk(t, 20), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, FileSuffix) {
			openedCount.Add(1)
		}
		return nil
	})))
	defer store.Close()
	require.EqualValues(t, 1, openedCount.Load())
	require.Equal(t, rationaletest.ListRange(0, 20), listStoredNumbers(t, store, 20))
}

func TestOpenRefusesNewerFileVersion(t *testing.T) {
	disk := createStoreDisk(t, 1)
	faultfs.EditFile(t, disk, faultfs.ListFiles(t, disk, testDirectory, FileSuffix)[0], func(content []byte) []byte {
		binary.BigEndian.PutUint32(content[len(fileMagic):], fileVersion+1)
		binary.BigEndian.PutUint32(content[fileHeaderBytes-4:], crc32.Checksum(content[:fileHeaderBytes-4], checksumTable))
		return content
	})
	_, err := openStoreOn(t, disk)
	require.ErrorContains(t, err, "has format version 2")
}

func TestReaderChecksEveryByteOfFile(t *testing.T) {
	disk := vfs.NewMem()
	store := openTestStore(t, disk)
	defer store.Close()
	_, err := store.AppendShards([]*wire.Shard{{Segment: 1, Data: []byte("data")}})
	require.NoError(t, err)
	stored, _, err := store.findEntry(codec.SegmentID{Number: 1})
	require.NoError(t, err)
	for offset := range stored.offset + stored.length {
		for _, isCorrupt := range []bool{true, false} {
			faultfs.EditFile(t, disk, store.files.getPath(stored.file), func(content []byte) []byte {
				content[offset] ^= 1
				return content
			})
			reader := store.files.newReader()
			_, err := reader.readRecord(stored)
			reader.closeFile()
			require.Equal(t, isCorrupt, err != nil, "offset %d", offset)
		}
	}
}

func TestReadEntriesIsolatesDamagedRecords(t *testing.T) {
	disk := vfs.NewMem()
	store := openTestStore(t, disk)
	defer store.Close()
	var shards []*wire.Shard
	for number := range 40 {
		shards = append(shards, &wire.Shard{Segment: uint64(number), Data: rationaletest.GenerateText(number, 1000)})
	}
	_, err := store.AppendShards(shards)
	require.NoError(t, err)
	stored, err := store.listEntries(nil)
	require.NoError(t, err)
	faultfs.EditFile(t, disk, store.files.getPath(stored[0].file), func(content []byte) []byte {
		content[stored[2].offset+100] ^= 1
		return content[:stored[39].offset+100]
	})
	// The request is unsorted, repeats a segment, and has a gap that needs a second read.
	intact, err := store.readEntries([]Entry{stored[38], stored[3], stored[39], stored[0], stored[2], stored[3]})
	require.NoError(t, err)
	require.Len(t, intact, 3)
	for _, number := range []int{0, 3, 38} {
		require.True(t, shards[number].EqualVT(intact[stored[number].id]), "segment %d", number)
	}
	queued, err := store.ListMissing(nil, len(stored))
	require.NoError(t, err)
	require.Equal(t, []*wire.ShardSummary{{Segment: 2}, {Segment: 39}}, queued)
}

// runStoreProcess opens the store, lists its index and closes it. It returns the disk for the next
// process, and no entries if the listing or a background compaction has found corruption.
func runStoreProcess(t *testing.T, disk *vfs.MemFS) (*vfs.MemFS, []Entry) {
	aborted, finished, environment := make(chan struct{}), make(chan error, 1), storage.Environment{FileSystem: disk}
	environment.Abort = func(error) {
		aborted <- struct{}{}
		select {}
	}
	environment = environment.WithDefaults()
	var entries []Entry
	go func() {
		store, err := Open(Config{Environment: environment, Directory: testDirectory, FileBytes: 1 << 20, Fail: func(error) {}})
		if err == nil {
			if listed, err := store.listEntries(nil); err == nil {
				entries = listed
			}
			err = store.Close()
		}
		finished <- err
	}()
	select {
	case <-aborted:
		return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}), nil
	case err := <-finished:
		require.NoError(t, err)
		return disk, entries
	}
}

func TestCorruptIndexTableIsRebuiltWithoutTheOperator(t *testing.T) {
	t.Parallel()
	indexPath := filepath.Join(testDirectory, IndexName)
	for tableIndex, tableCount := 0, 1; tableIndex < tableCount; tableIndex++ {
		disk, failureCount := createStoreDisk(t, 5), 0
		tables := faultfs.ListFiles(t, disk, indexPath, ".sst")
		tableCount = len(tables)
		faultfs.EditFile(t, disk, tables[tableIndex%tableCount], faultfs.FlipBit(0))
		for range 2 {
			var entries []Entry
			if disk, entries = runStoreProcess(t, disk); entries == nil {
				failureCount++
			} else {
				require.Len(t, entries, 5)
			}
		}
		require.LessOrEqual(t, failureCount, 1, "table %d", tableIndex)
	}
}

func TestRetentionCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	// Of the second file, retention overwrites one expired record, and copies the rest beside two.
	for _, cutoff := range []int{4, 5} {
		t.Run(strconv.Itoa(cutoff), func(t *testing.T) { crashRetentionAtEveryOperation(t, cutoff) })
	}
}

func crashRetentionAtEveryOperation(t *testing.T, cutoff int) {
	t.Parallel()
	const shardCount = 7
	DropSegments := func(fileSystem vfs.FS) {
		store := openTestStore(t, fileSystem)
		// A node scrubs before it knows the cutoff.
		require.NoError(t, store.ScrubShards(t.Context(), func(*wire.Shard) bool { return false }))
		require.Zero(t, store.GetDamageCount(), "a record that retention has deleted is no damage")
		require.NoError(t, store.DropSegments(t.Context(), uint64(cutoff)))
		require.Equal(t, rationaletest.ListRange(cutoff, shardCount), listStoredNumbers(t, store, shardCount))
		require.NoError(t, store.Close())
	}
	for _, crash := range faultfs.ListCrashes(createStoreDisk(t, shardCount), func(fileSystem vfs.FS, _ func()) { DropSegments(fileSystem) }) {
		DropSegments(crash.Disk)
		for _, path := range faultfs.ListFiles(t, crash.Disk, testDirectory, FileSuffix) {
			faultfs.EditFile(t, crash.Disk, path, func(content []byte) []byte {
				require.NotContains(t, string(content), string(newTestShard(cutoff-1).GetData()))
				return content
			})
		}
	}
}

func TestFindEntriesAgreesWithFindEntry(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, vfs.NewMem())
	defer store.Close()
	random := rand.New(rand.NewPCG(1, 2))
	drawEntry := func() Entry {
		return Entry{id: codec.SegmentID{Number: random.Uint64N(500), Author: random.Uint32N(3)}, length: 1}
	}
	var stored []Entry
	for range 1000 {
		stored = append(stored, drawEntry())
	}
	require.NoError(t, store.addEntries(stored, position{}))
	for round := range 100 {
		var segments []*wire.ShardSummary
		for range random.IntN(1 << random.IntN(9)) {
			segments = append(segments, drawEntry().newSummary())
		}
		if round%4 != 0 {
			slices.SortFunc(segments, func(a, b *wire.ShardSummary) int { return codec.GetSegmentID(a).CompareTo(codec.GetSegmentID(b)) })
		}
		entries, err := store.FindEntries(segments)
		require.NoError(t, err)
		for index, segment := range segments {
			expected, exists, err := store.findEntry(codec.GetSegmentID(segment))
			require.NoError(t, err)
			require.Equal(t, exists, entries[index] != nil)
			require.True(t, !exists || expected == *entries[index])
		}
	}
}

func TestAcknowledgedShardIsReadableAfterDamageToTheOpenFile(t *testing.T) {
	t.Parallel()
	for name, damageFile := range rationaletest.FileDamages {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			store := openTestStore(t, disk)
			defer store.Close()
			appendTestShards(t, store, 1, 2)
			damageFile(t, disk, faultfs.ListFiles(t, disk, testDirectory, FileSuffix)[0])
			appendTestShards(t, store, 0, 1)
			require.Equal(t, []int{0}, listStoredNumbers(t, store, 1))
		})
	}
}
