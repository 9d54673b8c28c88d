package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func newDiskFixture(b *testing.B) *fixture {
	directory, err := storage.OpenDirectory(b.TempDir(), storage.Identity{ClusterID: "test", CommitteeCount: 1, PublicKey: signing.GetPublicKey(clientKey)})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, directory.Close()) })
	return newFixtureWithStore(b, Options{}, directory.Store)
}

// loadProfile describes commits in which each tally gets its 13 votes over openCommitCount commits.
type loadProfile struct {
	name                             string
	claimsPerCommit, openCommitCount int
	isOneHistory                     bool
}

// buildCommits returns the commits that admit and close claimCount claims of 1.3 KB. The payouts of
// a claim all differ, so every vote runs the checker.
func (f *fixture) buildCommits(profile loadProfile, claimCount int) (commits [][]*block.Block) {
	random := rand.New(rand.NewPCG(1, 2))
	commitCount := claimCount/profile.claimsPerCommit + profile.openCommitCount + 2
	items := make([][replicaCount][][]byte, commitCount)
	submissions := make([][]*wire.Submission, commitCount)
	var head []byte
	for index := range claimCount {
		submitted := newClaim(fmt.Sprintf("CLM-%016x", random.Uint64()), 1)
		if profile.isOneHistory {
			if submitted.ID = "CLM"; index > 0 {
				submitted.ID = fmt.Sprint("CLM~", index)
			}
		}
		facts, commit := submitted.GetFacts(), index/profile.claimsPerCommit
		submissions[commit] = append(submissions[commit], &wire.Submission{Claim: submitted.Encode(), Predecessor: head})
		if profile.isOneHistory {
			next := signing.AdvanceHistoryHead(head, facts.ComputeDigest())
			head = next[:]
		}
	}
	// The subject of an amendment depends on what is owed at its admission, so another ledger supplies it.
	source := newFixture(f.t, Options{})
	for commit := range items {
		for index, batch := range slices.Collect(slices.Chunk(submissions[commit], 80)) {
			payload := &items[commit][index%replicaCount]
			*payload = append(*payload, encodeBatch(f.signBatch(clientKey, batch...)))
		}
		var blocks []*block.Block
		for author, payload := range items[commit] {
			blocks = append(blocks, f.signDraft(block.Draft{Round: uint64(commit + 1), Author: author, Items: append(payload, encodeReportItem(&wire.Report{}))}))
		}
		commits = append(commits, blocks)
		effects, err := source.Execute(blocks)
		require.NoError(f.t, err)
		for _, attempt := range effects.Admitted {
			for replica := range replicaCount {
				form := approval
				form.PayoutCents += int64(replica)
				votes := &items[commit+1+random.IntN(profile.openCommitCount)][replica]
				*votes = append(*votes, encodeVote(attempt.Subject, form))
			}
		}
	}
	return commits
}

// BenchmarkExecute reports the cost of one claim with its 13 votes on Pebble, snapshots included.
func BenchmarkExecute(b *testing.B) {
	for _, profile := range []loadProfile{
		{name: "block-per-vote", claimsPerCommit: 1, openCommitCount: 1},
		{name: "4000-open", claimsPerCommit: 80, openCommitCount: 50},
		{name: "32000-open", claimsPerCommit: 80, openCommitCount: 400},
		{name: "large-commits", claimsPerCommit: 1500, openCommitCount: 30},
		{name: "one-history", claimsPerCommit: 80, openCommitCount: 50, isOneHistory: true},
	} {
		b.Run(profile.name, func(b *testing.B) {
			f := newDiskFixture(b)
			commits := f.buildCommits(profile, b.N)
			var largestSnapshot uint64
			b.ReportAllocs()
			b.ResetTimer()
			for _, blocks := range commits {
				f.executeCommit(blocks...)
				largestSnapshot = max(largestSnapshot, f.GetSnapshotInfo().Length)
			}
			b.StopTimer()
			require.Equal(b, uint64(b.N), f.GetAdmissionCount())
			require.Zero(b, f.GetOpenCount())
			_, err := f.SaveSnapshot(nil)
			require.NoError(b, err)
			require.NoError(b, f.PruneSnapshots(f.GetCommitIndex()))
			byteCount := 0
			require.NoError(b, f.store.Scan(nil, nil, func(key, value []byte) bool {
				byteCount += len(key) + len(value)
				return true
			}))
			b.ReportMetric(float64(byteCount)/float64(b.N), "row-B/op")
			b.ReportMetric(float64(largestSnapshot), "snapshot-B")
		})
	}
}

// BenchmarkImportRecords reports the cost of one decision in a state transfer.
func BenchmarkImportRecords(b *testing.B) {
	source, node := newDiskFixture(b), newDiskFixture(b)
	for _, blocks := range source.buildCommits(loadProfile{claimsPerCommit: 80, openCommitCount: 1}, b.N) {
		source.executeCommit(blocks...)
	}
	b.ResetTimer()
	for node.GetLogSize() < source.GetLogSize() {
		records, err := source.log.GetReader().ReadRecords(node.GetLogSize(), source.GetLogSize()-node.GetLogSize())
		require.NoError(b, err)
		require.NoError(b, node.ImportRecords(records))
	}
}

// BenchmarkOpen reports the time to load a snapshot with 32,000 open tallies.
func BenchmarkOpen(b *testing.B) {
	f := newDiskFixture(b)
	for _, blocks := range f.buildCommits(loadProfile{claimsPerCommit: 80, openCommitCount: 400}, 32_000)[:400] {
		f.executeCommit(blocks...)
	}
	_, err := f.SaveSnapshot(nil)
	require.NoError(b, err)
	for b.Loop() {
		f.restartLedger()
	}
}
