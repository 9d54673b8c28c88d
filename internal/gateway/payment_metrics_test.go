package gateway

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestPaymentDelayCoversEachCommitThatTakesEffect(t *testing.T) {
	var delays []float64
	timer := newPaymentTimer(promauto.With(nil), time.Unix(100, 0), 2)
	timer.delays = prometheus.ObserverFunc(func(seconds float64) { delays = append(delays, seconds) })
	addCommit := func(claimID string, seconds int64, hold claim.Hold) {
		decided := claim.Decision{ClaimID: claimID, Outcome: claim.VerdictCommit, Verdict: claim.Deny, Time: time.Unix(seconds, 0), Hold: hold}
		if hold != "" {
			decided.Ballots = &claim.Ballots{}
		}
		timer.observePage(client.Page{Results: []verify.Result{{Decision: decided}}})
	}
	addFinalization := func(claimID string, hold claim.Hold) {
		entry := record.Entry{Time: time.Unix(200, 0), Finalization: &record.Finalization{ClaimID: claimID, Verdict: claim.Deny, Hold: hold}}
		timer.observePage(client.Page{Events: []verify.Event{{Record: entry}}})
	}
	addCommit("BEFORE_START", 90, "")
	addCommit("EVICTED", 95, claim.AwaitingBallots)
	addCommit("IMMEDIATE", 105, "")
	addCommit("CONFIRMED", 110, claim.AwaitingBallots)
	addCommit("DISPUTED", 120, claim.AwaitingBallots)
	addFinalization("EVICTED", "")
	addFinalization("CONFIRMED", "")
	addFinalization("DISPUTED", claim.LateDissent)
	require.Equal(t, []float64{0, 105, 90}, delays)
}
