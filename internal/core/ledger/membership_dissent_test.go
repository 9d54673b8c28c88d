package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

func TestRetryJudgesAnAbortByTheMembershipOfThatAbort(t *testing.T) {
	const contestedAbort, loneRivalAbort = "AAAADAADAAAAA", ".AAADAA.A.AA."
	moveToFamilyB, removeRival := []cluster.Change{{Action: cluster.SetFamily, Replica: 7, Family: "b"}}, newChanges(cluster.RemoveReplica, 4)
	for name, test := range map[string]struct {
		abortBallots, retryBallots string
		changes                    []cluster.Change
		waivedDissenters           []int
		expectedHold               claim.Hold
	}{
		"rivals moved to one family":      {contestedAbort, allApprove, moveToFamilyB, nil, claim.EarlierDissent},
		"removed rival":                   {contestedAbort, "AAAA.AAAAAAAA", removeRival, nil, claim.EarlierDissent},
		"removed rival with a waiver":     {contestedAbort, "AAAA.AAAAAAAA", removeRival, []int{4}, ""},
		"removed lone rival":              {loneRivalAbort, "AAAA.AAAAAAAA", removeRival, nil, ""},
		"removed rival and a later rival": {loneRivalAbort, "AAAA.AADAAAAA", removeRival, nil, claim.EarlierDissent},
		"removed rival, missing ballot":   {loneRivalAbort, "AAAA.AA.AAAAA", removeRival, nil, claim.AwaitingBallots},
	} {
		for version := uint32(5); version <= rules.LatestVersion; version++ {
			t.Run(fmt.Sprint(name, ", rules version ", version), func(t *testing.T) {
				f := newMembershipFixtureWithRules(t, version)
				abortIndex := f.decideWithoutTally("A", test.abortBallots)
				require.Equal(t, claim.Abort, f.readDecision().Outcome)
				if test.abortBallots == loneRivalAbort && version > 5 {
					f.castLateBallots(abortIndex, "A......A.A..A")
				}
				f.applyChanges(test.changes...)
				f.setWaivers(record.ActionAddDissentWaiver, test.waivedDissenters...)
				f.decideWithoutTally("A", test.retryBallots)
				retried := f.readDecision()
				require.Equal(t, []any{claim.SemanticCommit, test.expectedHold}, []any{retried.Outcome, retried.Hold})
			})
		}
	}
}

func TestDissentOfRemovedReplicasCanBeWaived(t *testing.T) {
	for _, isWaivedBeforeRemoval := range []bool{false, true} {
		t.Run(fmt.Sprint("waived before the removal: ", isWaivedBeforeRemoval), func(t *testing.T) {
			f := newMembershipFixture(t)
			// The commits of the waiver and of the removal review only two thirds of these.
			claimCount := 3 * f.GetRules().Histories.MaxReviewsPerCommit
			for index := range claimCount {
				f.castLateBallots(f.decideWithoutTally(fmt.Sprint("C", index), "AAAA.AA.AAAAA"), "....D..D")
			}
			if isWaivedBeforeRemoval {
				f.executeCommand(record.AdminCommand{Action: record.ActionAddDissentWaiver, Replica: 4})
			}
			f.applyChanges(newChanges(cluster.RemoveReplica, 4, 7)...)
			if !isWaivedBeforeRemoval {
				f.setWaivers("")
				require.Zero(t, f.sumAwardedCents(claimCount))
				f.executeCommand(record.AdminCommand{Action: record.ActionAddDissentWaiver, Replica: 4})
			}
			f.setWaivers("")
			require.EqualValues(t, claimCount*400_000, f.sumAwardedCents(claimCount))
			f.verifyAudit(f.getState(fmt.Sprint("C", claimCount-1)).Attempts[0].GetRecordIndex(), f.epochs...)
		})
	}
}

func TestDissentWaiverOfARemovedReplicaCountsTowardTheLimit(t *testing.T) {
	f := newMembershipFixture(t)
	f.setWaivers(record.ActionAddDissentWaiver, 0, 4, 7)
	f.setWaivers(record.ActionAddWaiver, 10)
	f.executeCommand(record.AdminCommand{Action: record.ActionChangeMembership, Changes: newChanges(cluster.RemoveReplica, 0)})
	require.Contains(t, f.getLastEntry().Admin.Error, "the new fault limit is 3")
	f.applyChanges(slices.Concat(newChanges(cluster.PromoteLearner, 13, 14), newChanges(cluster.RemoveReplica, 0, 10))...)
	for _, step := range []struct {
		action        string
		replica       int
		expectedError string
	}{
		{record.ActionAddWaiver, 10, "replica 10 has been removed"},
		{record.ActionAddDissentWaiver, 1, ""},
		{record.ActionAddDissentWaiver, 2, "4 replicas have a waiver, which is the fault limit; remove one first"},
		{record.ActionRemoveWaiver, 0, ""},
		{record.ActionAddDissentWaiver, 2, ""},
	} {
		f.executeCommand(record.AdminCommand{Action: step.action, Replica: step.replica})
		require.Equal(t, step.expectedError, f.getLastEntry().Admin.Error, "%+v", step)
	}
}
