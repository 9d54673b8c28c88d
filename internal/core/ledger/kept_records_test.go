package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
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

func TestErasureFindsTheClaimsThatKeptRecordsDiscard(t *testing.T) {
	for _, rulesVersion := range []uint32{5, 6} {
		lost := newFixtureWithRules(t, rulesVersion)
		lost.reportClocks(listRange(0, replicaCount), startTime)
		subject := lost.executeSubmissions(lost.newSubmission(newSecretClaim("decided")), lost.newSubmission(newSecretClaim("undecided"))).Admitted[0].Subject
		restored := newFixtureWithRules(t, rulesVersion)
		for _, blocks := range lost.commits {
			restored.executeCommit(blocks...)
		}
		lost.castBallots(subject, "AAAAAAAAAAAAA")
		logRange, err := lost.ReadRange(restored.GetLogSize(), lost.GetLogSize(), lost.GetLogSize())
		require.NoError(t, err)
		entryCount := restored.GetAuditLog().GetSize()
		require.NoError(t, restored.AppendKeptRecords(logRange.Records))
		require.NoError(t, restored.EnterGeneration(1, nil, nil))
		require.Equal(t, rulesVersion == 5, restored.GetAuditLog().GetSize() == entryCount, "rules version 5 must append no entry")

		nodes := []*fixture{restored}
		if rulesVersion == 6 {
			nodes = append(nodes, restored.startEmptyPeer())
			require.Zero(t, nodes[1].fetchEntries(restored, func(*wire.ArchiveResponse) {}))
		}
		for _, node := range nodes {
			node.reportClocks(listRange(0, replicaCount), startTime.Add(time.Minute))
			resubmitted := node.executeSubmissions(node.newSubmission(newSecretClaim("undecided"))).Admitted[0]
			node.castBallots(resubmitted.Subject, "AAAAAAAAAAAAA")
			require.Equal(t, 2, node.countSecretRows())
			node.eraseHistory("decided")
			texts := node.eraseHistory("undecided")
			require.Zero(t, node.countSecretRows())
			require.False(t, texts.FirstTime.After(startTime), "the replies on the discarded attempt must be searched")
		}
	}
}

func TestErasureFindsTheClaimsWhoseTalliesAreInAGap(t *testing.T) {
	lost := newFixture(t, Options{})
	subjects := []claim.Digest{lost.executeSubmissions(lost.newSubmission(newSecretClaim("before-snapshot"))).Admitted[0].Subject}
	lost.decideClaim("other", 1, approval)
	backup := lost.replayCommits(t)
	_, err := backup.SaveSnapshot(nil)
	require.NoError(t, err)
	subjects = append(subjects, lost.executeSubmissions(lost.newSubmission(newSecretClaim("after-snapshot"))).Admitted[0].Subject)
	backup.executeCommit(lost.commits[len(lost.commits)-1]...)
	for _, subject := range subjects {
		lost.castBallots(subject, "AAAAAAAAAAAAA")
	}
	info, err := lost.SaveSnapshot(nil)
	require.NoError(t, err)

	backup.restartLedger()
	backup.transferState(lost, info.CommitIndex)
	require.Equal(t, 2, backup.countSecretRows())
	backup.eraseHistory("before-snapshot")
	require.Equal(t, 1, backup.countSecretRows())
	backup.eraseHistory("after-snapshot")
	require.Zero(t, backup.countSecretRows())
}
