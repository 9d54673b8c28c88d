package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// Faulty replicas can pause commits for many rounds, in which votes still reach the DAG.
func TestExpiryClockCountsRoundsWithoutCommits(t *testing.T) {
	r, committee := openReplica(t)
	r.config.Expiry = 5 * time.Second
	r.startEpoch()
	r.recovery.isComplete = true
	r.startProposing()
	var parents []block.Reference
	completeRound := func(now time.Duration) {
		r.now = now
		require.True(t, r.proposeBlock())
		own := r.proposer.lastBlock
		next := []block.Reference{own.Reference}
		for author := 1; author < replicaCount; author++ {
			signed := block.Sign(block.Draft{Round: own.Round, Author: author, Parents: parents}, r.GetMembership(), committee.Keys[author])
			r.core.AddBlock(now, author, signed)
			next = append(next, signed.Reference)
		}
		parents = next
	}
	r.expiry.recordAdmissions(1)
	for second := range time.Duration(6) {
		completeRound(second * time.Second)
	}
	require.Zero(t, r.ledger.GetCommitIndex())
	require.EqualValues(t, 1, r.expiry.getExpiredCount(r.config.Expiry))

	r.expiry.recordAdmissions(2)
	completeRound(time.Hour)
	require.EqualValues(t, 1, r.expiry.getExpiredCount(r.config.Expiry), "an outage counts as maxCountedGap")
}
