package backpressure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var unlimitedModel = ModelCapacity{AttemptCount: Unlimited, BulkAttemptCount: Unlimited, CallsPerSecond: Unlimited, MeanLatency: 2 * time.Second}

func TestBulkLoadLeavesCapacityForThePeakLoadBeforeAnyVote(t *testing.T) {
	c := NewController()
	for now := time.Duration(0); now < 100*time.Second; now += time.Second {
		for range c.ComputeLimits(now, Backlog{}, unlimitedModel).AvailableBulkCapacity {
			c.RecordAdmission(now)
		}
		require.GreaterOrEqual(t, c.ComputeLimits(now, Backlog{}, unlimitedModel).AvailableCapacity, 250)
		for range 250 {
			c.RecordAdmission(now)
		}
	}
}

func TestQueueOfVotesLimitsTheCapacityAndTheAdmissionQueueUntilItEnds(t *testing.T) {
	c, now := NewController(), time.Duration(0)
	for ; now < time.Minute; now += 10 * time.Millisecond {
		c.RecordVote(now)
	}
	limits := c.ComputeLimits(now, Backlog{VoteCount: 500, VoteDelay: 3 * time.Second}, unlimitedModel)
	require.InDelta(t, 1500, limits.AvailableCapacity, 5)
	require.Equal(t, Unlimited, limits.AdmissionQueueLimit)
	limits = c.ComputeLimits(now, Backlog{WaitingCount: 1000, VoteCount: 2100, VoteDelay: 9 * time.Second}, unlimitedModel)
	require.Zero(t, limits.AvailableCapacity+limits.AvailableBulkCapacity)
	require.InDelta(t, 200, limits.AdmissionQueueLimit, 2)
	require.Equal(t, 9*time.Second, limits.QueueDelay)
	require.InDelta(t, 100, c.ComputeLimits(now, Backlog{VoteCount: 500, VoteDelay: 3 * time.Second}, unlimitedModel).AvailableCapacity, 2, "an overload keeps a short queue")

	limits = c.ComputeLimits(now+recoveryDuration, Backlog{}, unlimitedModel)
	require.Greater(t, limits.AvailableCapacity, 2000)
	require.Equal(t, Unlimited, limits.AdmissionQueueLimit)
	require.Zero(t, c.ComputeLimits(now+time.Minute, Backlog{VoteCount: 1, VoteDelay: time.Minute}, unlimitedModel).QueueDelay, "no vote is executed")
}

func TestBriefQueueOfVotesLeavesCapacityBesideASlowModel(t *testing.T) {
	c, now, slowModel := NewController(), time.Duration(0), unlimitedModel
	slowModel.PendingCount, slowModel.MeanLatency = 25_000, 100*time.Second
	for ; now < time.Minute; now += time.Second / 250 {
		c.RecordVote(now)
	}
	require.Positive(t, c.ComputeLimits(now+1500*time.Millisecond, Backlog{VoteCount: 375, VoteDelay: 1500 * time.Millisecond}, slowModel).AvailableCapacity)
}

func TestAdmissionsExceedTheRecentVoteRateOnceTheQueueOfVotesHasDrained(t *testing.T) {
	const votesPerSecond = 500
	c, now := NewController(), time.Duration(0)
	for ; now < time.Minute; now += time.Second / votesPerSecond {
		c.RecordVote(now)
	}
	queuingCount := c.ComputeLimits(now, Backlog{VoteDelay: queuingDelay}, unlimitedModel).AvailableCapacity
	require.InEpsilon(t, votesPerSecond*(unlimitedModel.MeanLatency+maxVoteDelay).Seconds(), queuingCount, 0.01)
	require.InEpsilon(t, (1+growthFactor)*queuingCount, c.ComputeLimits(now, Backlog{}, unlimitedModel).AvailableCapacity, 0.01)
}
