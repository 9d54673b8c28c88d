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

	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// generateReplies returns distinct 20 KB replies of the simulated model.
func generateReplies(count int) [][]byte {
	sampler := simmodel.NewSampler(scenario.GetDefault())
	replies := make([][]byte, count)
	for index := range replies {
		facts := simmodel.GenerateClaim(1, uint64(index), 1000).GetFacts()
		replies[index] = sampler.RenderReply(&facts, sampler.DrawAnswer(&facts, 0, 0), uint64(index))
	}
	return replies
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkEncodeTexts(b *testing.B) {
	replies := generateReplies(1000)
	for _, textCount := range []int{1, 100} {
		b.Run(fmt.Sprintf("texts=%d", textCount), func(b *testing.B) {
			coder := newCoder(13, false)
			vocabulary, _ := buildVocabulary(bytes.Join(generateReplies(1050)[1000:], nil))
			replyCount, byteCount := 0, 0
			for b.Loop() {
				packSegment(replies[replyCount%len(replies):][:textCount], vocabulary, func(segment []byte) {
					replyCount, byteCount = replyCount+textCount, byteCount+13*coder.encodeSegment(segmentID{}, segment)[0].SizeVT()
				})
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(replyCount), "µs/reply")
			b.ReportMetric(float64(byteCount)/float64(replyCount), "shard-B/reply")
		})
	}
}

// BenchmarkDisperse runs 13 replicas on loopback sockets and the real disk, with Poisson arrivals
// at each author. One iteration is one reply of each author: use -benchtime with a count. The case
// with one author has the segment sizes of a busy cluster, and needs two cores instead of twenty.
func BenchmarkDisperse(b *testing.B) {
	replies := generateReplies(400)
	for _, load := range []struct{ claimRate, authorCount int }{{11, 13}, {500, 13}, {4000, 1}} {
		b.Run(fmt.Sprintf("rate=%d/authors=%d", load.claimRate, load.authorCount), func(b *testing.B) {
			committee, root := newDiskCommittee(b)
			committee.startReplicas(listRange(0, 13)...)
			for _, replica := range committee.replicas {
				replica.SetLedgerState(LedgerState{AdmissionCount: uint64(b.N)})
			}
			committee.disperseTexts(1, listRange(0, 13)...)
			latencies := make([]time.Duration, load.authorCount*b.N)
			var group sync.WaitGroup
			b.ResetTimer()
			start, startCPUTime := time.Now(), readCPUTime(b)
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
			committee.stopReplicas(listRange(0, 13)...)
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
			committee.startReplicas(listRange(1, 13)...)
			for _, replica := range committee.replicas[1:] {
				// This keeps the holders from repairing the shards that storeSegments is about to add.
				require.NoError(b, replica.rebuildTurn.Acquire(b.Context(), 1))
			}
			committee.storeSegments(b.N*8<<20/segmentBytes, segmentBytes, true)
			expectedBytes := committee.replicas[1].store.index.sumStoredBytes()
			b.ResetTimer()
			startCPUTime := readCPUTime(b)
			committee.startReplicas(0)
			committee.replicas[0].SetLedgerState(LedgerState{AdmissionCount: 1 << 30})
			waitUntil(b, "the shards are rebuilt", func() bool { return committee.replicas[0].store.index.sumStoredBytes() >= expectedBytes })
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

func BenchmarkTokenize(b *testing.B) {
	replies := generateReplies(1050)
	vocabulary, _ := buildVocabulary(bytes.Join(replies[1000:], nil))
	for name, encode := range map[string]func(*tokenStreams, []byte){"portable": vocabulary.encodeTokens, "native": vocabulary.encodeText} {
		b.Run(name, func(b *testing.B) {
			var streams tokenStreams
			for index := 0; b.Loop(); index++ {
				streams = tokenStreams{streams.symbols[:0], streams.offsets[:0], streams.literals[:0]}
				encode(&streams, replies[index%1000])
			}
		})
	}
}
