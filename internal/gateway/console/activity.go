package console

import (
	"cmp"
	"math"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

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
	maxQueueRowCount   = 500
	// maxEventCount applies to each kind, so that frequent recalibrations do not displace an exclusion.
	maxEventCount = 100
)

// Report is the body of the activity endpoint. Samples are oldest first, other lists newest first.
type Report struct {
	Samples []sample `json:"samples"`
	// Latency covers the last latencyWindowCount samples.
	Latency    *latencyQuantiles  `json:"latency,omitzero"`
	Committees []record.Status    `json:"committees"`
	Decisions  []observedDecision `json:"decisions"`
	Events     []observedEvent    `json:"events"`
	// Queue holds the decisions among the maxQueueRowCount oldest of the QueueLength histories that need a person.
	Queue       []observedDecision `json:"queue"`
	QueueLength uint64             `json:"queue_length"`
	// Nodes, by committee, and NotReadyReason are the gateway's current view. They are not sampled.
	Nodes          [][]client.NodeHealth `json:"nodes"`
	NotReadyReason string                `json:"not_ready_reason,omitzero"`
	// Error is set while the cluster cannot be read; the other members are then out of date.
	Error string `json:"error,omitzero"`
}

// sample covers the DurationMilliseconds before TimeMilliseconds.
type sample struct {
	TimeMilliseconds     int64                 `json:"time_ms"`
	DurationMilliseconds int64                 `json:"duration_ms"`
	Counts               map[claim.Outcome]int `json:"counts"`
	// HeldCounts is the part of Counts that was decided with a hold, and so has not set a total.
	HeldCounts map[claim.Outcome]int `json:"held_counts,omitempty"`
	Latency    *latencyQuantiles     `json:"latency,omitzero"`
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

// TimeMilliseconds is the certified time of a record. It is 0 for a record of format 1.
type observedDecision struct {
	TimeMilliseconds int64                `json:"time_ms,omitzero"`
	Decision         claim.Decision       `json:"decision"`
	Finalization     *record.Finalization `json:"finalization,omitzero"`
	// Resolution is the first one of the history after Decision.
	Resolution *observedResolution `json:"resolution,omitzero"`
}

// observedResolution omits the note, which an erasure must not leave in memory.
type observedResolution struct {
	ClaimID     string                  `json:"claim_id"`
	Action      record.ResolutionAction `json:"action,omitzero"`
	Verdict     claim.Verdict           `json:"verdict"`
	PayoutCents int64                   `json:"payout_cents"`
}

func newObservedDecision(decision claim.Decision) observedDecision {
	return observedDecision{TimeMilliseconds: max(0, decision.Time.UnixMilli()), Decision: decision}
}

type observedEvent struct {
	TimeMilliseconds int64  `json:"time_ms,omitzero"`
	Committee        int    `json:"committee"`
	Kind             string `json:"kind"`
	Summary          string `json:"summary"`
	// ClaimID is set for a record of a history.
	ClaimID string `json:"claim_id,omitzero"`
}

func (d observedDecision) getTime() int64 { return d.TimeMilliseconds }
func (e observedEvent) getTime() int64    { return e.TimeMilliseconds }

// insertByTime inserts element after every element of sorted that is not newer. The feed is ordered
// only within a committee.
func insertByTime[T interface{ getTime() int64 }](sorted []T, element T) []T {
	index := sort.Search(len(sorted), func(index int) bool { return sorted[index].getTime() > element.getTime() })
	return slices.Insert(sorted, index, element)
}

// activity aggregates what a Monitor reads. It has no clock and no lock.
type activity struct {
	// startLogSizes holds, by committee, the number of records that predate the monitor.
	startLogSizes                []uint64
	lastSampleTime               time.Time
	counts, heldCounts           map[claim.Outcome]int // since lastSampleTime
	latencies                    *hdrhistogram.WindowedHistogram
	samples                      []sample
	statuses                     []record.Status
	decisions                    []observedDecision
	events                       []observedEvent
	eventCounts                  map[string]int // by kind, including the dropped events
	queue                        []observedDecision
	queueLength                  uint64
	statusErr, feedErr, queueErr error
}

func newActivity(now time.Time) *activity {
	return &activity{
		lastSampleTime: now, counts: map[claim.Outcome]int{}, eventCounts: map[string]int{},
		latencies: hdrhistogram.NewWindowed(latencyWindowCount, 1, maxLatency.Milliseconds(), 2),
	}
}

func (a *activity) startLog(statuses []record.Status) {
	a.statuses, a.startLogSizes, a.decisions, a.events = statuses, nil, nil, nil
	clear(a.eventCounts)
	for _, status := range statuses {
		a.startLogSizes = append(a.startLogSizes, status.LogSize)
	}
}

// getCommittee returns the committee of a verified certificate.
func getCommittee(certificate *verify.Certificate) int {
	origin, _, _ := strings.Cut(certificate.Checkpoint, "\n")
	committee, _ := strconv.Atoi(path.Base(origin))
	return committee
}

func (a *activity) countDecision(decided *claim.Decision) {
	if a.counts[decided.Outcome]++; decided.Hold == "" {
		return
	}
	if a.heldCounts == nil {
		a.heldCounts = map[claim.Outcome]int{}
	}
	a.heldCounts[decided.Outcome]++
}

func (a *activity) addFinalization(finalized *record.Finalization) {
	for index := range a.decisions {
		if observed := &a.decisions[index]; observed.Decision.ClaimID == finalized.ClaimID && observed.Decision.Sequence == finalized.DecisionSequence {
			observed.Finalization = finalized
		}
	}
}

func (a *activity) addResolution(resolved *record.Resolution) {
	for index := range a.decisions {
		observed := &a.decisions[index]
		if observed.Resolution == nil && observed.Decision.Sequence < resolved.Sequence && claim.GetOriginalID(observed.Decision.ClaimID) == claim.GetOriginalID(resolved.ClaimID) {
			observed.Resolution = &observedResolution{resolved.ClaimID, resolved.Action, resolved.Verdict, resolved.PayoutCents}
		}
	}
}

func (a *activity) addPage(page client.Page) {
	for _, result := range page.Results {
		if result.Certificate.Index >= a.startLogSizes[getCommittee(&result.Certificate)] {
			a.countDecision(&result.Decision)
		}
		a.decisions = insertByTime(a.decisions, newObservedDecision(result.Decision))
		a.decisions = a.decisions[max(len(a.decisions)-maxDecisionCount, 0):]
	}
	for _, event := range page.Events {
		if finalized := event.Record.Finalization; finalized != nil {
			a.addFinalization(finalized)
		} else if resolved := event.Record.Resolution; resolved != nil {
			a.addResolution(resolved)
		}
		observed := observedEvent{
			TimeMilliseconds: max(0, event.Record.GetTime().UnixMilli()), Committee: getCommittee(&event.Certificate),
			Kind: event.Record.Kind, Summary: describeEvent(event.Record),
		}
		observed.ClaimID, _, _ = event.Record.GetHistoryPosition()
		a.events = insertByTime(a.events, observed)
		if a.eventCounts[observed.Kind]++; a.eventCounts[observed.Kind] > maxEventCount {
			oldest := slices.IndexFunc(a.events, func(kept observedEvent) bool { return kept.Kind == observed.Kind })
			a.events = slices.Delete(a.events, oldest, oldest+1)
		}
	}
}

func (a *activity) setQueue(page client.QueuePage) {
	a.queue, a.queueLength = nil, page.Total
	for _, item := range page.Items {
		if decided := item.Record.Decision; decided != nil {
			a.queue = append(a.queue, newObservedDecision(*decided))
		}
	}
}

func (a *activity) addLatency(latency time.Duration) {
	_ = a.latencies.Current.RecordValue(min(latency, maxLatency).Milliseconds()) // The value is in range.
}

func (a *activity) takeSample(now time.Time, statuses []record.Status, statusErr error) {
	taken := sample{
		TimeMilliseconds: now.UnixMilli(), DurationMilliseconds: now.Sub(a.lastSampleTime).Milliseconds(),
		Counts: a.counts, HeldCounts: a.heldCounts, Latency: computeQuantiles(a.latencies.Current),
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
	a.lastSampleTime, a.counts, a.heldCounts = now, map[claim.Outcome]int{}, nil
	a.latencies.Rotate()
	if a.statusErr = statusErr; statusErr == nil {
		a.statuses = statuses
	}
}

// buildReport returns a value that later updates do not modify.
func (a *activity) buildReport() Report {
	built := a.buildHealthReport()
	built.Samples, built.Latency = slices.Clone(a.samples), computeQuantiles(a.latencies.Merge())
	built.Decisions, built.Events, built.Queue = listNewestFirst(a.decisions), listNewestFirst(a.events), listNewestFirst(a.queue)
	return built
}

func (a *activity) buildHealthReport() Report {
	built := Report{Committees: a.statuses, QueueLength: a.queueLength}
	if err := cmp.Or(a.statusErr, a.feedErr, a.queueErr); err != nil {
		built.Error = err.Error()
	}
	return built
}

// setNodes adds the gateway's view of the nodes. A node that does not serve the gateway counts against
// the fault budget at once, also when no quorum is left to report a status.
func (r *Report) setNodes(nodes [][]client.NodeHealth) {
	r.Nodes, r.Committees = nodes, slices.Clone(r.Committees)
	for committee := range r.Committees {
		status := &r.Committees[committee]
		status.Replicas = slices.Clone(status.Replicas)
		for _, node := range nodes[committee] {
			// The status can predate the epoch that has added the replica.
			if node.Index < len(status.Replicas) && !node.Reachable {
				status.Replicas[node.Index].Responsive = false
			}
		}
		status.FaultBudget = record.NewFaultBudget(status.Replicas)
	}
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

func listNewestFirst[T any](oldestFirst []T) []T {
	newest := slices.Clone(oldestFirst)
	slices.Reverse(newest)
	return newest
}
