package dispersal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/timing"
)

func TestSegmentSizeFollowsTheRateOfDispersal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher := newBatcher()
		for _, step := range []struct{ bytesPerSecond, expected int }{{50 << 20, targetSegmentBytes}, {5_000_000, 500_000}, {200_000, minFullSegmentBytes}} {
			for range 1000 {
				batcher.recordSavedText(step.bytesPerSecond / 100)
				time.Sleep(10 * time.Millisecond)
			}
			require.InEpsilon(t, step.expected, batcher.computeByteLimit(), 0.02)
		}
	})
}

// Retention keeps the segment of a dictionary for DictionaryLifetime longer than a reply may stay.
func TestDictionarySharesNoSegmentWithAReply(t *testing.T) {
	b := newBatcher()
	now := time.Now()
	sealTime := now.Add(time.Second)
	first, dictionary, second := b.addText([]byte("first"), [32]byte{}, nil, false, sealTime), b.addText([]byte("dictionary"), [32]byte{}, nil, true, sealTime), b.addText([]byte("second"), [32]byte{}, nil, false, sealTime)
	require.Len(t, dictionary.texts, 1)
	require.Same(t, first, second)
	taken, nextSealTime := b.takeDueSegments(now)
	require.Equal(t, []*pendingSegment{dictionary}, taken)
	require.Equal(t, sealTime, nextSealTime)
}

func TestFullSegmentsWaitForTheirSealTimeOnlyUpToALimit(t *testing.T) {
	b, now := newBatcher(), time.Now()
	for count := 1; count <= maxWaitingBytes/minFullSegmentBytes; count++ {
		taken, _ := b.takeDueSegments(now)
		require.Empty(t, taken)
		b.addText(make([]byte, minFullSegmentBytes), [32]byte{}, nil, false, now.Add(time.Second))
	}
	taken, _ := b.takeDueSegments(now)
	require.Len(t, taken, maxWaitingBytes/minFullSegmentBytes)
}

func TestSealPrecedesTheReleaseByTheRecentDispersalTime(t *testing.T) {
	var s schedule
	release := time.Unix(1000, 0)
	now := release.Add(-timing.ReleaseInterval)
	for range minPacedReplyCount - 1 {
		require.Equal(t, now, s.addReply(now), "a rare reply waits for nothing")
	}
	for _, step := range []struct{ duration, expectedLead time.Duration }{
		{15 * time.Millisecond, leadStep}, {45 * time.Millisecond, 3 * leadStep}, {0, 3 * leadStep}, {time.Minute, timing.MaxReleaseLead},
	} {
		s.recordDispersal(now, step.duration)
		require.Equal(t, release.Add(-step.expectedLead), s.addReply(now), "%+v", step)
	}
	now = now.Add(time.Minute)
	require.Equal(t, now, s.addReply(now), "the load has ended")
}

func TestHighReplyRateHalvesTheWaitForASeal(t *testing.T) {
	for repliesPerSecond, expectedWait := range map[int]time.Duration{100: timing.ReleaseInterval, 250: timing.ReleaseInterval / 2} {
		var s schedule
		var longestWait time.Duration
		for index := range 10 * repliesPerSecond {
			now := time.Unix(1000, 0).Add(time.Duration(index) * time.Second / time.Duration(repliesPerSecond))
			if wait := s.addReply(now).Sub(now); index >= 5*repliesPerSecond {
				longestWait = max(longestWait, wait)
			}
		}
		require.InDelta(t, expectedWait, longestWait, float64(10*time.Millisecond), "repliesPerSecond %d", repliesPerSecond)
	}
}
