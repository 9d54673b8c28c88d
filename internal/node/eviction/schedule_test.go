package eviction

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

func newCoverFinder(peerRanges replica.VerifiedRanges, faultLimit int) coverFinder {
	return func(firstIndex, endIndex uint64) uint64 {
		return peerRanges.FindCoveredEnd([32]byte{}, replica.RecordRange{FirstIndex: firstIndex, EndIndex: endIndex}, faultLimit)
	}
}

// applyOutcomes runs one task for the records that follow verified, and learns peerRanges meanwhile.
func applyOutcomes(t *testing.T, verified *replica.VerifiedRange, peerRanges replica.VerifiedRanges, outcomes ...recordOutcome) *schedule {
	reads := newSchedule(t.Context(), time.Hour)
	reads.extendRange(verified, newCoverFinder(nil, 1))
	reads.startTasks(verified.Size+uint64(len(outcomes)), func(uint64) int { return 0 }, newCoverFinder(nil, 1),
		func(context.Context, uint64, uint64) func() []recordOutcome {
			return func() []recordOutcome { return outcomes }
		})
	reads.finishTask(<-reads.results)
	reads.extendRange(verified, newCoverFinder(peerRanges, 1))
	return reads
}

func TestAFailedCheckBlocksOnlyClaimsThatOtherNodesHaveNotVerified(t *testing.T) {
	peerRanges := replica.VerifiedRanges{{FirstIndex: 10, Size: 12}, {Size: 100}, {FirstIndex: 13, Size: 100}, {BucketDigest: [32]byte{1}, Size: 100}}
	failure := recordOutcome{err: errors.New("the check has failed")}

	verified := replica.VerifiedRange{Size: 10}
	reads := applyOutcomes(t, &verified, peerRanges, failure, failure, failure)
	require.Equal(t, replica.VerifiedRange{Size: 12}, verified)
	require.NoError(t, reads.findFailure(verified.Size))

	reads = applyOutcomes(t, &verified, peerRanges, failure)
	require.Equal(t, replica.VerifiedRange{Size: 12}, verified)
	require.ErrorContains(t, reads.findFailure(verified.Size), "record 12")
}

func TestNodeVouchesForNoRecordThatItLacks(t *testing.T) {
	var verified replica.VerifiedRange
	applyOutcomes(t, &verified, nil, recordOutcome{}, recordOutcome{isLacking: true}, recordOutcome{})
	require.Equal(t, replica.VerifiedRange{FirstIndex: 2, Size: 3}, verified)
}

func TestRangesBeyondThePrefixOmitFailedAndLackingRecords(t *testing.T) {
	reads := newSchedule(t.Context(), time.Hour)
	reads.startTasks(3*archive.BundleSize, func(uint64) int { return 0 }, newCoverFinder(nil, 1), func(_ context.Context, firstIndex, _ uint64) func() []recordOutcome {
		outcomes := make([]recordOutcome, archive.BundleSize)
		outcomes[10].isLacking = firstIndex == archive.BundleSize
		if firstIndex != archive.BundleSize {
			outcomes[firstIndex/archive.BundleSize].err = errors.New("the check has failed")
		}
		return func() []recordOutcome { return outcomes }
	})
	for range 3 {
		reads.finishTask(<-reads.results)
	}
	var verified replica.VerifiedRange
	reads.extendRange(&verified, newCoverFinder(nil, 1))
	require.Zero(t, verified)
	require.Equal(t, []replica.RecordRange{{FirstIndex: archive.BundleSize + 11, EndIndex: 2*archive.BundleSize + 2}}, reads.listVerifiedRanges())
}

func TestOverlappingRangesOfOnePeerCountOnce(t *testing.T) {
	later := []replica.RecordRange{{FirstIndex: 5, EndIndex: 20}, {FirstIndex: 0, EndIndex: 30}, {FirstIndex: 40, EndIndex: 35}}
	peerRanges := replica.VerifiedRanges{{Size: 50, LaterRanges: later}, {Size: 7, LaterRanges: []replica.RecordRange{{FirstIndex: 8, EndIndex: 60}}}}
	require.EqualValues(t, 7, newCoverFinder(peerRanges, 1)(0, 100))
	require.EqualValues(t, 50, newCoverFinder(peerRanges, 1)(8, 100))
	require.EqualValues(t, 20, newCoverFinder(peerRanges, 1)(8, 20))
}

// readerSimulation runs the schedules of 13 voters with an eviction delay of 30 s. A node reads 1,000 records a second.
type readerSimulation struct {
	backlogCount, rate uint64
	// faultyReports holds the constant reports of the voters that read nothing.
	faultyReports map[int]replica.VerifiedRange

	mutex      sync.Mutex
	reports    [simulatedVoterCount]replica.VerifiedRange
	readCounts [simulatedVoterCount]uint64
	isRead     map[uint64]bool
}

const (
	simulatedVoterCount, simulatedFaultLimit = 13, 4
	simulatedStandbyDelay                    = 15 * time.Second
)

// run returns the smallest prefix of an honest node after duration.
func (s *readerSimulation) run(t *testing.T, duration time.Duration) (minSize uint64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		s.isRead, minSize = map[uint64]bool{}, math.MaxUint64
		var nodes sync.WaitGroup
		for self := range simulatedVoterCount {
			if _, isFaulty := s.faultyReports[self]; !isFaulty {
				nodes.Go(func() { s.runNode(ctx, self) })
			}
		}
		nodes.Wait()
		for self, report := range s.reports {
			if _, isFaulty := s.faultyReports[self]; !isFaulty {
				minSize = min(minSize, report.Size)
				for index := range report.Size {
					if !s.isRead[index] {
						t.Fatalf("node %d has passed record %d, which no node has read", self, index)
					}
				}
			}
		}
	})
	return minSize
}

func (s *readerSimulation) runNode(ctx context.Context, self int) {
	var (
		start, reads  = time.Now(), newSchedule(ctx, simulatedStandbyDelay)
		state         = State{Self: self, FaultLimit: simulatedFaultLimit, Voters: replicaset.Set(1<<simulatedVoterCount - 1)}
		verified      replica.VerifiedRange
		readableCount uint64
		idleTime      time.Time
	)
	defer reads.stop()
	delay.Sleep(ctx, time.Duration(self*self%simulatedVoterCount)*280*time.Millisecond)
	passes, reports := time.Tick(simulatedStandbyDelay/passesPerEviction), time.Tick(2*time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case <-reports:
			s.mutex.Lock()
			s.reports[self] = replica.VerifiedRange{FirstIndex: verified.FirstIndex, Size: verified.Size, LaterRanges: reads.listVerifiedRanges()}
			s.mutex.Unlock()
			continue
		case result := <-reads.results:
			reads.finishTask(result)
		case <-passes:
			readableCount = s.backlogCount + uint64(time.Since(start).Seconds()*float64(s.rate))
		}
		s.mutex.Lock()
		peerRanges := slices.Clone(s.reports[:])
		s.mutex.Unlock()
		for faulty, report := range s.faultyReports {
			peerRanges[faulty] = report
		}
		findCoveredEnd := newCoverFinder(slices.Delete(peerRanges, self, self+1), simulatedFaultLimit)
		reads.extendRange(&verified, findCoveredEnd)
		reads.startTasks(readableCount, state.getStandbyRank, findCoveredEnd, func(ctx context.Context, firstIndex, endIndex uint64) func() []recordOutcome {
			if idleTime.Before(time.Now()) {
				idleTime = time.Now()
			}
			idleTime = idleTime.Add(time.Duration(endIndex-firstIndex) * time.Millisecond)
			endTime := idleTime
			return func() []recordOutcome {
				delay.Sleep(ctx, time.Until(endTime))
				s.mutex.Lock()
				defer s.mutex.Unlock()
				for index := firstIndex; index < endIndex; index++ {
					s.isRead[index] = true
				}
				s.readCounts[self] += endIndex - firstIndex
				return make([]recordOutcome, endIndex-firstIndex)
			}
		})
	}
}

func (s *readerSimulation) countReads() (readCount uint64) {
	for _, count := range s.readCounts {
		readCount += count
	}
	return readCount
}

func TestFiveOfThirteenVotersReadEachRecord(t *testing.T) {
	for name, simulation := range map[string]*readerSimulation{"steady": {rate: 1500}, "behind": {backlogCount: 100_000, rate: 1500}} {
		minSize := simulation.run(t, 2*time.Minute)
		require.Greater(t, minSize, simulation.backlogCount+100*simulation.rate, name)
		require.LessOrEqual(t, simulation.countReads(), uint64(5*len(simulation.isRead)), name)
		require.Less(t, slices.Max(simulation.readCounts[:]), simulation.countReads()/12, name)
	}
}

func TestStandbyReadersReplaceFaultyVoters(t *testing.T) {
	for name, report := range map[string]replica.VerifiedRange{
		"silent":       {},
		"lying prefix": {Size: math.MaxUint64},
		"lying range":  {LaterRanges: []replica.RecordRange{{EndIndex: math.MaxUint64}}},
	} {
		simulation := &readerSimulation{rate: 750, faultyReports: map[int]replica.VerifiedRange{3: report, 4: report, 5: report, 6: report}}
		require.Greater(t, simulation.run(t, 4*time.Minute), 160*simulation.rate, name)
		require.LessOrEqual(t, simulation.countReads(), uint64(5*len(simulation.isRead)), name)
	}
}
