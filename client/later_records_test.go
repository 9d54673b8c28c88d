package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// castLateDissent commits the only unvoted attempt on the approvals of a quorum. The other replicas then deny it.
func (c *fakeCommittee) castLateDissent() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	attempt := c.unvoted[0]
	encodeVote := func(verdict claim.Verdict, payoutCents int64, reasonCode string) []byte {
		return wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{
			Subject: attempt.Subject[:], Ordinal: 1, RulesVersion: attempt.RulesVersion, Verdict: uint32(verdict), PayoutCents: payoutCents, ReasonCodes: []string{reasonCode},
		}}})
	}
	windowEnd := wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: &wire.Report{WindowWatermark: attempt.AdmissionIndex + 1}}})
	c.commitLocked(slices.Repeat([][][]byte{{encodeVote(claim.Approve, 400_000, "COVERED_LOSS"), windowEnd}}, quorum))
	c.commitLocked(slices.Concat(make([][][]byte, quorum), slices.Repeat([][][]byte{{encodeVote(claim.Deny, 0, "SUSPECTED_FRAUD")}}, faultLimit)))
	c.unvoted, c.areVotesHeld = nil, false
}

// Only rules version 3 has late dissent.
func TestEveryReadShowsLateDissent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newConfiguredFixture(t, 1, quorum+faultLimit, ledger.Options{}, func(config *cluster.Config) { config.RulesVersion = 3 })
		c := f.newClient(clientKey, Options{})
		f.holdVotes()
		mustGet(c.Submit(f.ctx, newClaim("A")))
		f.castLateDissent()

		expected := mustGet(c.Get(f.ctx, "A")).LateDissent.Record
		require.Equal(t, []int{5, 6}, expected.LateDissent.LateVoters)
		require.Equal(t, expected, f.decideClaim(c, newClaim("A")).LateDissent.Record)
		require.Equal(t, expected, mustGet(c.GetAttemptAudit(f.ctx, "A", 1)).Result.LateDissent.Record)
		latest, history := mustGet(c.GetLatestState(f.ctx, "A")), mustGet(c.GetFullHistory(f.ctx, "A"))
		require.Equal(t, []any{expected, int64(400_000), uint64(2)}, []any{latest.LateDissent.Record, latest.OwedCents, latest.Sequence})
		require.Equal(t, []any{expected, "late_dissent"}, []any{history.LateDissents[0].Record, history.QueueCause})
		require.Contains(t, mustGet(c.ReadQueueBacklogs(f.ctx)), QueueBacklog{Cause: "late_dissent", Count: 1, OldestTime: expected.Time})

		item := mustGet(c.ReadQueue(f.ctx, "", 1)).Items[0]
		mustGet(c.Resolve(f.ctx, record.ResolutionRequest{ClaimID: item.ClaimID, ExpectedSequence: item.Sequence, Action: record.KeepTotal}, nil))
		require.Empty(t, mustGet(c.ReadQueue(f.ctx, "", 1)).Items)
		require.Len(t, mustGet(c.ReadPayments(f.ctx, "", 10)).Payments, 1)
	})
}

func TestRepeatedSubmissionShowsWhatFollowedItsDecision(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		for _, subject := range []*claim.Claim{newClaim("A"), newClaim("A~1"), newAbortingClaim("B", 1)} {
			f.decideClaim(c, subject)
		}
		resolution := mustGet(c.Resolve(f.ctx, record.ResolutionRequest{ClaimID: "B", ExpectedSequence: 1, Action: record.KeepTotal}, nil))
		require.Equal(t, "A~1", f.decideClaim(c, newClaim("A")).SupersededBy)
		require.Equal(t, resolution.Record, f.decideClaim(c, newAbortingClaim("B", 1)).Resolution.Record)
	})
}
