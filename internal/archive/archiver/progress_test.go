package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/verify"
)

var errConnectionReset = errors.New("the connection was reset")

func newTestWriter(t *testing.T, source Source, objects bucket.Bucket) *writer {
	subtreeRoots, err := lru.New[[2]uint64, [32]byte](subtreeCacheSize)
	require.NoError(t, err)
	return &writer{
		Options: Options{Source: source, Logger: slog.New(slog.DiscardHandler), EvidenceDelay: DefaultEvidenceDelay},
		objects: objects, delegatedEnd: new(atomic.Uint64), log: &archive.Log{}, subtreeRoots: subtreeRoots, extents: &extentCache{cursors: make([][depthComplete + 1]uint64, 1)},
		recordCounts: prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "records"}, []string{"archive", "committee", "state"}),
	}
}

// memoryBucket counts the writes and the lookups of each key, and fails the writes of keys that end in failingSuffix.
type memoryBucket struct {
	bucket.Bucket
	mutex         sync.Mutex
	contents      map[string][]byte
	putCounts     map[string]int
	lookupCounts  map[string]int
	failingSuffix string
}

func newMemoryBucket() *memoryBucket {
	return &memoryBucket{contents: map[string][]byte{}, putCounts: map[string]int{}, lookupCounts: map[string]int{}}
}

func (b *memoryBucket) Get(_ context.Context, key string, _ int64) ([]byte, bucket.Version, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.contents[key] == nil {
		return nil, bucket.Absent, bucket.ErrNotFound
	}
	return b.contents[key], bucket.Version(b.contents[key]), nil
}

func (b *memoryBucket) HasObject(_ context.Context, key string) (bool, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lookupCounts[key]++
	return b.contents[key] != nil, nil
}

func (b *memoryBucket) Put(_ context.Context, key string, content []byte, expected bucket.Version) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch b.putCounts[key]++; {
	case b.failingSuffix != "" && strings.HasSuffix(key, b.failingSuffix):
		return errConnectionReset
	case bucket.Version(b.contents[key]) != expected:
		return bucket.ErrConflict
	}
	b.contents[key] = content
	return nil
}

// generatedLog serves records with inclusion proofs under an unsigned checkpoint.
type generatedLog struct {
	Source
	records [][]byte
	hashes  []tlog.Hash
}

func generateLog(t *testing.T, prefix string, size int64) *generatedLog {
	log := &generatedLog{}
	for index := range size {
		log.records = append(log.records, fmt.Append(nil, prefix, index))
		hashes, err := tlog.StoredHashes(index, log.records[index], log)
		require.NoError(t, err)
		log.hashes = append(log.hashes, hashes...)
	}
	return log
}

func (l *generatedLog) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, l.hashes[index])
	}
	return hashes, nil
}

func (l *generatedLog) GetLogSize(context.Context, int) (uint64, error) {
	return uint64(len(l.records)), nil
}

// ReadLog proves only the first record of a page.
func (l *generatedLog) ReadLog(_ context.Context, _ int, firstIndex uint64, maxCount int) (events []verify.Event, _ error) {
	note := string(checkpoint.Checkpoint{Origin: "test", Size: uint64(len(l.records))}.FormatText()) + "\n"
	for offset, encoded := range l.records[firstIndex:][:maxCount] {
		events = append(events, verify.Event{Certificate: verify.Certificate{Record: encoded, Index: firstIndex + uint64(offset), Checkpoint: note}})
	}
	proof, err := tlog.ProveRecord(int64(len(l.records)), int64(firstIndex), l)
	for _, hash := range proof {
		events[0].Certificate.InclusionProof = append(events[0].Certificate.InclusionProof, hash[:])
	}
	return events, err
}

func TestABacklogOfRecordsResumesAfterARestartUnlessTheLogOrTheCheckpointDiffers(t *testing.T) {
	const archivedSize, size = 300, 3*uploadRecordCount + 1000
	const secondBundleKey = "committee-0/generation-0/tile/entries/001"
	log, objects := generateLog(t, "record", size), newMemoryBucket()
	objects.failingSuffix = "entries/070"
	_, _, err := newTestWriter(t, log, objects).uploadBacklog(t.Context(), archivedSize, size)
	require.ErrorIs(t, err, errConnectionReset)

	objects.failingSuffix = ""
	uploadedSize, _, err := newTestWriter(t, log, objects).uploadBacklog(t.Context(), archivedSize, size)
	require.NoError(t, err)
	require.LessOrEqual(t, size-uploadedSize, uint64(uploadRecordCount))
	require.Equal(t, 1, objects.putCounts[secondBundleKey])
	for _, tile := range listFullTiles(archivedSize, uploadedSize) {
		require.Contains(t, objects.contents, new(archive.Log).GetTileKey(tile))
	}

	_, _, err = newTestWriter(t, generateLog(t, "fork", size), objects).uploadBacklog(t.Context(), archivedSize, size)
	require.ErrorIs(t, err, archive.ErrCorrupt)
	_, _, err = newTestWriter(t, log, objects).uploadBacklog(t.Context(), 1, size)
	require.NoError(t, err)
	require.Contains(t, objects.contents, "committee-0/generation-0/tile/entries/000")
}

func TestABacklogOfRecordsUploadsAgainTheDeletedTilesThatItsCursorCovers(t *testing.T) {
	const archivedSize, size = 300, 3*uploadRecordCount + 1000
	const tilePrefix = "committee-0/generation-0/tile/"
	log, objects := generateLog(t, "record", size), newMemoryBucket()
	_, _, err := newTestWriter(t, log, objects).uploadBacklog(t.Context(), archivedSize, size)
	require.NoError(t, err)
	for _, name := range []string{"entries/001", "0/033", "entries/070"} {
		require.Contains(t, objects.contents, tilePrefix+name)
		delete(objects.contents, tilePrefix+name)
	}

	restarted := newTestWriter(t, log, objects)
	objects.failingSuffix = "entries/070"
	_, _, err = restarted.uploadBacklog(t.Context(), archivedSize, size)
	require.ErrorIs(t, err, errConnectionReset)
	objects.failingSuffix = ""
	uploadedSize, _, err := restarted.uploadBacklog(t.Context(), archivedSize, size)
	require.NoError(t, err)
	for _, tile := range listFullTiles(archivedSize, uploadedSize) {
		require.Contains(t, objects.contents, new(archive.Log).GetTileKey(tile))
	}
	require.Equal(t, []int{1, 1}, []int{objects.putCounts[tilePrefix+"entries/002"], objects.lookupCounts[tilePrefix+"entries/002"]}, "a failure must not repeat finished steps")
}

// runCursorStep returns the cursor after one step over packCount packs. reconcile takes the number of a pack.
func runCursorStep(t *testing.T, packCount uint64, reconcile func(pack uint64) (isOpen bool, _ error)) (task *evidenceTask, nextIndex uint64, _ error) {
	objects := newMemoryBucket()
	task = &evidenceTask{
		writer: newTestWriter(t, nil, objects), cursorName: archive.CompleteCursor, window: newPackWindow(maxConcurrentPacks),
		getLimit: func(context.Context) (uint64, error) { return packCount * archive.BundleSize, nil },
		reconcile: func(_ context.Context, first, end uint64) (uint64, followUps, error) {
			isOpen, err := reconcile(first / archive.BundleSize)
			if isOpen {
				end = first + 1
			}
			return end, nil, err
		},
	}
	stepErr := task.advanceCursor(t.Context())
	nextIndex, err := archive.ReadCursor(t.Context(), objects, 0, 0, archive.CompleteCursor)
	require.NoError(t, err)
	return task, nextIndex, stepErr
}

func TestACursorStopsAtTheFirstFailedPackOrOpenTally(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, expectedErr := range []error{nil, errConnectionReset} {
			task, nextIndex, err := runCursorStep(t, 200, func(pack uint64) (bool, error) {
				if time.Sleep(time.Second); pack != 100 {
					return false, nil
				}
				// The later packs finish first.
				time.Sleep(2 * time.Second)
				return true, expectedErr
			})
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, map[error]uint64{nil: 100*archive.BundleSize + 1, errConnectionReset: 100 * archive.BundleSize}[expectedErr], nextIndex)
			require.Equal(t, maxConcurrentPacks, task.window.size)
		}
	})
}

func TestACursorPasses1500RecordsASecondWhilePacksTakeUpTo4Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packCount = 1000
		start := time.Now()
		_, nextIndex, err := runCursorStep(t, packCount, func(pack uint64) (bool, error) {
			time.Sleep(time.Duration(2+pack%3) * time.Second)
			return false, nil
		})
		require.NoError(t, err)
		require.EqualValues(t, packCount*archive.BundleSize, nextIndex)
		require.Greater(t, float64(nextIndex)/time.Since(start).Seconds(), 1500.0)
	})
}

func TestABuildSplitsAPackOnlyIfItsRationalesAreLarge(t *testing.T) {
	votes := slices.Repeat([][]*verify.AuditVote{make([]*verify.AuditVote, 13)}, archive.BundleSize)
	require.Equal(t, archive.BundleSize, countFillableRecords(votes, 21_000))
	require.Equal(t, 24, countFillableRecords(votes, claim.MaxReplyBytes))
	require.Equal(t, 1, countFillableRecords(votes, maxFillBytes))
}

func TestAHungUploadIsRepeatedButUniformlySlowOnesAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			hedger    uploadHedger
			callCount atomic.Int64
		)
		runUpload := func(durations ...time.Duration) time.Duration {
			start := time.Now()
			callCount.Store(0)
			require.NoError(t, hedger.runUpload(t.Context(), func(ctx context.Context) error {
				delay.Sleep(ctx, durations[callCount.Add(1)-1])
				return ctx.Err()
			}))
			return time.Since(start)
		}
		for range 3 {
			require.Equal(t, 5*time.Second, runUpload(5*time.Second))
		}
		for range 30 {
			runUpload(300 * time.Millisecond)
		}
		require.Equal(t, minHedgeDelay+time.Second, runUpload(time.Hour, time.Second))
	})
}
