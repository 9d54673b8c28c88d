package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/record"
)

const (
	workloadCommitCount      = 140
	workloadSnapshotInterval = 7
)

func newWorkloadFixture(t *testing.T, seed uint64) *fixture {
	f := newFixture(t, Options{SnapshotInterval: workloadSnapshotInterval})
	f.executeRandomCommits(seed, workloadCommitCount)
	return f
}

// catchUp executes the commits of reference up to commitIndex.
func (f *fixture) catchUp(reference *fixture, commitIndex uint64) {
	for f.GetCommitIndex() < commitIndex {
		f.executeCommit(reference.commits[f.GetCommitIndex()]...)
	}
}

// listRows returns the rows of the store other than old snapshots.
func (f *fixture) listRows() map[string]string {
	require.NoError(f.t, f.PruneSnapshots(1<<60))
	rows := map[string]string{}
	require.NoError(f.t, f.store.Scan(nil, nil, func(key, value []byte) bool {
		rows[string(key)] = string(value)
		return true
	}))
	return rows
}

func (f *fixture) readSnapshotBody(commitIndex uint64) (body []byte) {
	for {
		chunk, err := f.ReadSnapshot(commitIndex, uint64(len(body)))
		require.NoError(f.t, err)
		if chunk == nil {
			return body
		}
		body = append(body, chunk...)
	}
}

// transferState installs a snapshot of source, and restarts after each range of records.
func (f *fixture) transferState(source *fixture, commitIndex uint64) {
	body := source.readSnapshotBody(commitIndex)
	snapshot, err := decodeSnapshot(body)
	require.NoError(f.t, err)
	for f.GetLogSize() < snapshot.LogSize {
		require.ErrorContains(f.t, f.InstallSnapshot(body), "covers a log of")
		logRange, err := source.ReadRange(f.GetLogSize(), 25, snapshot.LogSize)
		require.NoError(f.t, err)
		require.NoError(f.t, f.ImportRecords(logRange.Records))
		f.restartLedger()
		require.True(f.t, f.IsImporting())
		_, err = f.Execute(nil)
		require.Error(f.t, err)
	}
	require.NoError(f.t, f.InstallSnapshot(body))
	require.False(f.t, f.IsImporting())
}

func TestWorkloadHasVerifiableAudits(t *testing.T) {
	kindCounts := map[string]int{}
	// The workload is too short for a change of replica status under later rules.
	earlier := newFixtureWithRules(t, 3)
	earlier.executeRandomCommits(1, workloadCommitCount)
	for _, f := range []*fixture{earlier, newWorkloadFixture(t, 1)} {
		for index, entry := range f.listEntries() {
			kindCounts[entry.Kind]++
			if entry.Decision != nil {
				kindCounts[string(entry.Decision.Outcome)]++
				f.verifyAudit(uint64(index))
			}
		}
		for _, kind := range []string{record.KindAdmin, record.KindExclusion, "semantic_commit", "abort"} {
			require.NotZero(t, kindCounts[kind], kind)
			delete(kindCounts, kind)
		}
	}
	require.NotZero(t, kindCounts[record.KindStanding])
}

func TestCrashesDoNotChangeTheState(t *testing.T) {
	for seed := range uint64(4) {
		reference := newWorkloadFixture(t, seed)
		store := memstore.New()
		node := newFixtureWithStore(t, reference.options, store)
		random := rand.New(rand.NewPCG(seed, 1))
		for node.GetCommitIndex() < workloadCommitCount {
			node.catchUp(reference, min(workloadCommitCount, node.GetCommitIndex()+random.Uint64N(20)))
			store.Crash(random.IntN(store.GetUnsyncedCount() + 1))
			node.restartLedger()
			require.Zero(t, node.GetCommitIndex()%workloadSnapshotInterval)
		}
		require.Equal(t, reference.GetSnapshotInfo(), node.GetSnapshotInfo())
		require.Equal(t, reference.GetStatus(), node.GetStatus())
		require.Equal(t, reference.listRows(), node.listRows())
	}
}

func TestStateTransferAndBackfillRebuildEveryRow(t *testing.T) {
	for seed := range uint64(3) {
		reference := newWorkloadFixture(t, seed)
		node := newFixture(t, reference.options)
		node.catchUp(reference, seed*10)
		node.transferState(reference, 49)
		node.catchUp(reference, 60)
		node.transferState(reference, 105)
		require.ErrorContains(t, node.InstallSnapshot(reference.readSnapshotBody(98)), "older")

		unvoted, err := node.ListUnvoted(12)
		require.NoError(t, err)
		require.Nil(t, unvoted[0].Claim)
		_, err = node.ReadAudit(node.getState("C0").GetLatestRecordIndex())
		require.ErrorIs(t, err, auditlog.ErrNotStored)
		node.catchUp(reference, workloadCommitCount)
		require.Equal(t, reference.GetSnapshotInfo(), node.GetSnapshotInfo())

		for request := node.auditLog.GetNextRequest(); request != nil; request = node.auditLog.GetNextRequest() {
			response, err := reference.auditLog.ServeEntries(request)
			require.NoError(t, err)
			// The peer corrupts every hundredth entry.
			if len(response.Entries) > 100 {
				response.Entries[100][40]++
			}
			for _, expected := range []bool{true, false} {
				accepted, err := node.auditLog.ImportEntries(response)
				require.NoError(t, err)
				require.Equal(t, expected, accepted)
			}
			node.restartLedger()
		}
		require.Equal(t, reference.listRows(), node.listRows())
	}
}

func TestLargeSnapshotSpansChunks(t *testing.T) {
	f := newFixture(t, Options{})
	var submissions []*wire.Submission
	for index := range 7000 {
		submitted := newClaim(fmt.Sprint("A", index), 1)
		submitted.Narrative = "Hail."
		submissions = append(submissions, f.newSubmission(submitted))
	}
	f.executeSubmissions(submissions...)
	position := &wire.ConsensusPosition{CommittedRound: 9}
	info, err := f.SaveSnapshot(position)
	require.NoError(t, err)
	require.Greater(t, info.Length, uint64(SnapshotChunkBytes))
	f.restartLedger()
	require.Equal(t, info, f.GetSnapshotInfo())
	require.True(t, position.EqualVT(f.GetPosition()))
	require.Equal(t, len(submissions), f.GetUndecidedCount())
	require.Empty(t, f.index.ListChangedClaimIDs())

	f.rows.GetBatch().Delete(rowstore.BuildChunkKey(info.CommitIndex, 1))
	require.NoError(t, f.rows.CommitBatch())
	_, err = Open(f.state.Config, 0, f.store)
	require.ErrorContains(t, err, "does not match its digest")
}
