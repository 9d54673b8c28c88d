package rationale

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
)

// The author's clock reads 1970, so only the ledger's time keeps its segments from being dropped early.
func TestRetentionDropsOldRepliesAndKeepsNeededVocabulary(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		author := committee.replicas[0]
		author.settings.sampleBytes = 100_000
		author.settings.readClock = func() time.Time { return time.Unix(1, 0) }
		committee.startReplicas(0, 1, 2, 3)
		start := time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
		disperseAt := func(elapsed time.Duration) []savedText {
			author.SetLedgerState(LedgerState{Time: start.Add(elapsed)})
			committee.textCount++
			text := generateProse(committee.textCount, 20_000)
			locator, err := author.Disperse(committee.newContext(), text)
			require.NoError(t, err)
			return []savedText{{0, locator, text}}
		}
		// Replica 3 never learns of a horizon, and keeps listing every segment.
		setHorizon := func(elapsed time.Duration, dropped []savedText) {
			for holder := range 3 {
				committee.replicas[holder].SetLedgerState(LedgerState{RetentionHorizon: start.Add(elapsed)})
				waitUntil(t, "the shard is deleted", func() bool { return !committee.hasShards(holder, dropped) })
			}
		}
		old := disperseAt(0)
		for len(old) < 5 {
			old = append(old, disperseAt(0)...)
		}
		for author.skippedSampleCount.Load() < 0 {
			disperseAt(0)
		}
		waitUntil(t, "the vocabulary is dispersed", func() bool { return author.vocabulary.Load() != nil })
		vocabulary := []savedText{{locator: author.vocabulary.Load().locator}}
		dependent, independent := disperseAt(vocabularyLifetime-time.Second), disperseAt(2*vocabularyLifetime)
		committee.waitForShards(slices.Concat(old, vocabulary, dependent, independent), 0, 1, 2, 3)
		bytesBefore := author.store.index.sumStoredBytes()

		setHorizon(vocabularyLifetime-time.Second, old[:1])
		_, err := author.Retrieve(t.Context(), 0, old[0].locator)
		require.ErrorIs(t, err, ErrDropped)
		committee.requireRetrievable(1, dependent)
		waitUntil(t, "the quota is released", func() bool { return author.store.index.sumStoredBytes() < bytesBefore*2/3 })
		var result rebuildResult
		selected, err := author.selectRebuilds(3, []*wire.ShardSummary{{Segment: old[0].locator.Segment}}, &result)
		require.NoError(t, err)
		require.Empty(t, append(selected, result.postponed...), "repair must not restore a dropped segment")

		setHorizon(2*vocabularyLifetime, vocabulary)
		committee.requireRetrievable(1, independent)
	})
}

func TestRetentionCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	const shardCount, cutoff = 7, 4
	dropSegments := func(fileSystem vfs.FS) {
		store := openTestStore(t, fileSystem)
		require.NoError(t, store.dropSegments(t.Context(), cutoff))
		require.Equal(t, listRange(cutoff, shardCount), listStoredNumbers(t, store, shardCount))
		require.NoError(t, store.Close())
	}
	for _, crash := range faultfs.ListCrashes(createStoreDisk(t, shardCount), func(fileSystem vfs.FS, _ func()) { dropSegments(fileSystem) }) {
		dropSegments(crash.Disk)
		for _, path := range faultfs.ListFiles(t, crash.Disk, testDirectory, fileSuffix) {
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
	drawEntry := func() entry { return entry{id: segmentID{random.Uint64N(500), random.Uint32N(3)}, length: 1} }
	var stored []entry
	for range 1000 {
		stored = append(stored, drawEntry())
	}
	require.NoError(t, store.index.addEntries(stored, position{}))
	for round := range 100 {
		var segments []*wire.ShardSummary
		for range random.IntN(1 << random.IntN(9)) {
			segments = append(segments, drawEntry().newSummary())
		}
		if round%4 != 0 {
			slices.SortFunc(segments, func(a, b *wire.ShardSummary) int { return getSegmentID(a).compareTo(getSegmentID(b)) })
		}
		entries, err := store.index.findEntries(segments)
		require.NoError(t, err)
		for index, segment := range segments {
			expected, exists, err := store.index.findEntry(getSegmentID(segment))
			require.NoError(t, err)
			require.Equal(t, exists, entries[index] != nil)
			require.True(t, !exists || expected == *entries[index])
		}
	}
}
