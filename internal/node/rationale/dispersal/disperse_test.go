package dispersal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
	first, dictionary, second := b.addText([]byte("first"), false), b.addText([]byte("dictionary"), true), b.addText([]byte("second"), false)
	require.Len(t, dictionary.texts, 1)
	require.Same(t, first, second)
	require.Equal(t, []*pendingSegment{dictionary}, b.takeSegments(true))
}
