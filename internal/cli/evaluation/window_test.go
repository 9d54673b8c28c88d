package evaluation

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

func TestReplayPolicyListsADisputeThatAShorterWindowWouldPay(t *testing.T) {
	line := newDecisionLine("disputed", 0, "daaaadaaaaaaa")
	decided := &line.Audit.Result.Decision
	decided.RulesVersion, decided.AbortReason = claim.AllBallotsRulesVersion, claim.Contested
	decided.Timing = &claim.Timing{BallotMilliseconds: slices.Repeat([]int64{300}, 13)}
	decided.Timing.BallotMilliseconds[0], decided.Timing.BallotMilliseconds[5] = 7500, 7500
	line.Record = record.Encode(record.Entry{Decision: decided})
	for members, expectedCount := range map[string]int{
		`"answer_window_ms":2000,"release_timeout_ms":2000`: 1, `"answer_window_ms":2000,"release_timeout_ms":6000`: 0, `"release_timeout_ms":2000`: 0,
	} {
		candidate, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[]`), []byte(`"tiers":[],`+members), 1))
		require.NoError(t, err)
		report, err := ReplayPolicy(candidate, encodeExport(t, line))
		require.NoError(t, err)
		require.Len(t, report.Changes, expectedCount, members)
	}
}
