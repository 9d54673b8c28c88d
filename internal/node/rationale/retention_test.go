package rationale

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/dispersal"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// The author's clock reads 1970, so only the ledger's time keeps its segments from being dropped early.
func TestRetentionDropsOldRepliesAndKeepsNeededDictionary(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		author := committee.replicas[0]
		author.settings.sampleBytes = 100_000
		author.settings.readClock = func() time.Time { return time.Unix(1, 0) }
		committee.startReplicas(0, 1, 2, 3)
		start := time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
		disperseAt := func(elapsed time.Duration) []savedText {
			author.SetLedgerState(clusterview.LedgerState{Time: start.Add(elapsed)})
			committee.textCount++
			text := rationaletest.GenerateProse(committee.textCount, 20_000)
			locator, err := author.Disperse(committee.newContext(), text)
			require.NoError(t, err)
			return []savedText{{0, locator, text}}
		}
		// Replica 3 never learns of a horizon, and keeps listing every segment.
		setHorizon := func(elapsed time.Duration, dropped []savedText) {
			for holder := range 3 {
				committee.replicas[holder].SetLedgerState(clusterview.LedgerState{RetentionHorizon: start.Add(elapsed)})
				waitUntil(t, "the shard is deleted", func() bool { return !committee.hasShards(holder, dropped) })
			}
		}
		old := disperseAt(0)
		for len(old) < 5 {
			old = append(old, disperseAt(0)...)
		}
		for author.disperser.GetDictionary() == nil {
			disperseAt(0)
		}
		dictionary := []savedText{{locator: author.disperser.GetDictionary().Locator}}
		dependent, independent := disperseAt(dispersal.DictionaryLifetime-time.Second), disperseAt(2*dispersal.DictionaryLifetime)
		committee.waitForShards(slices.Concat(old, dictionary, dependent, independent), 0, 1, 2, 3)
		bytesBefore := author.store.SumStoredBytes()

		setHorizon(dispersal.DictionaryLifetime-time.Second, old[:1])
		_, err := author.Retrieve(t.Context(), 0, old[0].locator)
		require.ErrorIs(t, err, retrieval.ErrDropped)
		committee.requireRetrievable(1, dependent)
		waitUntil(t, "the quota is released", func() bool { return author.store.SumStoredBytes() < bytesBefore*2/3 })

		setHorizon(2*dispersal.DictionaryLifetime, dictionary)
		committee.requireRetrievable(1, independent)
	})
}
