package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// A replica that is cut off during a restore keeps its incarnation. It has voted on a claim of the void
// log, and votes on the same subject again when the claim is resubmitted.
func TestVoteOfAVoidLogIsNotEvidence(t *testing.T) {
	t.Parallel()
	// The short snapshot interval makes the survivor rejoin by a state transfer.
	runRestore(t, 1, 4, 4, func(r *restore) {
		survivor := r.machines[3]
		r.decideClaims(1)
		old := r.backUpDisks()

		h := &history{originalID: "resubmitted"}
		submitted := r.addSubmission(h, h.originalID, 1)
		for index := range submitted.replies {
			submitted.replies[index][0] = modelReply{claim.Approve, 2 * time.Second}
		}
		submitted.replies[survivor.index][0].Latency = 0
		var votes []record.VoteProof
		r.network.rewrite = func(sender, receiver *machine, content *wire.PeerMessage) *wire.PeerMessage {
			if sent := r.decodeBlock(content); sent != nil && sender == survivor && sent.Author == survivor.index && receiver.index == 0 {
				for index, encoded := range sent.Items {
					var item wire.Item
					if item.UnmarshalVT(encoded) == nil && string(item.GetVote().GetSubject()) == string(submitted.subject[:]) {
						votes = append(votes, evidence.NewVoteProof(sent.Header, sent.Items, index))
					}
				}
			}
			return content
		}
		submitClaim := func() {
			require.NoError(t, r.machines[0].process.Submit(r.signBatch(submitted, nil).item))
			r.notifyInput(r.machines[0].process)
			r.runFor(time.Second)
		}
		submitClaim()
		r.partitionNetwork(func(m *machine) bool { return m == survivor }, false)
		r.runFor(10 * time.Second)

		for index, m := range r.machines[:survivor.index] {
			r.restartMachine(m, time.Second)
			m.store = old[index]
		}
		r.runFor(time.Minute)
		r.isGatewayRunning = true
		r.waitForAll(func(m *machine) bool { return isHalted(m) == (m != survivor) })
		for _, m := range r.machines[:survivor.index] {
			require.False(t, m.process.IsReady())
			require.ErrorContains(t, m.process.GetLogProblem(), "quorate admin accept-loss")
		}
		r.scheduleAfter(5*time.Second, r.healPartition)
		incarnation := survivor.process.incarnation
		r.acceptLoss()
		require.Equal(t, incarnation, survivor.process.incarnation, "the runbook restarts only halted replicas")
		submitClaim()

		require.NotEqual(t, votes[0].Item, votes[len(votes)-1].Item, "the survivor has not contradicted its void vote")
		state := requireValue(r.replayDisk(r.machines[0].store.Clone(), func(*replica.Config) {}))
		accusation := record.NewVoteEquivocation(votes[0], votes[len(votes)-1])
		item := wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: accusation.Encode()}})
		draft := block.Draft{Round: r.machines[0].process.GetRound() + 1, Items: [][]byte{item}}
		requireValue(state.Execute([]*block.Block{block.Sign(draft, state.GetMembership(), r.machines[0].key)}))
		require.False(t, state.IsExcluded(survivor.index), "an honest replica is excluded")
	})
}
