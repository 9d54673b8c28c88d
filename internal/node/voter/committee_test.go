package voter

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

var frontierClaimCount = flag.Int("frontier-claims", 0, "claims in each row of TestPrintHedgingFrontier")

// voteDelay stands for the dispersal and the ordering of a vote. It reproduces the cost on real processes.
const voteDelay = 110 * time.Millisecond

var fourReplicas = []int{3, 6, 9, 12}

// meteredModel adds up the cost of the calls of all replicas.
type meteredModel struct {
	model.Model
	model.Configured
	callCount, nanoseconds *atomic.Int64
}

func (m meteredModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	defer func(start time.Time) { m.nanoseconds.Add(int64(time.Since(start))) }(time.Now())
	m.callCount.Add(1)
	return m.Model.Ask(ctx, call)
}

// committeeResult has its costs per claim, and a p99 that excludes voteDelay.
type committeeResult struct{ p99Seconds, callCount, modelSeconds, payableShare float64 }

// simulateCommittee runs 13 evaluators and the decision rule at peak rate, in virtual time and
// without second ballots. models is the value of a scenario's key "models". The last burstCount claims
// arrive together.
func simulateCommittee(t *testing.T, models string, deadReplicas []int, claimCount, burstCount int) (result committeeResult) {
	parsed, err := scenario.Parse([]byte("models: {rationale_bytes: 0, " + models + "}"))
	require.NoError(t, err)
	rule, err := decision.NewRule([]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	require.NoError(t, err)
	var callCount, nanoseconds, payableCount atomic.Int64
	waits := make([]time.Duration, claimCount)
	synctest.Test(t, func(*testing.T) {
		evaluators, sampler := map[int]*ModelEvaluator{}, simmodel.NewSampler(parsed)
		var tallies sync.Map
		for replica := range parsed.ListReplicas() {
			if slices.Contains(deadReplicas, replica) {
				continue
			}
			source := sampler.NewModel(replica, func() time.Duration { return 0 })
			evaluators[replica] = NewModelEvaluator(EvaluatorConfig{
				Model: meteredModel{source, source.(model.Configured), &callCount, &nanoseconds}, Timeout: testTimeout, Logger: slog.New(slog.DiscardHandler),
				GetProgress: func(attempt *Attempt) Progress {
					tally, _ := tallies.Load(attempt.Claim)
					return tally.(*simulatedTally).getProgress()
				},
			})
			defer evaluators[replica].Close()
		}
		var ballots sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		for index := range claimCount {
			if index < claimCount-burstCount {
				time.Sleep(time.Duration(random.ExpFloat64() / parsed.Load.Rate * float64(time.Second)))
			}
			subject, start := simmodel.GenerateClaim(1, uint64(index), 0), time.Now()
			tally := newSimulatedTally(rule, subject, deadReplicas)
			tallies.Store(subject, tally)
			attempt := &Attempt{Subject: tally.facts.ComputeDigest(), Ordinal: firstOrdinal, Claim: subject, Policy: checker.GetDefaultPolicy(), Decided: tally.decided}
			for replica, evaluator := range evaluators {
				ballots.Go(func() {
					form := evaluator.EvaluateAttempt(context.Background(), attempt).Form
					time.Sleep(voteDelay)
					if outcome, isDeciding := tally.addBallot(replica, form); isDeciding {
						waits[index] = time.Since(start) - voteDelay
						if outcome == claim.SemanticCommit {
							payableCount.Add(1)
						}
					}
				})
			}
		}
		ballots.Wait()
	})
	slices.Sort(waits)
	total := float64(claimCount)
	return committeeResult{
		p99Seconds: waits[claimCount*99/100].Seconds(), callCount: float64(callCount.Load()) / total,
		modelSeconds: time.Duration(nanoseconds.Load()).Seconds() / total, payableShare: float64(payableCount.Load()) / total,
	}
}

type simulatedTally struct {
	rule    *decision.Rule
	facts   claim.Facts
	decided chan struct{}

	mutex     sync.Mutex
	ballots   []decision.Ballot
	progress  Progress
	isDecided bool
}

func newSimulatedTally(rule *decision.Rule, subject *claim.Claim, deadReplicas []int) *simulatedTally {
	tally := &simulatedTally{rule: rule, facts: subject.GetFacts(), decided: make(chan struct{}), ballots: make([]decision.Ballot, 13)}
	for replica := range tally.ballots {
		tally.ballots[replica].Awaited = !slices.Contains(deadReplicas, replica)
	}
	tally.progress = Progress{MissingCount: rule.GetThreshold(), OutstandingCount: len(tally.ballots) - len(deadReplicas)}
	return tally
}

func (s *simulatedTally) getProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

func (s *simulatedTally) addBallot(replica int, form claim.Form) (outcome claim.Outcome, isDeciding bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDecided {
		return outcome, false
	}
	s.ballots[replica] = decision.Ballot{Cast: true, Form: form}
	missingCount := s.rule.GetThreshold()
	for _, other := range s.ballots {
		if form.Verdict != claim.NoVerdict && decision.Agree(&form, &other.Form, checker.GetDefaultPolicy()) {
			missingCount--
		}
	}
	s.progress = Progress{MissingCount: max(0, min(s.progress.MissingCount, missingCount)), OutstandingCount: s.progress.OutstandingCount - 1}
	result, isCertain := s.rule.Evaluate(decision.Input{Ballots: s.ballots}, checker.GetDefaultPolicy(), &s.facts)
	if s.isDecided = isCertain; isCertain {
		close(s.decided)
	}
	return result.Outcome, isCertain
}

func TestDefaultHedgingCutsTheTailWithinItsCost(t *testing.T) {
	for _, burstCount := range []int{0, 1200} {
		result := simulateCommittee(t, "", nil, 1500, burstCount)
		require.Less(t, result.p99Seconds, 5.2)
		require.Less(t, result.callCount, 18.0)
		require.Less(t, result.modelSeconds, 34.0)
	}
}

func TestHedgingStopsWhenLatencyRepeats(t *testing.T) {
	require.Less(t, simulateCommittee(t, "defaults: {latency_persistence: 1}", nil, 1500, 0).callCount, 15.5)
}

func TestEarlyLossesOfABurstDoNotStopHedging(t *testing.T) {
	state := hedgingState{latency: latencyEstimator{median: 2 * time.Second}}
	for range 10 * maxLostRaceCount {
		state.recordRace(time.Minute, false)
	}
	require.True(t, state.shouldHedge(time.Minute+time.Second, claim.Digest{1}))
	require.False(t, state.shouldHedge(time.Minute+2*time.Second, claim.Digest{1}))
}

// TestPrintHedgingFrontier prints the table that scripts/plot_hedging.py draws.
func TestPrintHedgingFrontier(t *testing.T) {
	if *frontierClaimCount == 0 {
		t.Skip("a measurement; set -frontier-claims to run it")
	}
	printRow := func(series, settings, defaults string, deadReplicas []int) {
		result := simulateCommittee(t, fmt.Sprintf("settings: {%s}, defaults: {%s}", settings, defaults), deadReplicas, *frontierClaimCount, 0)
		fmt.Printf("%s\t%s\t%d\t%.2f\t%.1f\t%.1f\t%.2f\n", series, cmp.Or(defaults, "default"), len(deadReplicas),
			result.p99Seconds, result.callCount, result.modelSeconds, 100*result.payableShare)
	}
	fmt.Println("series\tmodels\tdead\tp99_seconds\tcalls\tmodel_seconds\tpayable_percent")
	for _, settings := range []string{"hedging: off", "hedging: off, stop_at_decision: true", "hedging: balanced", "stop_at_decision: true", "hedging: fast"} {
		for _, defaults := range []string{"", "latency_persistence: 0.5", "latency_persistence: 1", "fast_error_bias: 3"} {
			printRow(settings, settings, defaults, nil)
			printRow(settings, settings, defaults, fourReplicas)
		}
	}
	balanced := hedgeSchedules[model.HedgingBalanced]
	defer func() { hedgeSchedules[model.HedgingBalanced] = balanced }()
	for series, steps := range map[string][]hedgeStep{"by tally": balanced.steps, "by time only": {{1.25, 0}, {1.75, 0}}} {
		for _, scale := range []float64{0.4, 0.6, 0.8, 1, 1.2, 1.5} {
			scaled := hedgeSchedule{steps: slices.Clone(steps), extraCallsPerBallot: float64(len(steps))}
			for index := range scaled.steps {
				scaled.steps[index].delayFactor *= scale
			}
			hedgeSchedules[model.HedgingBalanced] = scaled
			printRow(series, "", "", nil)
		}
	}
}
