package gateway

import (
	"cmp"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
)

// trackedCommitCount bounds the open commits whose time a gateway remembers, to about 20 MB.
const trackedCommitCount = 100_000

// paymentDelayBuckets spans a commit without a hold to the default release timeout.
var paymentDelayBuckets = []float64{0, 1, 2, 5, 10, 30, 60, 120, 300, 900, 1800, 3600, 7200, 15000}

// paymentTimer measures the certified time from each commit to the record with which it takes effect.
// Only one goroutine may use it.
type paymentTimer struct {
	delays prometheus.Observer
	// Records before startTime are not counted, because an earlier process has counted them.
	startTime     time.Time
	decisionTimes *simplelru.LRU[string, time.Time]
	// No open commit that decisionTimes lacks is later than untrackedTime, which thus gives a lower bound of its delay.
	untrackedTime time.Time
}

func newPaymentTimer(factory promauto.Factory, startTime time.Time, maxCount int) *paymentTimer {
	timer := &paymentTimer{startTime: startTime, delays: factory.NewHistogram(prometheus.HistogramOpts{
		Name: "quorate_payment_delay_seconds", Buckets: paymentDelayBuckets,
		Help: "Time from a commit until it takes effect without a person; 0 unless it awaited ballots or a waiver. Each gateway counts the whole cluster.",
	})}
	// NewLRU fails only on a size below 1.
	timer.decisionTimes, _ = simplelru.NewLRU(maxCount, func(_ string, decisionTime time.Time) { timer.untrackedTime = decisionTime })
	return timer
}

// observePage takes consecutive pages of the feed.
func (t *paymentTimer) observePage(page client.Page) {
	for index := range page.Results {
		decided := &page.Results[index].Decision
		if t.untrackedTime = cmp.Or(t.untrackedTime, decided.Time); decided.IsOpen() {
			t.decisionTimes.Add(decided.ClaimID, decided.Time)
		}
		t.observeRecord(record.Entry{Decision: decided}, decided.Time)
	}
	for _, event := range page.Events {
		if finalized := event.Record.Finalization; finalized != nil {
			decisionTime, _ := t.decisionTimes.Peek(finalized.ClaimID)
			t.observeRecord(event.Record, cmp.Or(decisionTime, t.untrackedTime, t.startTime))
		}
	}
}

func (t *paymentTimer) observeRecord(entry record.Entry, decisionTime time.Time) {
	if _, takesEffect := entry.GetAwardedCents(); takesEffect && !entry.GetTime().Before(t.startTime) {
		t.delays.Observe(max(0, entry.GetTime().Sub(decisionTime).Seconds()))
	}
}
