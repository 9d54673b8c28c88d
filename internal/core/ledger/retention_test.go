package ledger

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/record"
)

// decideNarratedClaim decides a claim with a narrative that holdsNarrative finds. With isShared, it stores
// the block as format 2 did.
func (f *fixture) decideNarratedClaim(claimID string, isShared bool) {
	submitted := newClaim(claimID, 1)
	submitted.Narrative = strings.Repeat("Narrative of "+claimID+". ", 100)
	signed, archiveIndex := f.signBlock(0, encodeBatch(f.signBatch(clientKey, f.newSubmission(submitted)))), f.state.ArchiveSize
	f.executeRound(listRange(0, replicaCount), encodeVote(f.executeCommit(signed).Admitted[0].Subject, approval))
	if isShared {
		f.shareBlock(archiveIndex, signed)
	}
}

func (f *fixture) holdsNarrative(claimID string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f.listRows())), func(value string) bool { return strings.Contains(value, "Narrative of "+claimID+".") })
}

func (f *fixture) setHorizon(horizon time.Time) (refusal string) {
	f.executeCommand(record.AdminCommand{Action: record.ActionSetRetention, Horizon: horizon})
	return f.getLastEntry().Admin.Error
}

func TestRetentionDropsOldClaimsAndKeepsTheirRecords(t *testing.T) {
	f, all := newFixture(t, Options{SnapshotInterval: 1}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.decideNarratedClaim("A", false)
	f.decideNarratedClaim("B", true)
	f.decideClaim("C", 1, abstention)
	f.reportClocks(all, startTime.Add(2*time.Hour))
	f.decideNarratedClaim("D", true)
	require.True(t, f.holdsNarrative("A"), "nothing is dropped by default")

	require.Empty(t, f.setHorizon(startTime.Add(time.Hour)))
	require.ErrorIs(t, f.GetView().CheckRetention(0), auditlog.ErrDropped)
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()-1))
	require.Zero(t, f.rows.Manifest.FirstRetainedIndex, "a retained snapshot precedes the command")
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	require.NoError(t, f.auditLog.PruneSharedBlocks(0, 1))
	require.True(t, f.holdsNarrative("B"), "the host still replays and serves that block")
	require.NoError(t, f.auditLog.PruneSharedBlocks(0, f.round))

	joined := newFixture(t, f.options)
	joined.catchUp(f, 3)
	joined.transferState(f, f.GetCommitIndex())
	response, err := f.auditLog.ServeEntries(joined.auditLog.GetNextRequest())
	require.NoError(t, err)
	_, err = joined.auditLog.ImportEntries(response)
	require.NoError(t, err)

	for _, node := range []*fixture{f, joined} {
		node.restartLedger()
		require.Nil(t, node.auditLog.GetNextRequest())
		require.Equal(t, []bool{false, false, true}, []bool{node.holdsNarrative("A"), node.holdsNarrative("B"), node.holdsNarrative("D")})
		_, err := node.ReadAudit(0)
		require.ErrorIs(t, err, auditlog.ErrDropped)
		require.NoError(t, node.GetView().CheckRetention(3))
		require.Equal(t, "D", node.verifyAudit(3).Claim.ID)
		require.Equal(t, "ALREADY_COMMITTED", getStatusName(t, node.executeSubmissions(node.newSubmission(newClaim("A", 2)))))
		require.Equal(t, "ADMITTED", getStatusName(t, node.executeSubmissions(node.newResolution("C", 1, approval, nil))))
	}
}

func TestRetentionWaitsForOpenTallies(t *testing.T) {
	f, all := newFixture(t, Options{SnapshotInterval: 1}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	subject := f.admitClaim("A", 1)
	f.reportClocks(all, startTime.Add(time.Second))
	require.Empty(t, f.setHorizon(startTime.Add(time.Second)))
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	require.Zero(t, f.rows.Manifest.FirstRetainedIndex)
	f.executeRound(all, encodeVote(subject, approval))
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	require.Zero(t, f.rows.Manifest.FirstRetainedIndex, "the claim was open at the horizon")
	f.reportClocks(all, startTime.Add(2*time.Second))
	require.Empty(t, f.setHorizon(startTime.Add(2*time.Second)))
	require.NoError(t, f.PruneSnapshots(f.GetCommitIndex()))
	require.Equal(t, f.state.ArchiveSize, f.rows.Manifest.FirstRetainedIndex)
}

func TestHorizonStaysWithinTheCertifiedTimes(t *testing.T) {
	f, all := newFixture(t, Options{}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.reportClocks(all, startTime.Add(time.Hour))
	require.Equal(t, "horizon is required", f.setHorizon(time.Time{}))
	require.Equal(t, "horizon is before the first certified time, 2027-01-04T00:00:00Z", f.setHorizon(startTime.Add(-time.Second)))
	require.Equal(t, "horizon is after the certified time, 2027-01-04T01:00:00Z", f.setHorizon(startTime.Add(2*time.Hour)))
	require.Zero(t, f.GetRetentionHorizon())
	require.Empty(t, f.setHorizon(startTime.Add(time.Minute)))
	require.Equal(t, "horizon is before the current horizon, 2027-01-04T00:01:00Z", f.setHorizon(startTime))
}
