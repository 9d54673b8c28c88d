package admin_test

import (
	"bytes"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/cli/evaluation"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

func newPromotion(replica int) cluster.Change {
	return cluster.Change{Action: cluster.PromoteLearner, Replica: replica}
}

func newRemoval(replica int) cluster.Change {
	return cluster.Change{Action: cluster.RemoveReplica, Replica: replica}
}

func (f *fixture) requireRefusal(expectedMessage string, changes ...cluster.Change) {
	f.t.Helper()
	_, err := f.session.ChangeMembership(f.ctx, 0, changes)
	require.ErrorContains(f.t, err, expectedMessage)
}

func (f *fixture) waitForScoredLearner(replica int) {
	require.Eventually(f.t, func() bool {
		learner := f.getStatus().Replicas[replica]
		return learner.Learner.CaughtUp && learner.ScoredCount > 0
	}, testTimeout, 50*time.Millisecond)
}

func (f *fixture) exportClaims() []byte {
	var export []byte
	for cursor := ""; export == nil || cursor != ""; {
		page, err := f.api.ReadExport(f.ctx, client.ExportRequest{Claims: true}, cursor)
		require.NoError(f.t, err)
		for _, line := range page.Lines {
			encoded, err := json.Marshal(line)
			require.NoError(f.t, err)
			export = append(append(export, encoded...), '\n')
		}
		cursor = page.Cursor
	}
	return export
}

func TestLearnerReplacesAVoterUnderLoad(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	f.AddLearner(f.session, "e")
	f.requireRefusal("the voters do not hear from it", newPromotion(4))
	f.StartNode(4)
	f.WaitUntilNodeReady(4)
	f.waitForScoredLearner(4)
	status, err := f.api.GetCommitteeStatus(f.ctx, 0)
	require.NoError(t, err)
	var output bytes.Buffer
	require.NoError(t, display.WriteStatus(&output, status))
	require.Regexp(t, `(?m)^4 +e +caught up +\d+ +0 .* 0\.0% +\d+ +a 0, b 0, c 0, d 0$`, output.String())
	require.Contains(t, output.String(), "4 of 4 reachable")
	require.NotContains(t, f.waitForResult(func(claim.Decision) bool { return true }).Decision.Supporters, 4)

	f.requireRefusal("a family may have at most 1", cluster.Change{Action: cluster.SetFamily, Replica: 1, Family: "a"})
	f.requireRefusal("at least 4 voters", newPromotion(4), newRemoval(0), newRemoval(1))
	f.requireRefusal("replica 9", newRemoval(9))

	// A proposal is checked again when it is applied.
	var effects []display.MembershipEffect
	f.session.StartProposal()
	f.ChangeMembership(f.session, newPromotion(4), newRemoval(0))
	proposalPath := filepath.Join(t.TempDir(), "proposal.json")
	require.NoError(t, f.session.WriteProposal(proposalPath))
	require.NoError(t, f.session.Close())
	f.openSession()
	f.session.SetPlanReporter(func(effect display.MembershipEffect) error {
		effects = append(effects, effect)
		return nil
	})
	for range 2 {
		_, err = f.session.ApplyProposal(f.ctx, proposalPath)
		require.NoError(t, err)
	}
	require.Len(t, effects, 1)
	require.Equal(t, []int{1, 2, 3, 4}, effects[0].Next.GetVoters().ListReplicas())
	f.StopNode(0)
	f.waitForSupport(4)

	outcomes, err := f.session.ChangeMembership(f.ctx, 0, []cluster.Change{newPromotion(4), newRemoval(0)})
	require.NoError(t, err)
	require.Nil(t, outcomes[0].Event)
	f.requireRefusal("removed", newPromotion(0))
	_, err = f.session.ReplaceReplica(f.ctx, admin.Replacement{OutputDirectory: filepath.Join(t.TempDir(), "node")})
	require.ErrorContains(t, err, "replica 0 has been removed")

	// An added replica can get a new key like any other.
	directory := filepath.Join(t.TempDir(), "node")
	_, err = f.session.ReplaceReplica(f.ctx, admin.Replacement{Replica: 4, OutputDirectory: directory, MetricsAddress: f.Nodes[4].MetricsAddress})
	require.NoError(t, err)
	f.StopNode(4)
	f.Nodes[4], err = deployment.LoadNode(directory)
	require.NoError(t, err)
	f.StartNode(4)
	f.WaitUntilNodeReady(4)
	f.waitForSupport(4)
	f.finishLoad()

	export := f.exportClaims()
	verifier, err := verify.New(f.Config)
	require.NoError(t, err)
	_, err = verifier.VerifyExport(bytes.NewReader(export))
	require.NoError(t, err)
	// An attempt keeps the voters of its admission, so the decisions of two epochs can alternate.
	var familiesByEpoch [][][]string
	for exported, err := range verify.ReadExport(bytes.NewReader(export)) {
		if require.NoError(t, err); exported.Audit != nil {
			epoch := int(exported.Entry.Decision.MembershipEpoch)
			for len(familiesByEpoch) <= epoch {
				familiesByEpoch = append(familiesByEpoch, nil)
			}
			familiesByEpoch[epoch] = append(familiesByEpoch[epoch], exported.Families)
		}
	}
	families := slices.Concat(familiesByEpoch...)
	require.Equal(t, [][]string{{"a", "b", "c", "d"}, {"a", "b", "c", "d", ""}, {"", "b", "c", "d", "e"}}, slices.CompactFunc(families, slices.Equal))
	report, err := evaluation.ReplayPolicy(checker.GetDefaultPolicy(), bytes.NewReader(export))
	require.NoError(t, err)
	require.Empty(t, report.Changes)
}

func TestRemovalNeedsEnoughShardsAndARunningQuorum(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{NodeCount: 13})
	f.requireRefusal("one epoch can remove at most 4 of 13", newRemoval(0), newRemoval(1), newRemoval(4), newRemoval(7), newRemoval(10))
	f.ChangeMembership(f.session, newRemoval(0), newRemoval(4), newRemoval(7))
	f.ChangeMembership(f.session, newRemoval(1), newRemoval(5), newRemoval(10))
	f.requireRefusal("would hold 5 distinct shards of the rationales that were stored from epoch 0, and 6 are required", newRemoval(2), newRemoval(8))
	f.waitForResult(func(decided claim.Decision) bool { return decided.MembershipEpoch == 2 })
	f.StopNode(2)
	f.StopNode(8)
	require.Eventually(t, func() bool { return f.getStatus().FaultBudget.Remaining == 0 }, testTimeout, 50*time.Millisecond)
	f.requireRefusal("only replicas [6 9 11 12] are running and not excluded, and the new quorum is 5", newRemoval(3))
	f.finishLoad()
}

func TestChangeIsVoidIfAnotherCommandFollowsItsChecks(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{NodeCount: 13})
	otherSession, err := admin.Open(deployment.GetAdminDirectory(f.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer otherSession.Close()
	// The plan is reported after the last check, and before the command is signed.
	f.session.SetPlanReporter(func(display.MembershipEffect) error {
		f.ChangeMembership(otherSession, newRemoval(0))
		return nil
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.NoError(t, otherSession.PlanMembershipChange(f.ctx, 0, []cluster.Change{newRemoval(4)}))
	}, testTimeout, 50*time.Millisecond)
	f.requireRefusal("another command was executed after the checks", newRemoval(4))
	require.True(t, f.getStatus().Replicas[4].IsVoter())
	f.finishLoad()
}

func TestInvalidLearnerUsesNoIndex(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	for expectedMessage, learner := range map[string]struct {
		address     string
		temperature float64
	}{
		"is that of replica 1":   {f.Config.Committees[0].Replicas[1].Address, 0},
		"a port from 1 to 65535": {"127.0.0.1:99999", 0},
		"not finite":             {"127.0.0.1:1", math.NaN()},
	} {
		directory := filepath.Join(t.TempDir(), "node")
		_, _, err := f.session.AddReplica(f.ctx, admin.Replacement{OutputDirectory: directory, Address: learner.address}, "e", learner.temperature)
		require.ErrorContains(t, err, expectedMessage)
		require.NoDirExists(t, directory)
	}
	require.Len(t, f.getStatus().Replicas, 4)
	f.finishLoad()
}

func TestRepeatedAdditionRefusesOtherValues(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	directory := filepath.Join(t.TempDir(), "node")
	addReplica := func(address, family string, temperature float64) error {
		_, _, err := f.session.AddReplica(f.ctx, admin.Replacement{OutputDirectory: directory, Address: address}, family, temperature)
		return err
	}
	for range 2 {
		require.NoError(t, addReplica("127.0.0.2:1", "e", 0.2))
	}
	for _, err := range []error{addReplica("127.0.0.3:1", "e", 0.2), addReplica("127.0.0.2:1", "f", 0.2), addReplica("127.0.0.2:1", "e", 1)} {
		require.ErrorContains(t, err, "replica 4, which already has address 127.0.0.2:1, family e and temperature 0.2")
	}
	f.finishLoad()
}

func TestProposedSwapIsRefusedOnceItWouldLeaveNoSpareShard(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	f.StartNode(f.AddLearner(f.session, "e"))
	f.waitForScoredLearner(4)
	f.session.StartProposal()
	f.ChangeMembership(f.session, newPromotion(4), newRemoval(0))
	proposalPath := filepath.Join(t.TempDir(), "proposal.json")
	require.NoError(t, f.session.WriteProposal(proposalPath))
	require.NoError(t, f.session.Close())
	f.StopNode(3)
	f.openSession()
	_, err := f.session.ApplyProposal(f.ctx, proposalPath)
	require.ErrorContains(t, err, "replicas [1 2] have, and 3 are required; replica 3 is unreachable")
	f.StartNode(3)
	f.WaitUntilNodeReady(3)
	_, err = f.session.ApplyProposal(f.ctx, proposalPath)
	require.NoError(t, err)
	f.finishLoad()
}
