package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatEachRecordOwesAndQueues(t *testing.T) {
	const unchanged = -1
	for _, test := range []struct {
		members       string
		expectedCents int64
		expectedCause string
	}{
		{`"kind":"decision","outcome":"semantic_commit","verdict":"approve","payout_cents":7`, 7, ""},
		{`"kind":"decision","outcome":"semantic_commit","verdict":"deny","payout_cents":7`, 0, ""},
		{`"kind":"decision","outcome":"verdict_commit","verdict":"deny"`, 0, ""},
		{`"kind":"decision","outcome":"verdict_commit","verdict":"approve"`, unchanged, "verdict_commit"},
		{`"kind":"decision","outcome":"abort","abort_reason":"contested"`, unchanged, "contested"},
		{`"kind":"resolution","verdict":"approve","payout_cents":7`, 7, ""},
		{`"kind":"resolution","verdict":"deny"`, 0, ""},
		{`"kind":"decision","outcome":"semantic_commit","verdict":"approve","payout_cents":7,"simulated":true`, 0, ""},
		{`"kind":"decision","outcome":"abort","abort_reason":"expired","simulated":true`, 0, "expired"},
		{`"kind":"resolution","verdict":"approve","payout_cents":7,"simulated":true`, 0, ""},
		{`"kind":"rules","version":2`, unchanged, ""},
	} {
		entry, err := Decode([]byte("{" + test.members + "}"))
		require.NoError(t, err)
		cents, isSet := entry.GetOwedCents()
		if !isSet {
			cents = unchanged
		}
		require.Equal(t, test.expectedCents, cents, test.members)
		require.Equal(t, test.expectedCause, entry.GetQueueCause(), test.members)
	}
}
