package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// membershipFixture collects the certificates of its membership changes.
type membershipFixture struct {
	*fixture
	epochs []verify.Certificate
}

// newMembershipFixture has three learners of family e, with the indexes 13 to 15.
func newMembershipFixture(t *testing.T) *membershipFixture {
	return newMembershipFixtureWithRules(t, rules.LatestVersion)
}

func newMembershipFixtureWithRules(t *testing.T, version uint32) *membershipFixture {
	f := &membershipFixture{fixture: newFixtureWithRules(t, version)}
	var changes []cluster.Change
	for index := replicaCount; index < replicaCount+3; index++ {
		f.keys = append(f.keys, simkeys.DeriveKey(fmt.Sprint("replica ", index)))
		changes = append(changes, newAddition(index, simkeys.FormatVerifierKey(index, f.keys[index])))
	}
	f.applyChanges(changes...)
	return f
}

func newAddition(index int, verifierKey string) cluster.Change {
	return cluster.Change{Action: cluster.AddLearner, Replica: index, Family: "e", Address: "127.0.0.1:1", VerifierKey: verifierKey}
}

func newChanges(action string, replicas ...int) (changes []cluster.Change) {
	for _, replica := range replicas {
		changes = append(changes, cluster.Change{Action: action, Replica: replica})
	}
	return changes
}

// applyChanges also restarts the ledger from the snapshot of the change, which must yield the same state.
func (f *membershipFixture) applyChanges(changes ...cluster.Change) {
	f.t.Helper()
	previous := f.GetMembership()
	f.executeCommand(record.AdminCommand{Action: record.ActionChangeMembership, Changes: changes})
	require.Equal(f.t, previous.Epoch+1, f.GetMembership().Epoch, "%+v", f.getLastEntry().Admin)
	f.epochs = append(f.epochs, f.certifyRecord(f.ListEpochRecords()[previous.Epoch], previous))
	status, conditions, watermarks := f.GetStatus(), f.state.Conditions, f.state.Watermarks
	f.restartLedger()
	require.Equal(f.t, []any{status, conditions, watermarks}, []any{f.GetStatus(), f.state.Conditions, f.state.Watermarks})
}

func (f *membershipFixture) readDecision() *claim.Decision {
	return &f.verifyAudit(f.getState("A").GetLatestRecordIndex(), f.epochs...).Result.Decision
}

func TestLearnersChangeNoDecision(t *testing.T) {
	f := newMembershipFixture(t)
	subject := f.admitClaim("A", 1)
	require.False(t, f.NeedsVote(subject, 13))
	f.castBallots(subject, "AAAAAAAAAAAAA")
	require.False(t, f.IsOpen(subject))
	require.Equal(t, listRange(0, replicaCount), f.readDecision().Supporters)
	require.Equal(t, record.FaultBudget{Limit: 4, Remaining: 4}, f.GetStatus().FaultBudget)
}

func TestUndecidedAttemptOfRulesVersion5FollowsTheNewMembership(t *testing.T) {
	f := newMembershipFixtureWithRules(t, 5)
	subject := f.admitClaim("A", 1)
	f.castBallots(subject, "AAAAAAAA..DD.")
	f.applyChanges(slices.Concat(newChanges(cluster.PromoteLearner, 13, 14, 15), newChanges(cluster.RemoveReplica, 10, 11, 12))...)
	f.castBallots(subject, "........--...AAA")
	decided := f.readDecision()
	require.Equal(t, []any{claim.SemanticCommit, uint32(2), claim.Hold("")}, []any{decided.Outcome, decided.MembershipEpoch, decided.Hold})
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 7, 13, 14, 15}, decided.Supporters)
}

func TestAbortOfRulesVersion5WaitsForPromotedReplicasBeyondTheAnswerWindow(t *testing.T) {
	f := newMembershipFixtureWithRules(t, 5)
	subject := f.admitClaim("A", 1)
	f.castBallots(subject, "AAAAAAAA----.")
	f.applyChanges(newChanges(cluster.PromoteLearner, 13, 14, 15)...)
	f.executeRound(listRange(0, replicaCount), encodeReportItem(&wire.Report{WindowWatermark: 1}))
	require.Equal(t, 1, f.GetUndecidedCount())
	f.castBallots(subject, ".............AAA")
	require.Len(t, f.readDecision().Supporters, 11)
}

func TestWaitingCommitKeepsTheMembershipOfItsDecision(t *testing.T) {
	f := newMembershipFixture(t)
	decided := f.decidePattern("A", "AAAAAAAA.AA..")
	require.Equal(t, claim.AwaitingBallots, decided.Hold)
	f.applyChanges(newChanges(cluster.PromoteLearner, 13, 14, 15)...)
	require.False(t, f.NeedsVote(decided.Ballots.Subject, 13))
	f.requireWaitingCount(1)

	// Ten supporters would miss the threshold of the new membership.
	f.applyChanges(newChanges(cluster.RemoveReplica, 8)...)
	f.setWaivers("")
	f.requireHistory("A", approval.PayoutCents, "")
	require.Equal(t, []claim.Waiver{{Replica: 8, Cause: claim.WaivedByRemoval}}, f.getFinalization("A").Waived)
	require.EqualValues(t, 1, f.readDecision().MembershipEpoch)
}

func TestLateDissentIsJudgedByTheFamiliesOfTheDecision(t *testing.T) {
	f := newMembershipFixture(t)
	recordIndex := f.decideWithoutTally("A", "AAAAAA.AA.AAA")
	f.applyChanges(cluster.Change{Action: cluster.SetFamily, Replica: 9, Family: "b"})
	f.castLateBallots(recordIndex, "......D..D")
	f.requireHistory("A", 0, "late_dissent")
}

func TestDecisionOfTheLastCommitOfAnEpochHasTheOldMembership(t *testing.T) {
	f := newMembershipFixture(t)
	vote := encodeVote(f.admitClaim("A", 1), approval)
	command := record.AdminCommand{Sequence: 2, Action: record.ActionChangeMembership, Changes: newChanges(cluster.PromoteLearner, 13, 14, 15)}
	f.executeRound(listRange(0, replicaCount), f.encodeCommand(adminKey, command), vote)
	require.EqualValues(t, []uint32{2, 1}, []uint32{f.GetMembership().Epoch, f.getLastEntry().Decision.MembershipEpoch})
}

func TestOnlyVotersCertify(t *testing.T) {
	f := newMembershipFixture(t)
	f.applyChanges(slices.Concat(newChanges(cluster.PromoteLearner, 13), newChanges(cluster.RemoveReplica, 0))...)
	membership := f.GetMembership()
	head := checkpoint.Checkpoint{Origin: membership.Origin, Epoch: membership.Epoch}
	for ninthSigner, isValid := range map[int]bool{0: false, 13: true, 14: false} {
		signatures := map[int][]byte{}
		for _, signer := range append(listRange(1, 9), ninthSigner) {
			signatures[signer] = signing.SignMessage(f.keys[signer], head.FormatText())
		}
		_, err := checkpoint.Verify(checkpoint.Assemble(head, membership, signatures), membership)
		require.Equal(t, isValid, err == nil, "signer %d: %v", ninthSigner, err)
	}
}

func TestRejectedMembershipChanges(t *testing.T) {
	f := newMembershipFixture(t)
	f.applyChanges(newChanges(cluster.RemoveReplica, 15)...)
	f.setWaivers(record.ActionAddWaiver, 0, 1, 2, 3)
	newKey := simkeys.FormatVerifierKey(16, simkeys.DeriveKey("new"))
	for expected, changes := range map[string][]cluster.Change{
		"changes is empty":                      nil,
		"it is not a learner":                   newChanges(cluster.PromoteLearner, 0),
		"replica 15 has been removed":           newChanges(cluster.PromoteLearner, 15),
		"replica 16 does not exist":             append([]cluster.Change{newAddition(16, newKey)}, newChanges(cluster.PromoteLearner, 16)...),
		"the next unused index is 16":           {newAddition(15, newKey)},
		"retired in the role replica":           {newAddition(16, simkeys.FormatVerifierKey(16, f.keys[15]))},
		"one epoch can remove at most 4 of 13":  newChanges(cluster.RemoveReplica, 0, 1, 4, 7, 10),
		"a family may have at most 4":           {{Action: cluster.SetFamily, Replica: 4, Family: "a"}},
		"family must be":                        {{Action: cluster.SetFamily, Replica: 4}},
		"4 replicas have a waiver, and the new": newChanges(cluster.RemoveReplica, 12),
	} {
		f.executeCommand(record.AdminCommand{Action: record.ActionChangeMembership, Changes: changes})
		require.Contains(t, f.getLastEntry().Admin.Error, expected)
	}
}

func TestAcceptedLossRepeatsAMembershipChange(t *testing.T) {
	f := newMembershipFixture(t)
	f.applyChanges(newChanges(cluster.PromoteLearner, 13, 14, 15)...)
	restored := newFixture(t, Options{})
	require.NoError(t, restored.EnterGeneration(1, [][]byte{f.epochs[0].Record, f.epochs[1].Record}, nil))
	require.Equal(t, f.GetStatus().Replicas, restored.GetStatus().Replicas)
	require.Equal(t, 11, restored.state.Rule.GetThreshold())
}

func TestRulesVersion4IgnoresAMembershipChange(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.executeCommand(record.AdminCommand{Action: record.ActionChangeMembership, Changes: newChanges(cluster.RemoveReplica, 0)})
	require.Zero(t, f.GetLogSize())
}

// With 12 voters a commit can lack f+1 ballots. One replica contests nothing, so f waivers release it, and a removal adds nothing.
func TestRemovalReleasesNothingThatFaultLimitWaiversWouldHold(t *testing.T) {
	for _, waived := range [][]int{{4, 7}, {4, 7, 10}} {
		for _, isRemoved := range []bool{false, true} {
			f := newMembershipFixture(t)
			f.applyChanges(newChanges(cluster.RemoveReplica, 3)...)
			f.decideWithoutTally("A", ".AA..AA.AA.AA")
			f.requireWaitingCount(1)
			if isRemoved {
				f.applyChanges(slices.Concat(newChanges(cluster.PromoteLearner, 13), newChanges(cluster.RemoveReplica, 0))...)
			}
			f.setWaivers(record.ActionAddWaiver, waived...)
			require.Equal(t, isRemoved || len(waived) == 3, f.getFinalization("A") != nil)
		}
	}
}
