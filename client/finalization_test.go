package client

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/statusmerge"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func (n *fakeNode) ListMissingReplicas(_ context.Context, request *wire.MissingReplicasRequest) (*wire.MissingReplicasResponse, error) {
	n.committee.mutex.Lock()
	defer n.committee.mutex.Unlock()
	response := &wire.MissingReplicasResponse{}
	for _, recordIndex := range request.RecordIndexes {
		response.Masks = append(response.Masks, uint64(mustGet(n.committee.ledger.GetView().ReadMissingReplicas(recordIndex))))
	}
	return response, nil
}

// castBallots takes one character for each replica: 'a' approves, 'd' denies, and '-' reports that it is behind instead of voting.
// The replicas from the first "u" on are also unreachable.
func (c *fakeCommittee) castBallots(attempt *ledger.Attempt, ballots string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	payloads := make([][][]byte, replicaCount)
	for replica, ballot := range ballots {
		vote := newAbstention(attempt, replica)
		if recordIndex, isClosed := c.openCommits[attempt.Subject]; isClosed {
			vote.Ordinal, vote.Context = decision.LateOrdinal, ledger.EncodeLateVoteContext(recordIndex, attempt.Facts)
		}
		item := &wire.Item{Kind: &wire.Item_Vote{Vote: vote}}
		switch ballot {
		case 'a':
			vote.Verdict, vote.PayoutCents, vote.ReasonCodes = uint32(claim.Approve), 400_000, []string{"COVERED_LOSS"}
		case 'd':
			vote.Verdict, vote.ReasonCodes = uint32(claim.Deny), []string{"EXCLUDED_PERIL"}
		default:
			item.Kind = &wire.Item_Report{Report: &wire.Report{Behind: true, MaxRulesVersion: attempt.RulesVersion}}
		}
		payloads[replica] = [][]byte{wire.Encode(item)}
		if first := strings.IndexByte(ballots, 'u'); replica < first {
			report := &wire.Report{UnreachableMask: 1<<len(ballots) - 1<<first, MaxRulesVersion: attempt.RulesVersion}
			payloads[replica] = append(payloads[replica], wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: report}}))
		}
	}
	c.commitLocked(payloads)
}

// decideWithBallots returns the attempt of claimID, on which castBallots can then cast the late ballots.
func (f *fixture) decideWithBallots(ctx context.Context, c *Client, claimID, ballots string) *ledger.Attempt {
	f.holdVotes()
	pending := mustGet(c.Submit(ctx, newClaim(claimID)))
	attempt := f.takeUnvoted()[0]
	f.castBallots(attempt, ballots)
	mustGet(pending.Wait(ctx))
	return attempt
}

func (c *fakeCommittee) takeUnvoted() (attempts []*ledger.Attempt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	attempts, c.unvoted = c.unvoted, nil
	return attempts
}

// waitForLog returns once the lists of c include every record.
func (f *fixture) waitForLog(c *Client) {
	f.waitUntil(func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return c.committees[0].GetCertifiedSize() == f.ledger.GetLogSize()
	})
}

func TestFinalizationOfAnEarlierClaimSupersedesNoLaterOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		original, amendment := f.decideWithBallots(f.ctx, c, "A", "aaaaa--"), f.decideWithBallots(f.ctx, c, "A~1", "aaaaa--")
		f.castBallots(original, "-----aa")
		latest := mustGet(c.GetLatestState(f.ctx, "A"))
		require.Equal(t, []any{"A~1", int64(400_000), uint64(3)}, []any{latest.Decision.ClaimID, latest.OwedCents, latest.Sequence})
		require.True(t, latest.IsWaiting())
		require.True(t, mustGet(c.Get(f.ctx, "A~1")).IsWaiting())
		require.True(t, mustGet(c.GetHistory(f.ctx, "A"))[1].IsWaiting())
		require.Empty(t, f.decideClaim(c, newClaim("A")).GetEffectiveDecision().Hold, "the result of a repeated submission")

		f.castBallots(amendment, "-----aa")
		require.Equal(t, "A~1", mustGet(c.Get(f.ctx, "A")).SupersededBy)
		history := mustGet(c.GetFullHistory(f.ctx, "A"))
		require.Equal(t, history.Finalizations, []verify.Event{*history.Results[0].Finalization, *history.Results[1].Finalization})
		require.Equal(t, history.Finalizations[1].Record, mustGet(c.GetLatest(f.ctx, "A")).Finalization.Record)
		payments := mustGet(c.ReadPayments(f.ctx, "", 100)).Payments
		require.Len(t, payments, 1)
		require.Equal(t, []any{"A", int64(400_000), record.KindFinalization}, []any{payments[0].ClaimID, payments[0].OwedCents, payments[0].Record.Kind})
	})
}

func TestQueuedFinalizationNamesTheClaimThatAResolutionTakes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		original := f.decideWithBallots(f.ctx, c, "A", "aaaaa--")
		f.decideWithBallots(f.ctx, c, "A~1", "aaaaa--")
		f.castBallots(original, "-----dd")
		f.waitForLog(c)
		item := mustGet(c.LeaseNext(f.ctx, "ada", ""))
		require.Equal(t, []any{"A~1", uint64(3), string(claim.LateDissent)}, []any{item.ClaimID, item.Sequence, item.Cause})
		mustGet(c.Resolve(f.ctx, record.ResolutionRequest{ClaimID: item.ClaimID, ExpectedSequence: item.Sequence, Action: record.KeepTotal}, nil))
		require.False(t, mustGet(c.Get(f.ctx, "A~1")).IsWaiting())
		require.False(t, mustGet(c.GetHistory(f.ctx, "A"))[1].IsWaiting())
		require.Empty(t, mustGet(c.ReadWaiting(f.ctx, "", 10)).Claims)
	})
}

func TestFaultyNodesCannotChangeTheMissingReplicasOrOmitLateVotes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		attempt := f.decideWithBallots(f.ctx, c, "A", "aaaaa--")
		f.castBallots(attempt, "-----d-")
		f.setScript(0, faultLimit, editReplies(func(reply *wire.MissingReplicasResponse) { reply.Masks[0] = ^reply.Masks[0] }))
		f.setScript(quorum, replicaCount, interceptMethod("ListMissingReplicas", scriptedCall.stallCall))
		waiting := mustGet(c.ReadWaiting(f.ctx, "", 10)).Claims[0]
		require.Equal(t, []any{"A", int64(400_000), []int{6}}, []any{waiting.ClaimID, waiting.Cents, waiting.MissingReplicas})

		shortContext, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		require.True(t, mustGet(c.WaitFinalized(shortContext, "A")).IsWaiting())
		time.AfterFunc(time.Second, func() { f.castBallots(attempt, "------a") })
		require.Equal(t, []int{5, 6}, mustGet(c.WaitFinalized(f.ctx, "A")).Finalization.Record.Finalization.LateVoters)

		f.setScript(0, faultLimit, editReplies(func(reply *wire.AuditResponse) {
			bundle := mustGet(decodeBundle(reply.Bundle))
			bundle.Votes = slices.Delete(bundle.Votes, 5, 6)
			reply.Bundle = mustGet(json.Marshal(bundle))
		}))
		require.Len(t, mustGet(f.newClient(clientKey, Options{}).GetAudit(f.ctx, "A")).Votes, replicaCount)
		exported := mustGet(f.newClient(clientKey, Options{}).ReadExport(f.ctx, ExportRequest{Claims: true}, ""))
		require.Len(t, exported.Lines[2].Audit.Votes, replicaCount)
	})
}

// One node proves the finalization of the amendment, and the replies of the others precede both finalizations.
func TestSupersededCommitHasItsFinalization(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		original, amendment := f.decideWithBallots(f.ctx, c, "A", "aaaaa--"), f.decideWithBallots(f.ctx, c, "A~1", "aaaaa--")
		old, mixed := copyMessage(f.getState("A")), copyMessage(f.getState("A"))
		f.castBallots(original, "-----aa")
		f.castBallots(amendment, "-----aa")
		mixed.LatestCommitRecordIndex = f.getState("A").LatestCommitRecordIndex
		mustGet(c.GetHistory(f.ctx, "A")) // The cached records prove the mixed report at once.
		var lookupCounts [replicaCount]atomic.Int32
		f.setScript(0, quorum, interceptMethod("Lookup", func(call scriptedCall) (any, error) {
			switch {
			case lookupCounts[call.node.index].Add(1) > 1:
				return call.serve()
			case call.node.index == 0:
				return &wire.LookupResponse{States: []*wire.ClaimState{mixed}}, nil
			}
			return &wire.LookupResponse{States: []*wire.ClaimState{old}}, nil
		}))
		f.setScript(quorum, replicaCount, interceptMethod("Lookup", scriptedCall.stallCall))
		result := mustGet(c.Get(f.ctx, "A"))
		require.Equal(t, "A~1", result.SupersededBy)
		require.NotNil(t, result.Finalization)
	})
}

func TestOmittedTotalsMergeAsZero(t *testing.T) {
	var reports []any
	// Two faulty nodes invent a total, and one honest node is ahead of the others.
	for _, count := range []int64{700, 900, 1, 0, 0, 0, 0} {
		status := record.Status{Waiting: record.CommitTotal{Count: count, Cents: count}, OrderingMilliseconds: count}
		reports = append(reports, mustGet(statusmerge.DecodeReport(mustGet(json.Marshal(status)))))
	}
	merged, err := statusmerge.MergeReports(reports, faultLimit+1)
	require.NoError(t, err)
	require.Zero(t, merged.Waiting)
	require.Zero(t, merged.OrderingMilliseconds)
}
