package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
