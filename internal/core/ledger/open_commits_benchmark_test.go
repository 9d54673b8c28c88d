package ledger

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// BenchmarkWaitingCommits decides b.N claims that wait for four replicas, and as many that do not. Each ledger then restarts
// and is copied by a state transfer, and a waiver finalizes the claims on both copies. Use -benchtime 1000000x.
func BenchmarkWaitingCommits(b *testing.B) {
	const batchSize = 500
	openFixture := func(b *testing.B) *fixture {
		directory, err := storage.OpenDirectory(b.TempDir(), storage.Identity{ClusterID: "test"})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, directory.Close()) })
		return newFixtureWithStore(b, Options{}, directory.Store)
	}
	for _, voters := range [][]int{listRange(4, replicaCount), {1, 2, 3, 5, 6, 8, 9, 11, 12}} {
		b.Run(fmt.Sprint("waiting=", voters[0] == 1), func(b *testing.B) {
			measureSeconds := func(unit string, run func()) {
				start := time.Now()
				run()
				b.ReportMetric(time.Since(start).Seconds(), unit)
			}
			f := openFixture(b)
			measureSeconds("decide-s", func() {
				for first := 0; first < b.N; first += batchSize {
					var submissions []*wire.Submission
					for index := first; index < min(first+batchSize, b.N); index++ {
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
			})
			info, err := f.SaveSnapshot(nil)
			require.NoError(b, err)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(f.GetStatus().Waiting.Count), "waiting")
			b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
			b.ReportMetric(float64(info.Length), "snapshot-B")
			measureSeconds("restart-s", f.restartLedger)
			wiped := openFixture(b)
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
