package rationale

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStragglerTimeoutGrowsOnlyWhileQuorumsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var selector codeSelector
		require.Equal(t, timelyQuorumTime, selector.recordQuorum(timelyQuorumTime))
		require.Equal(t, minStragglerTimeout, selector.recordQuorum(time.Millisecond))

		require.Equal(t, 800*time.Millisecond, selector.recordQuorum(timelyQuorumTime+100*time.Millisecond))
		require.Equal(t, 800*time.Millisecond, selector.recordQuorum(time.Millisecond))

		selector.recordQuorum(time.Hour)
		require.Equal(t, maxOverloadTimeout, selector.recordQuorum(time.Millisecond))
		time.Sleep(overloadMemory / 2)
		require.Equal(t, maxOverloadTimeout/2, selector.recordQuorum(time.Millisecond))
		time.Sleep(overloadMemory / 2)
		require.Equal(t, minStragglerTimeout, selector.recordQuorum(time.Millisecond))
	})
}

func TestSelectorFollowsTheNewestOutcome(t *testing.T) {
	var selector codeSelector
	require.False(t, selector.selectHighRate())
	for _, step := range []struct {
		sealSecond         int64
		isTimely, expected bool
	}{{1, true, true}, {3, false, false}, {2, true, false}, {5, true, true}, {4, false, true}} {
		selector.recordOutcome(&dispersal{isHighRate: true, sealTime: time.Unix(step.sealSecond, 0)}, step.isTimely)
		require.Equal(t, step.expected, selector.selectHighRate(), "after the segment of second %d", step.sealSecond)
	}
}

// The faulty holders acknowledge every segment in the base code, and none in the high-rate code.
func TestFaultyHoldersCauseABoundedShareOfRepeats(t *testing.T) {
	const segmentCount = 10_000
	var selector codeSelector
	repeatCount := 0
	for range segmentCount {
		segment := &dispersal{isHighRate: selector.selectHighRate()}
		selector.recordOutcome(segment, !segment.isHighRate)
		if segment.isHighRate {
			repeatCount++
		}
	}
	require.InDelta(t, (segmentCount+maxRepeatDebt)/repeatCost, repeatCount, 1)
}
