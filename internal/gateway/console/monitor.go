package console

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// sampleInterval is the resolution of the console's charts.
	sampleInterval = 5 * time.Second
	// backfillRecordCount is how far back a starting gateway reads each log: an hour at
	// 40,000 claims an hour.
	backfillRecordCount = 40_000
	feedPageSize        = 2000
	// A busy log is never at its end, and following it closely would read tiny pages. The monitor
	// waits for the next feedInterval after a page of fewer than shortPageSize records.
	shortPageSize = 200
	feedInterval  = 500 * time.Millisecond
)

// Monitor follows a cluster and aggregates its recent activity, so that an open console costs the
// nodes nothing. Its memory is bounded, and it is safe for concurrent use.
type Monitor struct {
	source    *client.Client
	observers []func(client.Page)
	cursor    string // used by readFeed only

	mutex    sync.Mutex
	activity *activity
}

// StartMonitor follows source, and retries after errors, until stop is called. One goroutine passes each page of
// the feed to observers.
func StartMonitor(source *client.Client, observers ...func(client.Page)) (monitor *Monitor, stop func()) {
	monitor = &Monitor{source: source, observers: observers, activity: newActivity(time.Now())}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { delay.Repeat(ctx, sampleInterval, monitor.takeSample) })
	group.Go(func() { delay.Repeat(ctx, sampleInterval, monitor.readQueue) })
	group.Go(func() { delay.Repeat(ctx, feedInterval, monitor.readFeed) })
	return monitor, func() {
		cancel()
		group.Wait()
	}
}

func (m *Monitor) takeSample(ctx context.Context) {
	statuses, err := m.source.GetStatus(ctx)
	m.updateActivity(func(a *activity) { a.takeSample(time.Now(), statuses, err) })
}

func (m *Monitor) readQueue(ctx context.Context) {
	page, err := m.source.ReadQueue(ctx, "", maxQueueRowCount)
	m.updateActivity(func(a *activity) {
		if a.queueErr = err; err == nil {
			a.setQueue(page)
		}
	})
}

func (m *Monitor) readFeed(ctx context.Context) {
	err := m.startFeed(ctx)
	for isBehind := true; isBehind && err == nil; {
		var page client.Page
		if page, err = m.source.ReadFeed(ctx, m.cursor, feedPageSize); err == nil {
			m.cursor, isBehind = page.Cursor, len(page.Results)+len(page.Events) >= shortPageSize
			m.updateActivity(func(a *activity) { a.addPage(page) })
			for _, observePage := range m.observers {
				observePage(page)
			}
		}
	}
	if errors.Is(err, client.ErrInvalidCursor) {
		m.cursor = "" // The admin has accepted a shorter log.
	}
	m.updateActivity(func(a *activity) { a.feedErr = err })
}

// startFeed sets the cursor, unless an earlier call has.
func (m *Monitor) startFeed(ctx context.Context) error {
	if m.cursor != "" {
		return nil
	}
	statuses, err := m.source.GetStatus(ctx)
	if err != nil {
		return err
	}
	m.updateActivity(func(a *activity) { a.startLog(statuses) })
	m.cursor, err = m.source.GetTailCursor(ctx, backfillRecordCount)
	return err
}

// ObserveLatency records the time from one submission to its verified certificate.
func (m *Monitor) ObserveLatency(latency time.Duration) {
	m.updateActivity(func(a *activity) { a.addLatency(latency) })
}

// GetReport returns the recent activity. It holds claim IDs and payouts.
// With isHealthOnly it omits the samples and the records, which can be over 100 times as large as the rest.
func (m *Monitor) GetReport(isHealthOnly bool) (report Report) {
	m.updateActivity(func(a *activity) {
		if isHealthOnly {
			report = a.buildHealthReport()
		} else {
			report = a.buildReport()
		}
	})
	report.setNodes(m.source.ListNodeHealth())
	if err := m.source.CheckReady(); err != nil {
		report.NotReadyReason = err.Error()
	}
	return report
}

func (m *Monitor) updateActivity(modify func(*activity)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	modify(m.activity)
}
