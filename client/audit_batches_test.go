package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestFourLiarsDetermineNoAuditState(t *testing.T) {
	repeat := func(state AuditState, count int) [][]AuditState { return slices.Repeat([][]AuditState{{state}}, count) }
	closed := AuditState{Status: AuditClosed, Ballots: record.BallotSet{First: 1<<13 - 1}}
	for _, lie := range []AuditState{{Status: AuditDropped}, {Status: AuditErased}, {Status: AuditOpen}, {}, {Status: AuditClosed, Ballots: record.BallotSet{First: 1<<9 - 1}}} {
		require.Nil(t, findAgreedStates(slices.Concat(repeat(lie, 4), repeat(closed, 4)), 5, 9))
		require.Equal(t, []AuditState{closed}, findAgreedStates(slices.Concat(repeat(closed, 5), repeat(lie, 4)), 5, 9))
	}
	// One honest node with a new disk does not make the evidence missing before a quorum has replied.
	require.Nil(t, findAgreedStates(repeat(AuditState{}, 8), 5, 9))
	require.Equal(t, []AuditState{{}}, findAgreedStates(repeat(AuditState{}, 9), 5, 9))
}

func TestBundleMustHoldTheAgreedBallots(t *testing.T) {
	bundle := &verify.AuditBundle{Votes: []verify.AuditVote{{Replica: 0}}}
	for _, ballots := range []record.BallotSet{{First: 3}, {Second: 1}, {AfterClose: 2}} {
		require.ErrorContains(t, AuditRequest{Ballots: ballots}.checkBundle(t.Context(), nil, bundle), "omits")
	}
}

func TestBundleMustHoldTheAgreedLateVotes(t *testing.T) {
	newVotes := func(item []byte) []verify.AuditVote {
		return []verify.AuditVote{{Replica: 0}, {Replica: 1, Late: true, Proof: record.VoteProof{Item: item}}}
	}
	request := AuditRequest{Event: &verify.Event{Record: record.Entry{Decision: &claim.Decision{}}}, Ballots: record.BallotSet{First: 1, AfterClose: 2}}
	require.ErrorContains(t, request.checkBundle(t.Context(), nil, &verify.AuditBundle{Votes: newVotes(make([]byte, 1<<20))}), "has not ordered it")
	request.LateVotesDigest = evidence.ComputeLateVotesDigest(map[int][][]byte{1: {[]byte("ordered")}})
	require.Equal(t, request.LateVotesDigest, evidence.HashLateVotes(newVotes([]byte("ordered")), nil, request.Ballots))
	require.ErrorContains(t, request.checkBundle(t.Context(), nil, &verify.AuditBundle{Votes: newVotes([]byte("forged"))}), "digest")
}

func TestBundleKeepsNoRationaleThatANodeHasAttached(t *testing.T) {
	bundle := &verify.AuditBundle{Votes: []verify.AuditVote{{Rationale: new("text")}}, SecondVotes: []verify.AuditVote{{RationaleBytes: []byte{0xff}}}}
	_, err := prepareBundle(t.Context(), nil, bundle, verify.Certificate{})
	require.NoError(t, err)
	require.Equal(t, &verify.AuditBundle{Votes: make([]verify.AuditVote, 1), SecondVotes: make([]verify.AuditVote, 1)}, bundle)
}

func TestFourLiarsInventNoVoteAfterAnEviction(t *testing.T) {
	evicted := AuditState{Ballots: record.BallotSet{AfterClose: 2}}
	buildReplies := func(evictedCount, emptyCount int) [][]AuditState {
		return slices.Concat(slices.Repeat([][]AuditState{{evicted}}, evictedCount), slices.Repeat([][]AuditState{{{}}}, emptyCount))
	}
	require.Nil(t, findAgreedStates(buildReplies(5, 3), 5, 9))
	require.Equal(t, []AuditState{evicted}, findAgreedStates(buildReplies(5, 4), 5, 9))
	require.Equal(t, []AuditState{{}}, findAgreedStates(buildReplies(4, 5), 5, 9))
}

func TestARecordWithoutAUsableReplyFailsNoOtherOfItsBatch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		var requests []AuditRequest
		for _, claimID := range []string{"A", "B", "C"} {
			result := f.decideClaim(c, newClaim(claimID))
			requests = append(requests, AuditRequest{Event: &verify.Event{Record: record.Entry{Decision: &result.Decision}, Certificate: result.Certificate}})
		}
		failingIndex := requests[1].Event.Certificate.Index
		f.setScript(0, replicaCount, script{intercept: func(call scriptedCall) (any, error) {
			batch, _ := call.request.(*wire.CompactAuditsRequest)
			if single, isSingle := call.request.(*wire.AuditRequest); isSingle && single.RecordIndex == failingIndex || slices.Contains(batch.GetRecordIndexes(), failingIndex) {
				return nil, status.Error(codes.Internal, "the reply exceeds a bound")
			}
			return call.serve()
		}})
		bundles := mustGet(c.FetchAudits(f.ctx, 0, requests))
		require.Equal(t, []bool{true, false, true}, []bool{bundles[0] != nil, bundles[1] != nil, bundles[2] != nil})
	})
}
