package ledger

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// absentVoters has one replica of each family, so every commit of remainingVoters waits.
var absentVoters, remainingVoters = []int{0, 4, 7, 10}, []int{1, 2, 3, 5, 6, 8, 9, 11, 12}

func openDiskFixture(b *testing.B) *fixture {
	directory, err := storage.OpenDirectory(b.TempDir(), storage.Identity{ClusterID: "test"})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, directory.Close()) })
	return newFixtureWithStore(b, Options{}, directory.Store)
}

// decideNumberedClaims lets voters approve claimCount claims, and closes their tallies.
func (f *fixture) decideNumberedClaims(claimCount int, voters []int) {
	const batchSize = 500
	for first := 0; first < claimCount; first += batchSize {
		var submissions []*wire.Submission
		for index := first; index < min(first+batchSize, claimCount); index++ {
			submissions = append(submissions, &wire.Submission{Claim: newClaim(fmt.Sprint("C", index), 1).Encode()})
		}
		var votes [][]byte
		for _, attempt := range f.executeSubmissions(submissions...).Admitted {
			votes = append(votes, encodeVote(attempt.Subject, approval))
		}
		f.executeRound(voters, votes...)
		f.executeWatermarks(voters, f.GetAdmissionCount())
		f.commits = nil
	}
}

// listLateVotes returns the approvals of replica on up to maxCount open commits from firstIndex on, and the index that continues them.
func (f *fixture) listLateVotes(replica int, firstIndex uint64, maxCount int) (votes [][]byte, nextIndex *uint64) {
	recordIndexes, nextIndex, err := f.ListOwedBallots(replica, firstIndex, maxCount)
	require.NoError(f.t, err)
	attempts, _, err := f.ReadLateAttempts(recordIndexes)
	require.NoError(f.t, err)
	for position, attempt := range attempts {
		votes = append(votes, encodeVoteItem(newLateVote(attempt, recordIndexes[position], approval)))
	}
	return votes, nextIndex
}

// BenchmarkLateBallots lets four replicas return to b.N waiting commits. Each is two commits behind the previous one.
// It reports the time for each claim: to read its four attempts, to execute their votes, and to list its evidence. Use -benchtime 200000x.
func BenchmarkLateBallots(b *testing.B) {
	const votesPerBlock = 300
	f := openDiskFixture(b)
	f.decideNumberedClaims(b.N, remainingVoters)
	decisionCount, durations := f.GetLogSize(), map[string]time.Duration{}
	measure := func(unit string, run func()) {
		start := time.Now()
		run()
		durations[unit] += time.Since(start)
	}
	nextIndexes := []*uint64{new(uint64), new(uint64), new(uint64), new(uint64)}
	b.ResetTimer()
	for commit := 0; f.GetStatus().Waiting.Count > 0; commit++ {
		var blocks []*block.Block
		for position, replica := range absentVoters {
			var votes [][]byte
			if nextIndexes[position] != nil && commit >= 2*position {
				measure("search-us", func() { votes, nextIndexes[position] = f.listLateVotes(replica, *nextIndexes[position], votesPerBlock) })
			}
			blocks = append(blocks, f.signBlock(replica, votes...))
		}
		measure("execute-us", func() {
			effects, err := f.Execute(blocks)
			if require.NoError(b, err); effects.SnapshotDue {
				_, err = f.SaveSnapshot(nil)
				require.NoError(b, err)
			}
		})
	}
	measure("evidence-us", func() {
		for recordIndex := range decisionCount {
			_, err := f.GetView().DescribeEvidence(recordIndex)
			require.NoError(b, err)
		}
	})
	for unit, duration := range durations {
		b.ReportMetric(float64(duration.Microseconds())/float64(b.N), unit)
	}
}

// BenchmarkWaitingCommits decides b.N claims that wait for four replicas, and as many that do not. Each ledger then restarts
// and is copied by a state transfer, and a waiver finalizes the claims on both copies. Use -benchtime 1000000x.
func BenchmarkWaitingCommits(b *testing.B) {
	for _, voters := range [][]int{listRange(4, replicaCount), remainingVoters} {
		b.Run(fmt.Sprint("waiting=", voters[0] == 1), func(b *testing.B) {
			measureSeconds := func(unit string, run func()) {
				start := time.Now()
				run()
				b.ReportMetric(time.Since(start).Seconds(), unit)
			}
			f := openDiskFixture(b)
			measureSeconds("decide-s", func() { f.decideNumberedClaims(b.N, voters) })
			info, err := f.SaveSnapshot(nil)
			require.NoError(b, err)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(f.GetStatus().Waiting.Count), "waiting")
			b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
			b.ReportMetric(float64(info.Length), "snapshot-B")
			measureSeconds("restart-s", f.restartLedger)
			wiped := openDiskFixture(b)
			measureSeconds("transfer-s", func() {
				for wiped.GetLogSize() < f.GetLogSize() {
					logRange, err := f.ReadRange(wiped.GetLogSize(), 4096, f.GetLogSize())
					require.NoError(b, err)
					require.NoError(b, wiped.ImportRecords(logRange.Records))
				}
				require.NoError(b, wiped.InstallSnapshot(f.readSnapshotBody(info.CommitIndex)))
			})
			for _, node := range []*fixture{f, wiped} {
				measureSeconds("finalize-s", func() { node.setWaivers(record.ActionAddWaiver, 0, 4, 7) })
				require.Zero(b, node.GetStatus().Waiting.Count)
			}
			require.Equal(b, f.GetLogRoot(), wiped.GetLogRoot())
		})
	}
}
