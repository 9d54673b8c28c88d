package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

const testLogPath = "/log"

func openTestLog(t *testing.T, fileSystem vfs.FS) *blockLog {
	require.NoError(t, CreateDirectory(fileSystem, testLogPath))
	log, err := openBlockLog(Environment{FileSystem: fileSystem}, testLogPath)
	require.NoError(t, err)
	return log
}

func readAllRows(t *testing.T, store kv.Store) map[string]string {
	rows := map[string]string{}
	require.NoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		rows[string(key)] = string(value)
		return true
	}))
	return rows
}

// commitRound writes as the orderer does: a new row, one that it replaces, and in round 0 one that stays.
// Every third round deletes the rounds that are four or more behind.
func commitRound(t *testing.T, store kv.Store, round int) {
	buildKey := func(round int) []byte { return fmt.Appendf(nil, "B%04d", round) }
	value, batch := make([]byte, round*7919%maxRelocatedBytes), store.NewBatch()
	_, _ = rand.NewChaCha8([32]byte{byte(round)}).Read(value)
	batch.Put(buildKey(round), value)
	batch.Put(fmt.Appendf(nil, "H%d", min(round, 1)), buildKey(round))
	if round%3 == 2 {
		batch.DeleteRange(buildKey(0), buildKey(max(0, round-3)))
	}
	require.NoError(t, batch.Commit())
}

func listSegmentPaths(t *testing.T, disk vfs.FS) (paths []string) {
	names, err := disk.List(testLogPath)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, filepath.Join(testLogPath, name))
	}
	return paths
}

func TestBlockLogMatchesTheModelAndRemovesItsOldFiles(t *testing.T) {
	disk, model, random := vfs.NewMem(), memstore.New(), rand.New(rand.NewPCG(1, 1))
	log := openTestLog(t, disk)
	for round := range 200 {
		commitRound(t, log, round)
		commitRound(t, model, round)
		switch random.IntN(8) {
		case 0:
			require.NoError(t, log.Close())
			log = openTestLog(t, disk)
		case 1, 2, 3, 4:
			require.NoError(t, log.Sync())
		}
		require.Equal(t, readAllRows(t, model), readAllRows(t, log), "round %d", round)
		require.LessOrEqual(t, len(listSegmentPaths(t, disk)), 6, "round %d", round)
	}
}

func TestBlockLogCompressesAValueAndKeepsItThroughItsRelocation(t *testing.T) {
	disk, expected := vfs.NewMem(), slices.Repeat([]byte("narrative "), 10*PageBytes)
	log := openTestLog(t, disk)
	batch := log.NewBatch()
	batch.Put([]byte("A"), expected)
	require.NoError(t, errors.Join(batch.Commit(), log.Sync()))
	firstPath := listSegmentPaths(t, disk)[0]
	info, err := disk.Stat(firstPath)
	require.NoError(t, err)
	require.EqualValues(t, 2*PageBytes, info.Size(), "one page for the frame, and one for its copy")
	for round := range 20 {
		commitRound(t, log, round)
		require.NoError(t, log.Sync())
	}
	require.NotContains(t, listSegmentPaths(t, disk), firstPath)
	require.NoError(t, log.Close())
	require.Equal(t, string(expected), readAllRows(t, openTestLog(t, disk))["A"])
}

func TestBlockLogKeepsEverySyncedBatchThroughACrash(t *testing.T) {
	t.Parallel()
	const roundCount = 12
	model := memstore.New()
	states := []map[string]string{readAllRows(t, model)}
	for round := range roundCount {
		commitRound(t, model, round)
		states = append(states, readAllRows(t, model))
	}
	for _, crash := range faultfs.ListCrashes(vfs.NewCrashableMem(), func(fileSystem vfs.FS, confirm func()) {
		log := openTestLog(t, fileSystem)
		for round := range roundCount {
			commitRound(t, log, round)
			require.NoError(t, log.Sync())
			confirm()
		}
	}) {
		log := openTestLog(t, crash.Disk)
		require.Contains(t, states[crash.ConfirmedCount:], readAllRows(t, log))
		commitRound(t, log, roundCount)
		expected := readAllRows(t, log)
		require.NoError(t, log.Close())
		require.Equal(t, expected, readAllRows(t, openTestLog(t, crash.Disk)))
	}
}

func TestBlockLogReportsDamageBeforeItsLastFrame(t *testing.T) {
	overwriteByte := func(disk vfs.FS, path string) error {
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		header := make([]byte, frameHeaderBytes)
		_, err = file.ReadAt(header, 0)
		require.NoError(t, err)
		for _, frameOffset := range []int{0, RoundUpToPage(int(binary.BigEndian.Uint32(header[4:])))} {
			_, err = file.WriteAt([]byte("damage"), int64(frameOffset+100))
		}
		return err
	}
	for fileIndex, damageFile := range []func(vfs.FS, string) error{vfs.FS.Remove, vfs.FS.Remove, overwriteByte} {
		disk := vfs.NewMem()
		var log *blockLog
		for number := range 6 {
			if number%2 == 0 {
				log = openTestLog(t, disk)
			}
			commitBatches(t, log, 8*number, 8*number+8)
		}
		require.NoError(t, damageFile(disk, listSegmentPaths(t, disk)[fileIndex]))
		_, err := openBlockLog(Environment{FileSystem: disk}, testLogPath)
		require.ErrorIs(t, err, ErrCorrupt, "file %d", fileIndex)
		if fileIndex == 2 {
			_, err = countBatches(t, log)
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}

func TestSyncOfTheLogWritesOneFileWhateverTheStoreHasCommitted(t *testing.T) {
	var writtenExtensions []string
	isCounting := false
	directory := openTestDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileWriteAt) && isCounting {
			writtenExtensions = append(writtenExtensions, filepath.Ext(operation.Path))
		}
		return nil
	})))
	commitBatches(t, directory.Store.GetLog(), 0, 1)
	isCounting = true
	for number := range 20 {
		require.NoError(t, commitBatch(directory.Store, number))
		commitBatches(t, directory.Store.GetLog(), number, number+1)
	}
	require.Equal(t, slices.Repeat([]string{".blocks"}, 20), writtenExtensions)
	isCounting = false
	require.NoError(t, directory.Close())
}

func TestStoreIsNeverDurableAheadOfItsLog(t *testing.T) {
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	require.NoError(t, commitBatch(directory.Store.GetLog(), 0))
	commitBatches(t, directory.Store, 0, 1)
	restarted := openTestDirectory(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	count, err := countBatches(t, restarted.Store.GetLog())
	require.NoError(t, err)
	require.Equal(t, 1, count)
	require.NoError(t, directory.Close())
	require.NoError(t, restarted.Close())
}

func TestFlippedBitInTheLastFrameLosesNoSyncedBatch(t *testing.T) {
	original := vfs.NewCrashableMem()
	log := openTestLog(t, original)
	commitBatches(t, log, 0, 1)
	commitBatches(t, log, 1, 2)
	for percent := range 101 {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		faultfs.EditFile(t, disk, listSegmentPaths(t, disk)[0], faultfs.FlipBit(float64(percent)/100))
		batchCount, err := countBatches(t, openTestLog(t, disk))
		require.NoError(t, err)
		require.Equal(t, 2, batchCount, "a flipped bit at %d%% of the file", percent)
	}
}
