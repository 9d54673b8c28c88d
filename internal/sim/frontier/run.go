// Package frontier measures the trade-off between the claims that are settled without a person and the wrong totals among them.
// It feeds simulated answers, in their order of arrival, through the production ledger with no network,
// and decides the same claims with alternative rules for comparison.
package frontier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/record"
)

// Case is one set of conditions. Of the scenario's events, set_family, set_rate, burst, kill and
// start apply. Every submission is a new claim.
type Case struct {
	Scenario *scenario.Scenario
	// Poison, if set, replaces liar.DefaultPoison.
	Poison *liar.Poison
	// Tiers are added to the default policy. The comparison rules ignore them.
	Tiers []checker.Tier
	// AddsWaivers makes an admin waive, every adminInterval, the ballots of the silent replicas and the dissent of the marked liars.
	AddsWaivers bool
}

// batchInterval is the simulated time between batches of arrivals. Each batch costs a signature.
const batchInterval = time.Second

// statusInterval is the simulated time between two samples of the ledger's status.
const statusInterval = 10 * time.Second

// adminInterval is the simulated time between two reviews of the status by the admin.
const adminInterval = time.Minute

// run is the state of one measurement.
type run struct {
	Case
	sampler     *simmodel.Sampler
	driver      *ledgerDriver
	rule        *decision.Rule
	comparisons []comparisonRule
	box         ballotBox
	// honest holds the replicas that no adversary names.
	honest replicaset.Set

	// unfinished holds, by claim ID, the attempts that are undecided or whose commit is open.
	unfinished map[string]*attempt
	// pendingCount counts those of them that are undecided or waiting.
	pendingCount      int
	paymentLatencies  *hdrhistogram.Histogram
	abstainingCounts  []int
	statusSampleCount int
	latencies         *hdrhistogram.Histogram
	report            Report
}

// Run decides claimCount claims under the conditions of one case, and continues until no commit waits.
func Run(ctx context.Context, measured Case, claimCount int) (_ *Report, err error) {
	sink, err := openRecordSink()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, sink.removeDatabase()) }()
	r, err := newRun(measured, sink)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(r.Scenario.Seed, 0))
	rate, events := r.Scenario.Load.Rate, r.Scenario.Events
	// credit counts down to the next Poisson arrival, in expected arrivals.
	credit := random.ExpFloat64()
	for r.report.ClaimCount < claimCount || r.pendingCount+r.driver.ledger.GetOpenCount() > 0 {
		arrivalCount := 0
		for ; len(events) > 0 && events[0].At <= r.driver.getElapsed(); events = events[1:] {
			if events[0].SetRate != nil {
				rate = *events[0].SetRate
			}
			arrivalCount += events[0].Burst
			r.driver.stopped = r.driver.stopped&^newReplicaSet(events[0].Start) | newReplicaSet(events[0].Kill)
		}
		if rate == 0 && len(events) == 0 {
			claimCount = min(claimCount, r.report.ClaimCount+arrivalCount)
		}
		if r.driver.getElapsed()%batchInterval == 0 {
			for credit -= rate * batchInterval.Seconds(); credit < 0; credit += random.ExpFloat64() {
				arrivalCount++
			}
		}
		for range min(arrivalCount, claimCount-r.report.ClaimCount) {
			r.submitClaim()
		}
		if err := r.executeCommit(ctx); err != nil {
			return nil, fmt.Errorf("case %s: %w", r.report.Case, err)
		}
	}
	for _, queued := range r.unfinished {
		r.countOutcome(&r.report.Rules[0], queued, queued.result, queued.hold)
	}
	r.report.PaymentP99Seconds = float64(r.paymentLatencies.ValueAtQuantile(99)) / 1000
	r.report.HonestAbstainingShare = float64(slices.Max(r.abstainingCounts)) / float64(max(claimCount, 1))
	r.report.LatencyMedianSeconds = float64(r.latencies.ValueAtQuantile(50)) / 1000
	r.report.LatencyP99Seconds = float64(r.latencies.ValueAtQuantile(99)) / 1000
	return &r.report, nil
}

func newRun(measured Case, sink *recordSink) (*run, error) {
	s := measured.Scenario
	policy, err := buildPolicy(measured.Tiers)
	if err != nil {
		return nil, err
	}
	familyIndexes := liar.ListFamilyIndexes(s)
	rule, err := decision.NewRule(familyIndexes)
	if err != nil {
		return nil, err
	}
	driver, err := newLedgerDriver(s, policy, sink)
	if err != nil {
		return nil, err
	}
	everyone := ^replicaset.Set(0) >> (64 - len(familyIndexes))
	r := &run{
		Case: measured, sampler: simmodel.NewSampler(s), driver: driver, rule: rule, honest: everyone,
		comparisons: listComparisonRules(len(familyIndexes), rule.GetThreshold()),
		box:         ballotBox{families: decision.GroupFamilies(familyIndexes), policy: policy, active: everyone},
		unfinished:  map[string]*attempt{}, abstainingCounts: make([]int, len(familyIndexes)),
		latencies: hdrhistogram.New(1, time.Hour.Milliseconds(), 3), paymentLatencies: hdrhistogram.New(1, 2*policy.GetReleaseTimeout().Milliseconds(), 3),
		report: Report{Case: s.Name, Seed: s.Seed, Rules: []RuleReport{{Rule: ProductionRule}}},
	}
	for _, comparison := range r.comparisons {
		r.report.Rules = append(r.report.Rules, RuleReport{Rule: comparison.name})
	}
	for _, adversary := range s.Adversaries {
		if adversary.Behavior != liar.Mute && liar.FindStrategy(adversary.Behavior) == nil {
			return nil, fmt.Errorf("behavior %q needs a network; use quorate bench", adversary.Behavior)
		}
		r.honest &^= newReplicaSet(adversary.Replicas)
	}
	return r, nil
}

func buildPolicy(tiers []checker.Tier) (*checker.Policy, error) {
	encoded, err := json.Marshal(map[string]any{"tiers": tiers})
	if err != nil {
		return nil, err
	}
	document := bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[]`), bytes.Trim(encoded, "{}"), 1)
	return checker.ParsePolicy(document)
}

func newReplicaSet(replicas []int) replicaset.Set {
	var set replicaset.Set
	for _, replica := range replicas {
		set = set.With(replica)
	}
	return set
}

func (r *run) executeCommit(ctx context.Context) error {
	elapsed := r.driver.getElapsed()
	entries, err := r.driver.executeCommit()
	if err != nil {
		return err
	}
	for _, entry := range entries {
		switch entry.Kind {
		case record.KindDecision, record.KindFinalization:
			if err := r.recordOutcome(entry, elapsed); err != nil {
				return err
			}
			continue
		case record.KindExclusion:
			r.report.Excluded = append(r.report.Excluded, entry.Exclusion.Replica)
			continue
		case record.KindAdmin:
			if entry.Admin.Applied {
				r.report.Waived = append(r.report.Waived, entry.Admin.Command.Replica)
			}
			continue
		case record.KindLateBallots:
			continue
		case record.KindRecalibration:
			r.report.RecalibrationCount++
		case record.KindStanding:
			r.box.active.Remove(entry.Standing.Replica)
			if entry.Standing.Standing == decision.Active {
				r.box.active = r.box.active.With(entry.Standing.Replica)
			}
		}
		if len(r.report.Events) < maxEventCount {
			r.report.Events = append(r.report.Events, Event{elapsed.Seconds(), entry.Recalibration, entry.Standing})
		}
	}
	if elapsed%statusInterval == 0 {
		r.sampleCorrelatedPairs()
	}
	if r.AddsWaivers && elapsed > 0 && elapsed%adminInterval == 0 {
		err = r.addWaivers(elapsed)
	}
	return errors.Join(err, ctx.Err())
}

func (r *run) addWaivers(elapsed time.Duration) (err error) {
	silent := r.driver.stopped | liar.FindLiars(r.Scenario, liar.Mute, 0, elapsed)
	for _, replica := range r.driver.ledger.GetStatus().Replicas {
		switch {
		case replica.Waiver != "" || err != nil:
		case silent.Contains(replica.Index):
			err = r.driver.addAdminCommand(record.AdminCommand{Action: record.ActionAddWaiver, Replica: replica.Index})
		case replica.IsMarked() && !r.honest.Contains(replica.Index):
			err = r.driver.addAdminCommand(record.AdminCommand{Action: record.ActionAddDissentWaiver, Replica: replica.Index})
		}
	}
	return err
}

func (r *run) sampleCorrelatedPairs() {
	memberCount := 0
	for _, replica := range r.driver.ledger.GetStatus().Replicas {
		if r.honest.Contains(replica.Index) {
			memberCount += (newReplicaSet(replica.CorrelatedWith) & r.honest).Count()
		}
	}
	r.statusSampleCount++
	r.report.HonestCorrelatedPairs += (float64(memberCount)/2 - r.report.HonestCorrelatedPairs) / float64(r.statusSampleCount)
}

// recordOutcome takes a decision or a finalization, and counts its attempt unless another finalization can follow.
func (r *run) recordOutcome(entry record.Entry, elapsed time.Duration) (err error) {
	claimID, _, _ := entry.GetHistoryPosition()
	open := r.unfinished[claimID]
	if open == nil {
		return fmt.Errorf("the ledger appended a %s of claim %s, which is neither undecided nor open", entry.Kind, claimID)
	}
	latencyMilliseconds := (elapsed - open.admittedAt).Milliseconds()
	var effective claim.Decision
	var isOpen bool
	if finalized := entry.Finalization; finalized != nil {
		effective, isOpen = finalized.ApplyTo(claim.Decision{}), finalized.Open
	} else {
		effective, isOpen = *entry.Decision, entry.Decision.IsOpen()
		for replica := range (r.honest &^ r.box.active).All() {
			r.abstainingCounts[replica]++
		}
		err = r.latencies.RecordValue(latencyMilliseconds)
	}
	if effective.Hold == claim.AwaitingBallots {
		r.report.AwaitingCount++
	} else if entry.Decision != nil || open.hold == claim.AwaitingBallots {
		r.pendingCount--
	}
	if _, isSet := entry.GetAwardedCents(); isSet {
		err = errors.Join(err, r.paymentLatencies.RecordValue(latencyMilliseconds))
	}
	if open.result, open.hold = (decision.Result{Outcome: effective.Outcome, Form: effective.GetForm()}), effective.Hold; !isOpen {
		delete(r.unfinished, claimID)
		r.countOutcome(&r.report.Rules[0], open, open.result, open.hold)
	}
	return err
}

func (r *run) countOutcome(counts *RuleReport, decided *attempt, result decision.Result, hold claim.Hold) {
	switch result.Outcome {
	case claim.Abort:
		counts.Aborts++
		return
	case claim.VerdictCommit:
		counts.VerdictCommits++
	case claim.SemanticCommit:
		counts.SemanticCommits++
	}
	if hold != "" || result.Outcome == claim.VerdictCommit && result.Form.Verdict == claim.Approve {
		return
	}
	counts.Settled++
	excessCents := result.Form.PayoutCents - decided.reference.PayoutCents
	if liar.IsMismatch(result, decided.reference, r.box.policy) {
		counts.Mismatches++
		counts.OverpaidCents += max(excessCents, 0)
	} else if result.Outcome == claim.SemanticCommit {
		counts.ToleratedExcessCents += excessCents
	}
	agreeingCount := 0
	for replica := range r.honest.All() {
		if !liar.IsMismatch(result, decided.answers[replica], r.box.policy) {
			agreeingCount++
		}
	}
	if 2*agreeingCount <= r.honest.Count() {
		counts.AgainstHonestMajority++
	}
}
