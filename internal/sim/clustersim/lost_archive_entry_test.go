package clustersim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func readArchiveEntries(m *machine, endIndex uint64) [][]byte {
	return requireValue(m.process.GetLedger().GetAuditLog().ServeEntries(&wire.ArchiveRequest{EndIndex: endIndex})).Entries
}

// loseArchiveEntry makes every response stop before the entry at lostIndex, and lets the replicas prune its block.
func (r *restore) loseArchiveEntry() (lostIndex, archiveSize uint64) {
	r.decideClaims(4)
	r.runFor(40 * time.Second)
	archiveSize = requireValue(auditlog.ReadPage(r.machines[0].store, 0)).EndIndex
	lostIndex = archiveSize / 2
	r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
		if response := content.GetArchiveResponse(); response.GetEndIndex() > lostIndex && uint64(len(response.Entries)) >= response.EndIndex-lostIndex {
			response.Entries, response.FirstMissingIndex = response.Entries[:response.EndIndex-lostIndex-1], lostIndex
		}
		return false
	}
	return lostIndex, archiveSize
}

func TestNewDisksFetchTheArchiveBelowALostEntry(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, replicaCount := range []int{4, 7} {
		runRestore(t, 1, replicaCount, 4, func(r *restore) {
			lostIndex, archiveSize := r.loseArchiveEntry()
			expected := readArchiveEntries(r.machines[0], lostIndex)
			require.NotEmpty(t, expected)
			for _, m := range r.machines[1:] {
				r.wipeMachine(m, 0)
				r.runFor(15 * time.Second)
				require.Empty(t, readArchiveEntries(m, lostIndex+1))
				require.Equal(t, expected, readArchiveEntries(m, lostIndex))
			}
			// Replica 0 supplies the entry after all.
			r.network.intercept = nil
			r.waitForAll(func(m *machine) bool { return m.process.GetLedger().GetAuditLog().GetNextRequest() == nil })
			require.Equal(t, readArchiveEntries(r.machines[0], archiveSize), readArchiveEntries(r.machines[1], archiveSize))
		})
	}
}

// No digest distinguishes the entries of a sole holder from forged ones. The gap leaves redundancy unverified, which protects its disk.
func TestSoleHolderCannotSupplyTheArchiveBelowALostEntry(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	runRestore(t, 1, 4, 4, func(r *restore) {
		lostIndex, _ := r.loseArchiveEntry()
		r.restoreDisks(slices.Replace(r.backUpDisks(), 1, 4, nil, nil, nil), nil)
		r.runFor(30 * time.Second)
		require.Equal(t, lostIndex+1, r.machines[1].process.GetLedger().GetAuditLog().GetNextRequest().GetEndIndex())
		copied, held := readArchiveEntries(r.machines[1], lostIndex), readArchiveEntries(r.machines[0], lostIndex)
		require.Empty(t, copied, "no entry of a single peer is trusted")
		require.NotEmpty(t, held)
		knownissue.ExpectFailure(t, "lost-entry-stops-backfill.md", func(t testing.TB) { require.Equal(t, held, copied) })
	})
}
