//go:build unix

package rationale

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

func readUsage(b *testing.B) (usage syscall.Rusage) {
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func readCPUTime(b *testing.B) time.Duration {
	usage := readUsage(b)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDisperse runs 13 replicas on loopback sockets and the real disk, with Poisson arrivals
// at each author. One iteration is one reply of each author: use -benchtime with a count. The case
// with one author has the segment sizes of a busy cluster, and needs two cores instead of twenty.
func BenchmarkDisperse(b *testing.B) {
	replies := rationaletest.GenerateReplies(400)
	for _, load := range []struct{ claimRate, authorCount int }{{11, 13}, {100, 13}, {700, 13}, {4000, 1}} {
		b.Run(fmt.Sprintf("rate=%d/authors=%d", load.claimRate, load.authorCount), func(b *testing.B) {
			committee, root := newDiskCommittee(b)
			committee.startReplicas(rationaletest.ListRange(0, 13)...)
			for _, replica := range committee.replicas {
				replica.SetLedgerState(clusterview.LedgerState{AdmissionCount: uint64(b.N)})
			}
			latencies := make([]time.Duration, load.authorCount*b.N)
			var group sync.WaitGroup
			for _, replica := range committee.replicas[:load.authorCount] {
				group.Go(func() {
					for index := 0; replica.disperser.GetDictionary() == nil; index++ {
						_, _ = replica.Disperse(b.Context(), bytes.Join(replies[200+index%13*10:][:10], nil))
					}
				})
			}
			group.Wait()
			b.ResetTimer()
			start, startCPUTime, startBlocks := time.Now(), readCPUTime(b), readUsage(b).Oublock
			for author, replica := range committee.replicas[:load.authorCount] {
				group.Go(func() {
					arrival := start
					for index := range b.N {
						arrival = arrival.Add(time.Duration(rand.ExpFloat64() / float64(load.claimRate) * float64(time.Second)))
						time.Sleep(time.Until(arrival))
						scheduled := arrival
						group.Go(func() {
							if _, err := replica.Disperse(b.Context(), replies[index%len(replies)]); err != nil {
								b.Error(err)
							}
							latencies[author*b.N+index] = time.Since(scheduled)
						})
					}
				})
			}
			group.Wait()
			b.StopTimer()
			cpuTime := readCPUTime(b) - startCPUTime
			b.ReportMetric(float64(readUsage(b).Oublock-startBlocks)*512/float64(len(latencies)), "written-B/reply")
			committee.stopReplicas(rationaletest.ListRange(0, 13)...)
			slices.Sort(latencies)
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(len(latencies)), "CPU-µs/reply")
			b.ReportMetric(float64(measureDirectory(b, root))/float64(len(latencies)), "disk-B/reply")
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// newDiskCommittee returns 13 stopped replicas with the default settings, on the real disk under root.
func newDiskCommittee(b *testing.B) (committee *testCommittee, root string) {
	root = b.TempDir() // Its cleanup must follow that of the committee.
	committee = newTestCommittee(b, 13)
	for index, replica := range committee.replicas {
		replica.directory, replica.settings = filepath.Join(root, fmt.Sprint(index)), newDefaultSettings()
		replica.settings.environment.FileSystem = vfs.Default
	}
	return committee, root
}

// BenchmarkRebuild starts one of 13 replicas on an empty disk. One iteration is 1 MiB of its shards:
// use -benchtime with a count. A segment holds one compressed reply at 11 claims/s, and 100 at 2,000.
func BenchmarkRebuild(b *testing.B) {
	for _, segmentBytes := range []int{7_000, 700_000} {
		b.Run(fmt.Sprintf("segment=%d", segmentBytes), func(b *testing.B) {
			committee, _ := newDiskCommittee(b)
			for _, replica := range committee.replicas[1:] {
				// This keeps the holders from repairing the shards that storeSegments is about to add.
				replica.settings.baseQuotaBytes = 0
			}
			committee.startReplicas(rationaletest.ListRange(1, 13)...)
			committee.storeSegments(b.N*8<<20/segmentBytes, segmentBytes, true)
			expectedBytes := committee.replicas[1].store.SumStoredBytes()
			b.ResetTimer()
			startCPUTime := readCPUTime(b)
			committee.startReplicas(0)
			committee.replicas[0].SetLedgerState(clusterview.LedgerState{AdmissionCount: 1 << 30})
			waitUntil(b, "the shards are rebuilt", func() bool { return committee.replicas[0].store.SumStoredBytes() >= expectedBytes })
			b.StopTimer()
			b.ReportMetric(float64(expectedBytes)/(1<<20)/b.Elapsed().Seconds(), "MiB/s")
			b.ReportMetric((readCPUTime(b)-startCPUTime).Seconds()/b.Elapsed().Seconds(), "cores")
		})
	}
}

func measureDirectory(b *testing.B, root string) (byteCount int64) {
	require.NoError(b, filepath.Walk(root, func(_ string, information fs.FileInfo, err error) error {
		if err == nil && !information.IsDir() {
			byteCount += information.Size()
		}
		return err
	}))
	return byteCount
}
