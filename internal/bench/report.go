package bench

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/record"
)

// Report is the result of one run. docs/reference/benchmarking.md defines the main measures. Costs are sums
// over all nodes. A nil pointer is a figure that could not be measured.
type Report struct {
	Scenario        string  `json:"scenario"`
	Seed            uint64  `json:"seed"`
	Via             string  `json:"via"`
	Rate            float64 `json:"rate"`
	DurationSeconds float64 `json:"duration_seconds"`

	// Submitted counts the attempts that were not refused. The commits, Aborts and Undecided sum to it.
	Submitted       int                       `json:"submitted"`
	SemanticCommits int                       `json:"semantic_commits"`
	VerdictCommits  int                       `json:"verdict_commits"`
	Aborts          int                       `json:"aborts"`
	HeldCommits     int                       `json:"held_commits"`
	LateDissents    int                       `json:"late_dissents"`
	Undecided       int                       `json:"undecided"`
	Refused         map[string]int            `json:"refused"`
	AbortReasons    map[claim.AbortReason]int `json:"abort_reasons"`
	// Holds divides HeldCommits by the hold that is in effect at the end. Neither includes WaitingClaims.
	Holds map[claim.Hold]int `json:"holds"`
	// Retries counts the aborts that retry events have examined.
	Retries map[client.RetryStatus]int `json:"retries"`

	// Claims counts the claim IDs, and RefusedClaims those of which every submission was refused.
	Claims          int         `json:"claims"`
	RefusedClaims   int         `json:"refused_claims"`
	RefusedFraction float64     `json:"refused_fraction"`
	PayableFraction float64     `json:"payable_fraction"`
	PaymentLatency  Percentiles `json:"payment_latency_ms"`
	// AwaitedBallots counts the decisions with claim.AwaitingBallots, and WaitingClaims those that were not finalized.
	AwaitedBallots  int     `json:"awaited_ballots"`
	AwaitedFraction float64 `json:"awaited_fraction"`
	WaitingClaims   int     `json:"waiting_claims"`

	DecidedPerSecond float64     `json:"decided_per_second"`
	Latency          Percentiles `json:"latency_ms"`
	Overhead         Percentiles `json:"overhead_ms"`
	AdmissionLatency Percentiles `json:"admission_latency_ms"`
	// The other counts, rates and latencies of attempts omit the bulk ones.
	BulkDecidedPerSecond float64 `json:"bulk_decided_per_second,omitzero"`
	// FaultLatency covers the attempts that were undecided at the onset of the first fault, or arrived later.
	FaultLatency *Percentiles `json:"fault_latency_ms"`
	// Within30SecondsFraction is a result of ComputeShare, like AwaitedFraction.
	Within30SecondsFraction float64 `json:"within_30s_fraction"`
	// MaxDecisionPause is the longest gap between two decisions within the scenario's duration.
	MaxDecisionPause float64    `json:"max_decision_pause_ms"`
	Recoveries       []Recovery `json:"recoveries"`
	Reads            ReadReport `json:"reads"`

	ReferenceMismatches int   `json:"reference_mismatches"`
	OverpaidCents       int64 `json:"overpaid_cents"`
	ContestedClaims     int   `json:"contested_claims"`
	ContestedCommits    int   `json:"contested_commits"`
	Excluded            []int `json:"excluded"`
	EverAbstaining      []int `json:"ever_abstaining"`
	// Recalibrations and StatusChanges are dated by the next decision.
	Recalibrations []Recalibration `json:"recalibrations"`
	StatusChanges  []StatusChange  `json:"standing_changes"`

	// LeaderTimeouts counts the rounds since the first arrival in which the leader timeout expired.
	LeaderTimeouts *float64 `json:"leader_timeouts"`
	CPUPerClaim    *float64 `json:"cpu_ms_per_claim"`
	NodeCores      *float64 `json:"node_cores"`
	// ClientCPUPerClaim covers the load generator, the client, the checker and any proxy.
	ClientCPUPerClaim *float64 `json:"client_cpu_ms_per_claim"`
	// DiskBytesPerClaim is the growth of the data directories.
	DiskBytesPerClaim      *float64 `json:"disk_bytes_per_claim"`
	ConsensusBytesPerClaim *float64 `json:"consensus_bytes_per_claim"`
	RationaleBytesPerClaim *float64 `json:"rationale_bytes_per_claim"`
	// DiskWrittenBytesPerClaim includes logs and compactions. It is 0 except on Linux.
	DiskWrittenBytesPerClaim *float64 `json:"disk_written_bytes_per_claim"`
	ModelCallsPerClaim       *float64 `json:"model_calls_per_claim"`
	ModelSecondsPerClaim     *float64 `json:"model_seconds_per_claim"`
	// MaxRSSBytes and Resources describe the largest node, from one sample a second.
	MaxRSSBytes *float64        `json:"max_rss_bytes"`
	Resources   *ResourceReport `json:"resources"`

	Archive *ArchiveReport `json:"archive,omitzero"`

	// Checked says how much was read back after the run. Violations has at most 20 findings of a kind.
	Checked    Checked             `json:"checked"`
	Violations []history.Violation `json:"violations"`
}

// Percentiles summarizes durations in milliseconds. All are 0 if there was no sample.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Recovery describes one start, resume or heal event.
type Recovery struct {
	Event     string  `json:"event"`
	AtSeconds float64 `json:"at_seconds"`
	// ResumeTime is the time to the next decision, and ReadyTime the time until the started nodes
	// were ready.
	ResumeTime *float64 `json:"resume_ms"`
	ReadyTime  *float64 `json:"ready_ms,omitzero"`
}

// ReadReport describes the reads during the load.
type ReadReport struct {
	Found     int         `json:"found"`
	Pending   int         `json:"pending"`
	NotFound  int         `json:"not_found"`
	Refused   int         `json:"refused"`
	PerSecond float64     `json:"per_second"`
	Latency   Percentiles `json:"latency_ms"`
}

// Recalibration is one recalibration record.
type Recalibration struct {
	Committee int     `json:"committee"`
	Family    string  `json:"family"`
	AtSeconds float64 `json:"at_seconds"`
	Baseline  float64 `json:"baseline"`
	Cause     string  `json:"cause"`
}

// StatusChange is one status or exclusion record.
type StatusChange struct {
	Replica   int             `json:"replica"`
	AtSeconds float64         `json:"at_seconds"`
	Status    record.Standing `json:"standing"`
	Reason    string          `json:"reason"`
}

// ResourceReport holds the samples before the load, at their maximum, and after the drain.
type ResourceReport struct {
	First Resources `json:"first"`
	Max   Resources `json:"max"`
	Last  Resources `json:"last"`
}

func (r *run) buildReport(violations []history.Violation, end time.Duration, usage usage, recoveries []*recovery, final finalState) *Report {
	report := &Report{
		Scenario: r.Scenario.Name, Seed: r.Scenario.Seed, Via: r.Via, Rate: r.Scenario.Load.Rate, DurationSeconds: r.Scenario.Duration.Seconds(),
		Refused: map[string]int{}, AbortReasons: map[claim.AbortReason]int{}, Holds: map[claim.Hold]int{}, Retries: r.retryCounts,
		Checked: final.checked, Violations: violations,
	}
	report.addRefusals(r.recorder.GetSubmissions())
	attempts := slices.SortedFunc(maps.Values(r.recorder.GetAttempts()), func(a, b *history.Attempt) int { return cmp.Compare(a.DecidedAt, b.DecidedAt) })
	decided := attempts[:countDecidedBefore(attempts, history.Never)]
	report.addUsage(usage, len(decided))
	r.compareWithModels(report, decided)
	r.addReplicaStatuses(report, decided, final.statuses)
	report.BulkDecidedPerSecond = computeDecisionRate(selectByPriority(decided, true), r.Scenario.Duration)
	attempts, decided = selectByPriority(attempts, false), selectByPriority(decided, false)
	report.Submitted, report.Undecided = len(attempts), len(attempts)-len(decided)
	report.addOutcomes(decided)
	report.addPayments(decided, r.recorder.ListLateDissents())
	report.addFaultLatency(attempts, findFaultOnset(r.Scenario), end)
	report.addTimes(decided, r.Scenario.Duration, recoveries)
	report.addReads(r.recorder.GetReads()[:final.loadReadCount], r.Scenario.Duration)
	return report
}

func selectByPriority(attempts []*history.Attempt, isBulk bool) []*history.Attempt {
	return slices.DeleteFunc(slices.Clone(attempts), func(attempt *history.Attempt) bool { return attempt.IsBulk != isBulk })
}

// computeDecisionRate returns the decisions per second after the first fifth of duration.
func computeDecisionRate(decided []*history.Attempt, duration time.Duration) float64 {
	warmUp := duration / 5
	return roundFigure(float64(countDecidedBefore(decided, duration)-countDecidedBefore(decided, warmUp)) / (duration - warmUp).Seconds())
}

// countDecidedBefore searches attempts, which are sorted by DecidedAt.
func countDecidedBefore(attempts []*history.Attempt, offset time.Duration) int {
	count, _ := slices.BinarySearchFunc(attempts, offset, func(attempt *history.Attempt, offset time.Duration) int {
		return cmp.Compare(attempt.DecidedAt, offset)
	})
	return count
}

func (report *Report) addOutcomes(decided []*history.Attempt) {
	for _, attempt := range decided {
		switch attempt.Decision.Outcome {
		case claim.SemanticCommit:
			report.SemanticCommits++
		case claim.VerdictCommit:
			report.VerdictCommits++
		default:
			report.Aborts++
			report.AbortReasons[attempt.Decision.AbortReason]++
		}
	}
}

func (report *Report) addTimes(decided []*history.Attempt, duration time.Duration, recoveries []*recovery) {
	var (
		latencies, admissionLatencies []time.Duration
		timelyCount                   int
		maxPause                      time.Duration
	)
	for index, attempt := range decided {
		latency := attempt.DecidedAt - attempt.ScheduledAt
		latencies = append(latencies, latency)
		if latency <= history.DecisionDeadline {
			timelyCount++
		}
		if attempt.AdmittedAt != history.Never {
			admissionLatencies = append(admissionLatencies, attempt.AdmittedAt-attempt.ScheduledAt)
		}
		// After the load, a gap shows only that few claims remain.
		pauseEnd := duration
		if index+1 < len(decided) {
			pauseEnd = min(pauseEnd, decided[index+1].DecidedAt)
		}
		maxPause = max(maxPause, pauseEnd-attempt.DecidedAt)
	}
	report.Latency, report.AdmissionLatency = computePercentiles(latencies), computePercentiles(admissionLatencies)
	report.MaxDecisionPause = toMilliseconds(maxPause)
	report.DecidedPerSecond = computeDecisionRate(decided, duration)
	report.Within30SecondsFraction = report.ComputeShare(timelyCount)
	for _, event := range recoveries {
		entry := Recovery{Event: event.description, AtSeconds: roundFigure(event.at.Seconds())}
		if next := countDecidedBefore(decided, event.at); next < len(decided) {
			entry.ResumeTime = new(toMilliseconds(decided[next].DecidedAt - event.at))
		}
		if event.readyAt != history.Never {
			entry.ReadyTime = new(toMilliseconds(event.readyAt - event.at))
		}
		report.Recoveries = append(report.Recoveries, entry)
	}
}

// addFaultLatency gives an undecided attempt the time until end.
func (report *Report) addFaultLatency(attempts []*history.Attempt, onset, end time.Duration) {
	if onset > end {
		return
	}
	var latencies []time.Duration
	for _, attempt := range attempts[countDecidedBefore(attempts, onset):] {
		latencies = append(latencies, min(attempt.DecidedAt, end)-attempt.ScheduledAt)
	}
	report.FaultLatency = new(computePercentiles(latencies))
}

func (report *Report) addReads(reads []*history.Read, duration time.Duration) {
	counts := map[history.ReadStatus]int{}
	var latencies []time.Duration
	for _, read := range reads {
		if counts[read.Status]++; read.Status != history.ReadRefused {
			latencies = append(latencies, read.ReturnedAt-read.ScheduledAt)
		}
	}
	report.Reads = ReadReport{
		Found: counts[history.ReadFound], Pending: counts[history.ReadPending], NotFound: counts[history.ReadNotFound], Refused: counts[history.ReadRefused],
		PerSecond: roundFigure(float64(len(latencies)) / duration.Seconds()), Latency: computePercentiles(latencies),
	}
}

func (report *Report) addUsage(usage usage, decidedCount int) {
	divideByClaims := func(total float64) *float64 {
		if decidedCount == 0 {
			return nil
		}
		return new(roundFigure(total / float64(decidedCount)))
	}
	report.ClientCPUPerClaim = divideByClaims(1000 * usage.clientCPUSeconds)
	if usage.diskBytes > 0 {
		report.DiskBytesPerClaim = divideByClaims(float64(usage.diskBytes))
	}
	if !usage.hasMetrics {
		return
	}
	report.LeaderTimeouts = &usage.increase.leaderTimeouts
	report.CPUPerClaim = divideByClaims(1000 * usage.increase.cpuSeconds)
	report.NodeCores = new(roundFigure(usage.increase.cpuSeconds / usage.elapsed.Seconds()))
	report.ConsensusBytesPerClaim = divideByClaims(usage.increase.consensusBytes)
	report.RationaleBytesPerClaim = divideByClaims(usage.increase.rationaleBytes)
	report.DiskWrittenBytesPerClaim = divideByClaims(usage.increase.writtenBytes)
	report.ModelCallsPerClaim = divideByClaims(usage.increase.modelCalls)
	report.ModelSecondsPerClaim = divideByClaims(usage.increase.modelSeconds)
	report.MaxRSSBytes = new(float64(usage.peak.RSSBytes))
	report.Resources = &ResourceReport{First: usage.first, Max: usage.peak, Last: usage.last}
}

// addReplicaStatuses dates each record by the earliest arrival of a decision that follows it in the log,
// or by the last decision if none does.
func (r *run) addReplicaStatuses(report *Report, decided []*history.Attempt, statuses []record.Status) {
	events := slices.SortedFunc(slices.Values(r.recorder.GetEvents()), func(a, b history.Event) int {
		return cmp.Or(cmp.Compare(a.Position.Committee, b.Position.Committee), cmp.Compare(a.Position.Index, b.Position.Index))
	})
	for _, event := range slices.CompactFunc(events, func(a, b history.Event) bool { return a.Position == b.Position }) {
		if event.Recalibration == nil && event.Standing == nil && event.Exclusion == nil {
			continue
		}
		var atSeconds float64
		for _, attempt := range decided {
			atSeconds = attempt.DecidedAt.Seconds()
			if position := attempt.Decision.Position; position.Committee == event.Position.Committee && position.Index > event.Position.Index {
				break
			}
		}
		atSeconds, committee := roundFigure(atSeconds), event.Position.Committee
		switch {
		case event.Recalibration != nil:
			change := event.Recalibration
			report.Recalibrations = append(report.Recalibrations, Recalibration{committee, change.Family, atSeconds, change.Baseline, change.Cause})
		case event.Standing != nil:
			change := event.Standing
			report.StatusChanges = append(report.StatusChanges, StatusChange{r.toNode(committee, change.Replica), atSeconds, change.Standing, change.Reason})
		case event.Exclusion != nil:
			change := event.Exclusion
			report.StatusChanges = append(report.StatusChanges, StatusChange{r.toNode(committee, change.Replica), atSeconds, record.Excluded, change.Evidence.Kind})
		}
	}
	nodesByStatus := map[record.Standing][]int{}
	for _, change := range report.StatusChanges {
		nodesByStatus[change.Status] = append(nodesByStatus[change.Status], change.Replica)
	}
	for _, status := range statuses {
		for _, replica := range status.Replicas {
			nodesByStatus[replica.Standing] = append(nodesByStatus[replica.Standing], r.toNode(status.Committee, replica.Index))
		}
	}
	report.Excluded = slices.Compact(slices.Sorted(slices.Values(nodesByStatus[record.Excluded])))
	report.EverAbstaining = slices.Compact(slices.Sorted(slices.Values(nodesByStatus[record.Abstaining])))
}

// computePercentiles sorts samples and applies the nearest-rank method.
func computePercentiles(samples []time.Duration) Percentiles {
	if len(samples) == 0 {
		return Percentiles{}
	}
	slices.Sort(samples)
	selectRank := func(perMille int) float64 { return toMilliseconds(samples[(len(samples)*perMille+999)/1000-1]) }
	return Percentiles{P50: selectRank(500), P99: selectRank(990), P999: selectRank(999), Max: selectRank(1000)}
}

func toMilliseconds(duration time.Duration) float64 { return roundFigure(1000 * duration.Seconds()) }

// roundFigure keeps three decimal places.
func roundFigure(value float64) float64 { return math.Round(1000*value) / 1000 }
