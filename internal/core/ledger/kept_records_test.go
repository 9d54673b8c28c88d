package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

func TestKeptRecordsHaveTheEffectOfTheirLostCommits(t *testing.T) {
	lost := newFixture(t, Options{})
	decidedSubject, undecidedSubject := lost.admitClaim("decided", 1), lost.admitClaim("undecided", 1)
	restored := lost.replayCommits(t)

	lost.castBallots(decidedSubject, "AAAAAAAAAAAAA")
	lost.decideClaim("erased", 1, approval)
	lost.executeCommand(record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "erased"})
	lost.executeCommand(record.AdminCommand{Action: record.ActionAddLegalHold, ClaimID: "decided"})
	lost.executeCommand(record.AdminCommand{Action: record.ActionAddWaiver, Replica: 2})
	lost.executeCommand(record.AdminCommand{Action: record.ActionRemoveWaiver, Replica: 3})
	require.False(t, lost.getLastEntry().Admin.Applied)
	lost.executeCommand(record.AdminCommand{Action: record.ActionSetArchive, Archives: []string{"file:///archive"}})
	lost.executeCommand(record.AdminCommand{Action: record.ActionAddClientKey, Name: "other", PublicKey: signing.GetPublicKey(simkeys.DeriveKey("other"))})
	require.Equal(t, 1, lost.executeRevocationItem(lost.signRevocation(clientKey, 1)))
	lost.executeAccusation(lost.newBlockEquivocation(5, 1, 0))
	learnerKey := simkeys.FormatVerifierKey(replicaCount, simkeys.DeriveKey("learner"))
	lost.executeCommand(record.AdminCommand{Action: record.ActionChangeMembership, Changes: []cluster.Change{newAddition(replicaCount, learnerKey)}})
	lost.executeCommand(lost.newReplacement(7, simkeys.DeriveKey("replacement")))

	logRange, err := lost.ReadRange(0, lost.GetLogSize(), lost.GetLogSize())
	require.NoError(t, err)
	require.NoError(t, restored.AppendKeptRecords(logRange.Records))
	require.Equal(t, lost.state.WaivedMask, restored.state.WaivedMask)
	require.NoError(t, restored.EnterGeneration(1, nil, nil))
	_, err = restored.SaveSnapshot(nil)
	require.NoError(t, err)
	restored.restartLedger()

	describeState := func(f *fixture) []any {
		status := f.GetStatus()
		return []any{
			f.GetLogRoot(), f.GetMembership().Replicas, f.ListEpochRecords(), status.ExclusionRecords, f.IsExcluded(5), status.Archives,
			status.ClientKeys, status.LegalHoldCount, status.ErasedHistoryCount, f.GetView().GetRevokedTokens().ListRecordIndexes(0, 10),
			f.getState("decided").String(), f.getState("erased").String(),
		}
	}
	require.Equal(t, describeState(lost), describeState(restored))
	require.Equal(t, []any{true, 1, uint32(2)}, []any{restored.IsExcluded(5), restored.GetStatus().LegalHoldCount, restored.GetMembership().Epoch})

	// No attempt is open any more, so the decided one gets no second record, and the other is admitted again.
	require.False(t, restored.IsOpen(decidedSubject) || restored.IsOpen(undecidedSubject))
	require.Empty(t, restored.executeSubmissions(restored.newSubmission(newClaim("decided", 1))).Admitted)
	require.Equal(t, undecidedSubject, restored.admitClaim("undecided", 1))
}

// The ballots of an excluded replica are waived, so a liar must not pass its exclusion on to its successor.
func TestKeptExclusionEndsWithTheKeyThatItsCommitHasRetired(t *testing.T) {
	lost := newFixture(t, Options{})
	for step, command := range []record.AdminCommand{
		lost.newReplacement(5, simkeys.DeriveKey("replacement")),
		{Action: record.ActionChangeMembership, Changes: []cluster.Change{{Action: cluster.RemoveReplica, Replica: 0}}},
	} {
		command.Sequence = uint64(step + 1)
		retired, other := []int{5, 0}[step], 7+step
		lost.executeRound([]int{1}, lost.encodeCommand(adminKey, command),
			encodeAccusation(lost.newBlockEquivocation(retired, 1, 0)), encodeAccusation(lost.newBlockEquivocation(other, 1, 0)))
	}
	require.Len(t, lost.state.ExclusionRecords, 4)
	logRange, err := lost.ReadRange(0, lost.GetLogSize(), lost.GetLogSize())
	require.NoError(t, err)
	restored := newFixture(t, Options{})
	require.NoError(t, restored.AppendKeptRecords(logRange.Records))
	for _, f := range []*fixture{lost, restored} {
		require.Equal(t, []bool{false, false, true, true}, []bool{f.IsExcluded(5), f.IsExcluded(0), f.IsExcluded(7), f.IsExcluded(8)})
		require.True(t, f.state.Replicas[0].WasExcludedAtRemoval)
	}
}

// No record states the first certified time, so the restored ledger takes that of its first record.
func TestKeptHorizonMayPrecedeTheFirstRecord(t *testing.T) {
	lost, all := newFixture(t, Options{}), listRange(0, replicaCount)
	lost.reportClocks(all, startTime)
	lost.reportClocks(all, startTime.Add(2*time.Hour))
	lost.decideClaim("A", 1, approval)
	require.Empty(t, lost.setHorizon(startTime.Add(time.Hour)))
	logRange, err := lost.ReadRange(0, lost.GetLogSize(), lost.GetLogSize())
	require.NoError(t, err)

	restored := newFixture(t, Options{})
	require.NoError(t, restored.AppendKeptRecords(logRange.Records))
	require.Equal(t, startTime.Add(time.Hour).UnixMilli(), restored.state.RetentionHorizonMs)
}
