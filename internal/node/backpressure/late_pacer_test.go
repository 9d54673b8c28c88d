package backpressure

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// drainParameters describes a node whose replies pass one queue of votesPerSecond, and then wait for baseDelay.
type drainParameters struct {
	loadRate, votesPerSecond int
	medianLatency, baseDelay time.Duration
}

// simulateDrain gives the node an endless backlog, whose calls and replies it paces as package voter does. It returns the mean rate of late votes, and the longest wait in the queue.
func simulateDrain(parameters drainParameters, duration time.Duration) (lateRate float64, maxWait time.Duration) {
	const step, stepsPerCommit = 10 * time.Millisecond, 20
	type vote struct {
		replyTime, executionTime time.Duration
		isLate                   bool
	}
	var (
		c, random, model                 = NewController(), rand.New(rand.NewPCG(1, 2)), ModelCapacity{MeanLatency: parameters.medianLatency * 6 / 5}
		replies                          = map[time.Duration][]bool{}
		votes                            []vote
		freeTime                         time.Duration
		pace, heldCount, dispersalCredit float64
		credits, rates                   = map[bool]float64{}, map[bool]float64{false: float64(parameters.loadRate)}
	)
	for now := step; now < duration; now += step {
		for _, isLate := range []bool{false, true} {
			for credits[isLate] += rates[isLate] * step.Seconds(); credits[isLate] >= 1; credits[isLate]-- {
				replyTime := now + step + time.Duration(float64(parameters.medianLatency)*math.Exp(0.6*random.NormFloat64())).Truncate(step)
				if replies[replyTime] = append(replies[replyTime], isLate); !isLate {
					c.RecordAdmission(now)
				}
			}
		}
		var dispersals []bool
		for _, isLate := range replies[now] {
			if isLate {
				heldCount++
			} else {
				dispersals = append(dispersals, false)
			}
		}
		for dispersalCredit = min(dispersalCredit+pace*step.Seconds(), 1+pace/10); dispersalCredit >= 1 && heldCount > 0; dispersalCredit-- {
			dispersals, heldCount = append(dispersals, true), heldCount-1
		}
		for _, isLate := range dispersals {
			freeTime = max(freeTime, now) + time.Second/time.Duration(parameters.votesPerSecond)
			votes, maxWait = append(votes, vote{now, freeTime + parameters.baseDelay, isLate}), max(maxWait, freeTime-now)
		}
		delete(replies, now)
		for ; now/step%stepsPerCommit == 0 && len(votes) > 0 && votes[0].executionTime <= now; votes = votes[1:] {
			if c.RecordDelay(now, now-votes[0].replyTime); votes[0].isLate {
				c.RecordLateBallot(now)
				lateRate += 1 / duration.Seconds()
			}
		}
		var backlog Backlog
		if len(votes) > 0 {
			backlog.VoteDelay = now - votes[0].replyTime
		}
		pace = c.ComputeLateRate(now, backlog, model)
		rates[true] = max(1, pace-heldCount/max(1, model.MeanLatency.Seconds()))
	}
	return lateRate, maxWait
}

func TestLateBallotsUseTheSpareCapacityAndKeepTheQueueShort(t *testing.T) {
	for _, parameters := range []drainParameters{
		{750, 2600, 2 * time.Second, 600 * time.Millisecond}, {750, 2600, 2 * time.Second, 100 * time.Millisecond}, {750, 1100, 2 * time.Second, 600 * time.Millisecond},
		{0, 2000, 100 * time.Millisecond, 50 * time.Millisecond}, {10, 200, 2 * time.Second, 3 * time.Second}, {250, 1000, 14 * time.Second, 600 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(parameters), func(t *testing.T) {
			lateRate, maxWait := simulateDrain(parameters, 3*time.Minute)
			require.Greater(t, lateRate, 0.6*float64(parameters.votesPerSecond-parameters.loadRate))
			require.Less(t, maxWait, max(time.Second, parameters.baseDelay))
		})
	}
}

func TestLateBallotsKeepTheirShareInAnOverload(t *testing.T) {
	c, now := NewController(), time.Duration(0)
	c.RecordDelay(now, 200*time.Millisecond)
	for ; now < time.Minute; now += time.Millisecond {
		c.RecordAdmission(now)
		c.RecordDelay(now, 4*time.Second)
		c.ComputeLateRate(now, Backlog{WaitingCount: 1}, unlimitedModel)
	}
	require.InDelta(t, minVoteRate+minLateShare*1000, c.ComputeLateRate(now, Backlog{WaitingCount: 1}, unlimitedModel), 1)
}

func TestVotesQueueOnlyWhileTheirDelayExceedsItsBase(t *testing.T) {
	c := NewController()
	c.RecordDelay(time.Second, 700*time.Millisecond)
	require.False(t, c.AreVotesQueuing(time.Second, Backlog{VoteDelay: 800 * time.Millisecond}))
	require.True(t, c.AreVotesQueuing(time.Second, Backlog{LateVoteDelay: time.Second}))
	c.RecordDelay(3*time.Second, 2*time.Second)
	require.True(t, c.AreVotesQueuing(3*time.Second, Backlog{}))
	require.False(t, c.AreVotesQueuing(5*time.Second, Backlog{}), "the node is idle")
}
