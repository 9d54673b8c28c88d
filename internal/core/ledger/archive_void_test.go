package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The node has admitted other claims in a void commit without a record, so only the back-fill replaces that entry.
func TestVoidArchiveEntrySuppliesNoClaim(t *testing.T) {
	for _, claimIDs := range [][]string{{"A"}, {"A", "B"}} {
		peer, node := newFixture(t, Options{}), newFixture(t, Options{})
		node.admitClaim("void", 1)
		var submissions []*wire.Submission
		for _, claimID := range claimIDs {
			submissions = append(submissions, peer.newSubmission(newClaim(claimID, 1)))
		}
		peer.executeSubmissions(submissions...)
		transferCurrentState := func() {
			_, err := peer.SaveSnapshot(&wire.ConsensusPosition{})
			require.NoError(t, err)
			node.transferState(peer, peer.GetCommitIndex())
		}
		transferCurrentState()
		attempts, err := node.ListUnvoted(0)
		require.NoError(t, err)
		require.Len(t, attempts, len(claimIDs))
		for _, attempt := range attempts {
			require.Nil(t, attempt.Claim)
		}

		peer.executeRound(listRange(0, 13), peer.encodePinnedVote(attempts[0].Subject, approval))
		transferCurrentState()
		recordIndex := node.getState("A").GetLatestRecordIndex()
		_, err = node.ReadAudit(recordIndex)
		require.ErrorIs(t, err, auditlog.ErrNotStored)
		for request := node.auditLog.GetNextRequest(); request != nil; request = node.auditLog.GetNextRequest() {
			// This audit caches the void block once the tally has arrived.
			_, err = node.ReadAudit(recordIndex)
			require.ErrorIs(t, err, auditlog.ErrNotStored)
			response, err := peer.auditLog.ServeEntries(request)
			require.NoError(t, err)
			isAccepted, err := node.auditLog.ImportEntries(response)
			require.NoError(t, err)
			require.True(t, isAccepted)
		}
		require.Equal(t, "A", node.verifyAudit(recordIndex).Claim.ID)
	}
}
