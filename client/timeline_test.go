package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestTimelineNamesWhatEachStepWaitedFor(t *testing.T) {
	start := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	later := start.Add(time.Hour)
	buildTimeline := func(edit func(*verify.Result)) CertifiedTimeline {
		result := &verify.Result{Decision: claim.Decision{
			ClaimID: "A", Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: new(int64(1)), Time: start.Add(3 * time.Second),
			Timing: &claim.Timing{AdmissionTime: start, BallotMilliseconds: []int64{3000, 1000, claim.NoBallot, claim.NoVoter}, Trigger: claim.ConclusiveTally},
		}}
		edit(result)
		return buildCertifiedTimeline(result, func(int) string { return "p" })
	}
	awaitBallots := func(result *verify.Result) {
		result.Decision.Hold, result.Decision.Ballots = claim.AwaitingBallots, &claim.Ballots{Missing: []int{2}}
	}
	finalize := func(finalized record.Finalization) func(*verify.Result) {
		finalized.Verdict, finalized.PayoutCents = claim.Approve, new(int64(1))
		return func(result *verify.Result) {
			awaitBallots(result)
			result.Finalization = &verify.Event{Record: record.Entry{Finalization: &finalized, Time: later}}
		}
	}

	require.Equal(t, []BallotArrival{{1, "p", start.Add(time.Second)}, {0, "p", start.Add(3 * time.Second)}}, buildTimeline(func(*verify.Result) {}).Ballots)
	for expected, edit := range map[string]func(*verify.Result){
		"waited for replica 0. After that, replica 2 could not change it": func(*verify.Result) {},
		"waited for the preceding claim":                                  func(r *verify.Result) { r.Decision.ClaimID, r.Decision.Time = "A~1", later },
		"waited for replica 2 until the answer window ended":              func(r *verify.Result) { r.Decision.Timing.Trigger, r.Decision.Time = claim.AnswerWindow, later },
		"waited for the end of the answer window and for replica 0":       func(r *verify.Result) { r.Decision.Timing.Trigger = claim.AnswerWindow },
		"waited for replica 2 until the attempt expired":                  func(r *verify.Result) { r.Decision.Timing.Trigger = claim.Expiry },
	} {
		require.Contains(t, buildTimeline(edit).DecisionWait, expected)
	}
	for expected, example := range map[string]struct {
		edit       func(*verify.Result)
		effectTime time.Time
	}{
		"took effect at once":                              {func(*verify.Result) {}, start.Add(3 * time.Second)},
		"The decision lacks those of replica 2":            {awaitBallots, time.Time{}},
		"waited for the late ballots of replica 2":         {finalize(record.Finalization{LateVoters: []int{2}}), later},
		"waited for a waiver. Waived: replica 2 (timeout)": {finalize(record.Finalization{Waived: []claim.Waiver{{Replica: 2, Cause: claim.WaivedByTimeout}}}), later},
		"waited for an earlier claim":                      {finalize(record.Finalization{}), later},
		"waits for a person (cause: late_dissent)":         {finalize(record.Finalization{Hold: claim.LateDissent}), time.Time{}},
	} {
		timeline := buildTimeline(example.edit)
		require.Contains(t, timeline.PaymentWait, expected)
		require.Equal(t, example.effectTime, timeline.EffectTime, expected)
	}
}
