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

// committeeResult has its costs per claim, and a p99 that excludes the delay of the last vote.
type committeeResult struct{ p99Seconds, callCount, modelSeconds, payableShare float64 }

// committeeLoad describes a run of 13 evaluators and the decision rule at peak rate, in virtual time.
type committeeLoad struct {
	// models is the value of a scenario's key "models".
	models       string
	deadReplicas []int
	// The last burstCount of the claims arrive together.
	claimCount, burstCount int
	// extraVoteDelay is added to voteDelay.
	extraVoteDelay time.Duration
}

func (load committeeLoad) simulateCommittee(t *testing.T) committeeResult {
	parsed, err := scenario.Parse([]byte("models: {rationale_bytes: 0, " + load.models + "}"))
	require.NoError(t, err)
	rule, err := decision.NewRule([]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	require.NoError(t, err)
	var callCount, nanoseconds atomic.Int64
	tallies := make([]*simulatedTally, load.claimCount)
	synctest.Test(t, func(*testing.T) {
		committee := &simulatedCommittee{rule: rule, evaluators: map[int]*ModelEvaluator{}, voteDelay: voteDelay + load.extraVoteDelay}
		sampler := simmodel.NewSampler(parsed)
		var talliesByClaim sync.Map
		for replica := range parsed.ListReplicas() {
			if slices.Contains(load.deadReplicas, replica) {
				continue
			}
			source := sampler.NewModel(replica, func() time.Duration { return 0 })
			committee.evaluators[replica] = NewModelEvaluator(EvaluatorConfig{
				Model: meteredModel{source, source.(model.Configured), &callCount, &nanoseconds}, Timeout: testTimeout, Logger: slog.New(slog.DiscardHandler),
				GetProgress: func(attempt *Attempt) Progress {
					tally, _ := talliesByClaim.Load(attempt.Claim)
					return tally.(*simulatedTally).getProgress()
				},
			})
			defer committee.evaluators[replica].Close()
		}
		random := rand.New(rand.NewPCG(1, 2))
		for index := range tallies {
			if index < load.claimCount-load.burstCount {
				time.Sleep(time.Duration(random.ExpFloat64() / parsed.Load.Rate * float64(time.Second)))
			}
			tallies[index] = &simulatedTally{simulatedCommittee: committee, claim: simmodel.GenerateClaim(1, uint64(index), 0)}
			talliesByClaim.Store(tallies[index].claim, tallies[index])
			tallies[index].admitClaim()
		}
		committee.tasks.Wait()
	})
	var waits []time.Duration
	payableCount, total := 0.0, float64(load.claimCount)
	for _, tally := range tallies {
		if waits = append(waits, tally.wait); tally.outcome == claim.SemanticCommit {
			payableCount++
		}
	}
	slices.Sort(waits)
	return committeeResult{
		p99Seconds: waits[load.claimCount*99/100].Seconds(), callCount: float64(callCount.Load()) / total,
		modelSeconds: time.Duration(nanoseconds.Load()).Seconds() / total, payableShare: payableCount / total,
	}
}

type simulatedCommittee struct {
	rule       *decision.Rule
	evaluators map[int]*ModelEvaluator
	voteDelay  time.Duration
	tasks      sync.WaitGroup
}

// simulatedTally stands for the ledger, without its timers.
type simulatedTally struct {
	*simulatedCommittee
	claim *claim.Claim

	mutex         sync.Mutex
	facts         claim.Facts
	admissionTime time.Time
	ballots       [13]decision.Ballot
	attempts      []*Attempt
	// outcome is empty before the decision.
	outcome claim.Outcome
	wait    time.Duration
}

func (s *simulatedTally) admitClaim() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.facts, s.admissionTime = s.claim.GetFacts(), time.Now()
	subject := s.facts.ComputeDigest()
	for replica := range s.evaluators {
		s.requestBallot(replica, subject, firstOrdinal)
	}
}

func (s *simulatedTally) requestBallot(replica int, subject claim.Digest, ordinal int) {
	attempt := &Attempt{Subject: subject, Ordinal: ordinal, Claim: s.claim, Policy: checker.GetDefaultPolicy()}
	s.attempts, s.ballots[replica].Awaited = append(s.attempts, attempt), true
	s.tasks.Go(func() {
		form := s.evaluators[replica].EvaluateAttempt(context.Background(), attempt).Form
		time.Sleep(s.voteDelay)
		s.addBallot(replica, form)
	})
}

func (s *simulatedTally) getProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Progress{Progress: s.rule.MeasureProgress(decision.Input{Ballots: s.ballots[:]}, checker.GetDefaultPolicy()), VoteDelay: s.voteDelay}
}

func (s *simulatedTally) addBallot(replica int, form claim.Form) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.outcome != "" {
		return
	}
	if first := s.ballots[replica]; first.Cast {
		s.ballots[replica] = decision.Ballot{Cast: true, Form: first.Form, SecondCast: true, SecondForm: form}
	} else {
		s.ballots[replica] = decision.Ballot{Cast: true, Form: form}
	}
	policy, castBallots, expectedCount := checker.GetDefaultPolicy(), s.ballots, 0
	for index := range castBallots {
		if castBallots[index].Awaited && !castBallots[index].Cast {
			expectedCount++
		}
		castBallots[index].Awaited = false
	}
	for revoter := range s.rule.SelectRevoters(decision.Input{Ballots: castBallots[:]}, expectedCount, policy).All() {
		if !s.ballots[revoter].Awaited {
			s.requestBallot(revoter, s.attempts[0].Subject, secondOrdinal)
		}
	}
	result, _ := s.rule.Evaluate(decision.Input{Ballots: s.ballots[:]}, policy, &s.facts)
	if result.Outcome == claim.SemanticCommit || !slices.ContainsFunc(s.ballots[:], func(ballot decision.Ballot) bool { return ballot.Awaited }) {
		s.outcome, s.wait = result.Outcome, time.Since(s.admissionTime)-s.voteDelay
		for _, attempt := range s.attempts {
			attempt.markDecided()
		}
		s.attempts = nil
	}
}

func TestDefaultHedgingCutsTheTailWithinItsCost(t *testing.T) {
	for _, burstCount := range []int{0, 1200} {
		result := committeeLoad{claimCount: 1500, burstCount: burstCount}.simulateCommittee(t)
		require.Less(t, result.p99Seconds, 4.9)
		require.Less(t, result.callCount, 18.0)
		require.Less(t, result.modelSeconds, 34.0)
	}
}

func TestSlowOrderingAddsNoHedges(t *testing.T) {
	require.Less(t, committeeLoad{claimCount: 500, extraVoteDelay: 700 * time.Millisecond}.simulateCommittee(t).callCount, 19.0)
}

func TestHedgingStopsWhenLatencyRepeats(t *testing.T) {
	require.Less(t, committeeLoad{models: "defaults: {latency_persistence: 1}", claimCount: 1500}.simulateCommittee(t).callCount, 15.5)
}

func TestFastHedgingStopsWhenLatencyRepeats(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {latency_persistence: 1}, settings: {hedging: fast}}", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 40*time.Second)
		extraCount := f.extraCount.Load()
		f.offerLoad(peakInterval, 400*peakInterval)
		require.Less(t, f.extraCount.Load()-extraCount, int64(200))
	})
}

func TestEarlyLossesOfABurstDoNotStopHedging(t *testing.T) {
	state := hedgingState{latency: latencyEstimator{median: 2 * time.Second, sampleCount: minLatencySampleCount}}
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
		result := committeeLoad{
			models: fmt.Sprintf("settings: {%s}, defaults: {%s}", settings, defaults), deadReplicas: deadReplicas, claimCount: *frontierClaimCount,
		}.simulateCommittee(t)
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
	byTime := hedgeSchedule{maxCount: 3, firstCheckAge: 1.4, startAge: 1.1, growthRate: 3}
	for series, schedule := range map[string]hedgeSchedule{"by tally": *balanced, "by time only": byTime} {
		for _, shift := range []float64{-0.6, -0.4, -0.2, 0, 0.3, 0.7} {
			shifted := schedule
			shifted.firstCheckAge, shifted.startAge = schedule.firstCheckAge+shift, schedule.startAge+shift
			shifted.extraCallsPerBallot = float64(schedule.maxCount)
			hedgeSchedules[model.HedgingBalanced] = &shifted
			printRow(series, "", "", nil)
		}
	}
}
