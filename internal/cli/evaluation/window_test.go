package evaluation

import (
	"bytes"
	"slices"
	"testing"
	"time"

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

func TestReplayPolicyListsALateDissentThatAShorterWindowAndTimeoutWouldPay(t *testing.T) {
	line := newWaitingLine("disputed", "aaaaaaaaa|dd..", &record.Finalization{LateVoters: []int{9, 10}, Hold: claim.LateDissent})
	result := &line.Audit.Result
	decided, admissionTime := &result.Decision, result.Decision.Time.Add(-8500*time.Millisecond)
	decided.Timing = &claim.Timing{AdmissionTime: admissionTime, BallotMilliseconds: slices.Concat(slices.Repeat([]int64{300}, 9), slices.Repeat([]int64{-1}, 4))}
	result.Finalization.Record.Time = admissionTime.Add(13 * time.Second)
	line.Record = record.Encode(record.Entry{Decision: decided})
	for members, expectedCount := range map[string]int{
		`"answer_window_ms":2000,"release_timeout_ms":6000`: 1, `"answer_window_ms":2000,"release_timeout_ms":12000`: 0, `"release_timeout_ms":6000`: 0,
	} {
		candidate, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[]`), []byte(`"tiers":[],`+members), 1))
		require.NoError(t, err)
		report, err := ReplayPolicy(candidate, encodeExport(t, line))
		require.NoError(t, err)
		require.Len(t, report.Changes, expectedCount, members)
	}
}
