package console

import (
	"cmp"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	maxSampleCount     = int(15 * time.Minute / sampleInterval)
	latencyWindowCount = int(time.Minute / sampleInterval)
	maxLatency         = time.Hour
	maxDecisionCount   = 20
	maxEventCount      = 100
	maxQueueLength     = 10_000
	maxQueueRowCount   = 500
)

// Report is the body of the activity endpoint. Samples are oldest first, other lists newest first.
type Report struct {
	Samples []sample `json:"samples"`
	// Latency covers the last latencyWindowCount samples.
	Latency    *latencyQuantiles  `json:"latency,omitzero"`
	Committees []record.Status    `json:"committees"`
	Decisions  []observedDecision `json:"decisions"`
	Events     []observedEvent    `json:"events"`
	// Queue holds the newest of the QueueLength histories that need an adjuster.
	Queue       []observedDecision `json:"queue"`
	QueueLength int                `json:"queue_length"`
	// Error is set while the cluster cannot be read; the other members are then out of date.
	Error string `json:"error,omitzero"`
}

// sample covers the DurationMilliseconds before TimeMilliseconds.
type sample struct {
	TimeMilliseconds     int64                 `json:"time_ms"`
	DurationMilliseconds int64                 `json:"duration_ms"`
	Counts               map[claim.Outcome]int `json:"counts"`
	Latency              *latencyQuantiles     `json:"latency,omitzero"`
	// Committees is empty if the status could not be read.
	Committees []calibrationSample `json:"committees"`
}

type calibrationSample struct {
	Baselines   []float64 `json:"baselines"`   // by family
	Divergences []float64 `json:"divergences"` // by replica
}

type latencyQuantiles struct {
	P50Milliseconds int64 `json:"p50_ms"`
	P99Milliseconds int64 `json:"p99_ms"`
}

// Records carry no time, so TimeMilliseconds is when the monitor read one. It is 0 for a record
// that predates the monitor.
type observedDecision struct {
	TimeMilliseconds int64          `json:"time_ms,omitzero"`
	Decision         claim.Decision `json:"decision"`
}

type observedEvent struct {
	TimeMilliseconds int64  `json:"time_ms,omitzero"`
	Committee        int    `json:"committee"`
	Kind             string `json:"kind"`
	Summary          string `json:"summary"`
}

// activity aggregates what a Monitor reads. It has no clock and no lock.
type activity struct {
	// startLogSizes holds, by committee, the number of records that predate the monitor.
	startLogSizes  []uint64
	lastSampleTime time.Time
	counts         map[claim.Outcome]int // since lastSampleTime
	latencies      *hdrhistogram.WindowedHistogram
	samples        []sample
	statuses       []record.Status
	decisions      []observedDecision
	events         []observedEvent
	// queue maps an original claim ID to its history's latest decision, unless that is payable.
	queue              *simplelru.LRU[string, observedDecision]
	statusErr, feedErr error
}

func newActivity(now time.Time) *activity {
	queue, err := simplelru.NewLRU[string, observedDecision](maxQueueLength, nil)
	if err != nil {
		panic(err) // maxQueueLength is positive.
	}
	return &activity{
		lastSampleTime: now, counts: map[claim.Outcome]int{}, queue: queue,
		latencies: hdrhistogram.NewWindowed(latencyWindowCount, 1, maxLatency.Milliseconds(), 2),
	}
}

func (a *activity) startLog(statuses []record.Status) {
	a.statuses, a.startLogSizes = statuses, nil
	for _, status := range statuses {
		a.startLogSizes = append(a.startLogSizes, status.LogSize)
	}
}

// locateRecord returns the committee of a verified certificate, and the time to show for it.
func (a *activity) locateRecord(now time.Time, certificate *verify.Certificate) (committee int, timeMilliseconds int64) {
	origin, _, _ := strings.Cut(certificate.Checkpoint, "\n")
	committee, _ = strconv.Atoi(path.Base(origin))
	if certificate.Index < a.startLogSizes[committee] {
		return committee, 0
	}
	return committee, now.UnixMilli()
}

func (a *activity) addPage(now time.Time, page client.Page) {
	for _, result := range page.Results {
		observed := observedDecision{Decision: result.Decision}
		if _, observed.TimeMilliseconds = a.locateRecord(now, &result.Certificate); observed.TimeMilliseconds != 0 {
			a.counts[result.Decision.Outcome]++
		}
		a.decisions = appendBounded(a.decisions, observed, maxDecisionCount)
		if originalID := claim.GetOriginalID(result.Decision.ClaimID); result.Decision.Outcome == claim.SemanticCommit {
			a.queue.Remove(originalID)
		} else {
			a.queue.Add(originalID, observed)
		}
	}
	for _, event := range page.Events {
		observed := observedEvent{Kind: event.Record.Kind, Summary: verify.DescribeEntry(event.Record)}
		observed.Committee, observed.TimeMilliseconds = a.locateRecord(now, &event.Certificate)
		a.events = appendBounded(a.events, observed, maxEventCount)
	}
}

func (a *activity) addLatency(latency time.Duration) {
	_ = a.latencies.Current.RecordValue(min(latency, maxLatency).Milliseconds()) // The value is in range.
}

func (a *activity) takeSample(now time.Time, statuses []record.Status, statusErr error) {
	taken := sample{
		TimeMilliseconds: now.UnixMilli(), DurationMilliseconds: now.Sub(a.lastSampleTime).Milliseconds(),
		Counts: a.counts, Latency: computeQuantiles(a.latencies.Current),
	}
	roundFraction := func(fraction float64) float64 { return math.Round(fraction*1e4) / 1e4 }
	for _, status := range statuses {
		var calibration calibrationSample
		for _, family := range status.Families {
			calibration.Baselines = append(calibration.Baselines, roundFraction(family.Baseline))
		}
		for _, replica := range status.Replicas {
			calibration.Divergences = append(calibration.Divergences, roundFraction(replica.Divergence))
		}
		taken.Committees = append(taken.Committees, calibration)
	}
	a.samples = appendBounded(a.samples, taken, maxSampleCount)
	a.lastSampleTime, a.counts = now, map[claim.Outcome]int{}
	a.latencies.Rotate()
	if a.statusErr = statusErr; statusErr == nil {
		a.statuses = statuses
	}
}

// buildReport returns a value that later updates do not modify.
func (a *activity) buildReport() Report {
	built := Report{
		Samples: slices.Clone(a.samples), Latency: computeQuantiles(a.latencies.Merge()), Committees: a.statuses,
		Decisions: listNewestFirst(a.decisions, maxDecisionCount), Events: listNewestFirst(a.events, maxEventCount),
		Queue: listNewestFirst(a.queue.Values(), maxQueueRowCount), QueueLength: a.queue.Len(),
	}
	if err := cmp.Or(a.statusErr, a.feedErr); err != nil {
		built.Error = err.Error()
	}
	return built
}

func computeQuantiles(histogram *hdrhistogram.Histogram) *latencyQuantiles {
	if histogram.TotalCount() == 0 {
		return nil
	}
	return &latencyQuantiles{P50Milliseconds: histogram.ValueAtQuantile(50), P99Milliseconds: histogram.ValueAtQuantile(99)}
}

func appendBounded[T any](elements []T, element T, maxCount int) []T {
	return append(elements[max(len(elements)+1-maxCount, 0):], element)
}

func listNewestFirst[T any](oldestFirst []T, maxCount int) []T {
	newest := slices.Clone(oldestFirst[max(len(oldestFirst)-maxCount, 0):])
	slices.Reverse(newest)
	return newest
}
