package bench

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/record"
)

// newOfflineRun returns a run of the scenario in document that has no cluster.
func newOfflineRun(t testing.TB, document string) *run {
	s, err := scenario.Parse([]byte(document))
	require.NoError(t, err)
	config := &cluster.Config{}
	for range s.Committees {
		config.Committees = append(config.Committees, cluster.Committee{Replicas: make([]cluster.Replica, len(s.ListReplicas()))})
	}
	return &run{Options: Options{Scenario: s}, target: &target{config: config}}
}

func TestScheduleFollowsRatesAndBursts(t *testing.T) {
	r := newOfflineRun(t, `
duration: 30s
load: {rate: 1000}
events: [{at: 10s, set_rate: 0}, {at: 15s, burst: 7}, {at: 20s, set_rate: 100}, {at: 31s, burst: 5}]`)
	var countsByDecade [3]float64
	var previous time.Duration
	for offset, isBurst := range scheduleArrivals(r.Scenario, 1, rand.New(rand.NewPCG(1, 2))) {
		require.GreaterOrEqual(t, offset, previous)
		require.Equal(t, offset == 15*time.Second, isBurst)
		countsByDecade[offset/(10*time.Second)]++
		previous = offset
	}
	require.InDelta(t, 10_000, countsByDecade[0], 400)
	require.InDelta(t, 7, countsByDecade[1], 0)
	require.InDelta(t, 1000, countsByDecade[2], 130)
}

func TestArrivalsHaveTheScenarioMixAndSkew(t *testing.T) {
	r := newOfflineRun(t, "load: {duplicate_fraction: 0.1, conflict_fraction: 0.2, amendment_fraction: 0.3, zipf_exponent: 2}")
	random := rand.New(rand.NewPCG(1, 2))
	const arrivalCount = 50_000
	kindShares, earlierCounts := map[arrivalKind]float64{}, map[uint64]float64{}
	for range arrivalCount {
		next := r.drawArrival(random, false)
		kindShares[next.kind] += 1.0 / arrivalCount
		require.Less(t, next.originalIndex, r.originalCount.Load())
		if next.kind != originalArrival {
			earlierCounts[next.originalIndex]++
		}
	}
	require.InDeltaMapValues(t, map[arrivalKind]float64{originalArrival: 0.4, duplicateArrival: 0.1, conflictArrival: 0.2, amendmentArrival: 0.3}, kindShares, 0.01)
	require.InDelta(t, 4, earlierCounts[0]/earlierCounts[1], 0.3)

	original := r.buildClaim(arrival{originalIndex: 3, number: 4})
	require.Equal(t, original, r.buildClaim(arrival{kind: duplicateArrival, originalIndex: 3, number: 9}))
	conflict := r.buildClaim(arrival{kind: conflictArrival, originalIndex: 3, number: 9})
	require.Equal(t, original.ID, conflict.ID)
	require.NotEqual(t, original, conflict)
	require.Equal(t, original.ID+"~9", r.buildClaim(arrival{kind: amendmentArrival, originalIndex: 3, number: 9}).ID)
}

func TestOutageMeansMoreThanFFaultsInOneCommittee(t *testing.T) {
	for _, test := range []struct {
		stopped   []int
		partition [][]int
		expected  bool
	}{
		{stopped: []int{0, 1, 2}},
		{stopped: []int{0, 1, 2, 12}},
		{stopped: []int{0, 1, 2, 3}, expected: true},
		{stopped: []int{0, 1, 2, 13, 14, 15, 16}},
		{partition: [][]int{{0, 1, 2}, {3, 4, 5, 6, 7, 8, 9, 10, 11, 12}}},
		{partition: [][]int{{0, 1, 2, 3}, {4, 5, 6, 7, 8, 9, 10, 11, 12}}, expected: true},
	} {
		player := newFaultPlayer(newOfflineRun(t, "committees: 2\nadversaries: [{replicas: [12], behavior: mute}]"))
		setMembers(player.stopped, test.stopped, true)
		player.partition = test.partition
		require.Equal(t, test.expected, player.isInOutage(), "%+v", test)
	}
}

func TestCountersAccumulateAcrossRestarts(t *testing.T) {
	var series nodeSeries
	for _, next := range []*sample{
		{counters: counters{cpuSeconds: 5, leaderTimeouts: 1}}, {counters: counters{cpuSeconds: 9, leaderTimeouts: 2}}, nil,
		{counters: counters{cpuSeconds: 1, leaderTimeouts: 3}}, {counters: counters{cpuSeconds: 3, leaderTimeouts: 3}},
	} {
		series.addSample(next)
	}
	require.Equal(t, counters{cpuSeconds: 7, leaderTimeouts: 4}, series.increase)
}

func TestReportTimes(t *testing.T) {
	var decided []*history.Attempt
	for _, seconds := range []time.Duration{1, 3, 4, 8, 9, 40} {
		decided = append(decided, &history.Attempt{AdmittedAt: history.Never, DecidedAt: seconds * time.Second})
	}
	report := Report{Submitted: 10}
	report.addTimes(decided, 10*time.Second, []*recovery{{"heal", 5 * time.Second, history.Never}})
	require.Equal(t, Report{
		Submitted: 10, DecidedPerSecond: 0.5, Within30SecondsFraction: 0.5, MaxDecisionPause: 4000,
		Latency:    Percentiles{P50: 4000, P99: 40_000, P999: 40_000, Max: 40_000},
		Recoveries: []Recovery{{Event: "heal", AtSeconds: 5, ResumeTime: new(3000.0)}},
	}, report)
}

// TestDecidingLatencyMatchesTheRule feeds the votes to the rule in order of arrival, as the
// ledger does, and then recovers the deciding vote from the decision alone.
func TestDecidingLatencyMatchesTheRule(t *testing.T) {
	r := newOfflineRun(t, "models: {defaults: {divergence: 0.1, malformed_rate: 0.05}}")
	sampler, policy := simmodel.NewSampler(r.Scenario), checker.GetDefaultPolicy()
	rule, err := decision.NewRule([]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	require.NoError(t, err)
	var mismatchCount, byNonSupporterCount int
	for index := range uint64(3000) {
		facts := simmodel.GenerateClaim(1, index, 0).GetFacts()
		input := decision.Input{Ballots: slices.Repeat([]decision.Ballot{{Awaited: true}}, 13)}
		order := rand.New(rand.NewPCG(index, 0)).Perm(13)
		slices.SortFunc(order, func(a, b int) int {
			return cmp.Compare(sampler.DrawLatency(&facts, a, 0), sampler.DrawLatency(&facts, b, 0))
		})
		for _, replica := range order {
			input.Ballots[replica] = decision.Ballot{Cast: true, Form: sampler.DrawAnswer(&facts, replica, 0).Form}
			result, isCertain := rule.Evaluate(input, policy, &facts)
			if !isCertain {
				continue
			}
			if result.Outcome == claim.SemanticCommit {
				expected := sampler.DrawLatency(&facts, replica, 0)
				attempt := &history.Attempt{Facts: &facts, DecidedAt: expected + 200*time.Millisecond, Decision: &history.Decision{Decision: claim.Decision{
					Verdict: result.Form.Verdict, PayoutCents: &result.Form.PayoutCents, ReasonCodes: result.Form.ReasonCodes, Supporters: result.Supporters,
				}}}
				if findDecidingLatency(sampler, rule, policy, 13, attempt) != expected {
					mismatchCount++
				}
				if !slices.Contains(result.Supporters, replica) {
					byNonSupporterCount++
				}
			}
			break
		}
	}
	require.Positive(t, byNonSupporterCount)
	require.Zero(t, mismatchCount)
}

func BenchmarkBuildArrival(b *testing.B) {
	r, random := newOfflineRun(b, ""), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		r.buildClaim(r.drawArrival(random, false)).GetFacts()
	}
}

func TestSharesCountRefusedClaims(t *testing.T) {
	var (
		submissions []*history.Submission
		decided     []*history.Attempt
	)
	for index := range 10 {
		facts := claim.Facts{Terms: claim.Terms{ID: strconv.Itoa(index), Attempt: 1}}
		submissions = append(submissions, &history.Submission{Facts: facts, Refusal: &history.Refusal{Code: overloadCode}})
	}
	// The first four claims are admitted when they are repeated.
	for index, hold := range []claim.Hold{"", claim.AwaitingBallots, claim.AwaitingBallots, claim.DiscountedDissent} {
		facts := submissions[index].Facts
		submissions = append(submissions, &history.Submission{Facts: facts})
		decided = append(decided, &history.Attempt{Facts: &facts, DecidedAt: time.Second, Decision: &history.Decision{
			Decision: claim.Decision{ClaimID: facts.ID, Outcome: claim.VerdictCommit, Verdict: claim.Deny, Hold: hold},
		}})
	}
	decided[1].Decision.Finalizations = []*history.Finalization{{Finalization: &record.Finalization{Verdict: claim.Deny}, ObservedAt: time.Minute}}
	report := Report{Submitted: len(decided), Refused: map[string]int{}, Holds: map[claim.Hold]int{}}
	report.addRefusals(submissions)
	report.addPayments(decided, nil)
	report.addTimes(decided, time.Minute, nil)
	require.Equal(t, []float64{0.6, 0.2, 0.2, 0.4}, []float64{report.RefusedFraction, report.PayableFraction, report.AwaitedFraction, report.Within30SecondsFraction})
	require.Equal(t, "4 (40.00%)", report.FormatShare(len(decided)))
	require.Equal(t, []int{1, 1}, []int{report.WaitingClaims, report.HeldCommits})
	require.Equal(t, Percentiles{P50: 1000, P99: 60_000, P999: 60_000, Max: 60_000}, report.PaymentLatency)
}

func TestFaultLatencyCoversAttemptsFromTheFirstFault(t *testing.T) {
	onset := findFaultOnset(newOfflineRun(t, "events: [{at: 1s, burst: 5}, {at: 20s, pause: [1]}, {at: 25s, kill: [2]}]").Scenario)
	attempts := []*history.Attempt{
		{DecidedAt: 19 * time.Second}, {ScheduledAt: 18 * time.Second, DecidedAt: 21 * time.Second}, {ScheduledAt: 22 * time.Second, DecidedAt: history.Never},
	}
	var report Report
	report.addFaultLatency(attempts, findFaultOnset(scenario.GetDefault()), 30*time.Second)
	require.Nil(t, report.FaultLatency)
	report.addFaultLatency(attempts, onset, 30*time.Second)
	require.Equal(t, &Percentiles{P50: 3000, P99: 8000, P999: 8000, Max: 8000}, report.FaultLatency)
}

func TestLateBallotsAreExpectedOfARunningHonestReplicaThatLags(t *testing.T) {
	statuses := []record.Status{{Replicas: []record.ReplicaStatus{{Index: 2, ModelAvailable: true, Awaited: record.CommitTotal{Count: 1}}}}}
	const partition = "{at: 1s, partition: [[2], [0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12]]}"
	for document, expected := range map[string]bool{
		"name: healthy": true,
		"adversaries: [{replicas: [2], behavior: mute}]":    false,
		"events: [" + partition + "]":                       false,
		"events: [" + partition + ", {at: 2s, heal: true}]": true,
	} {
		r := newOfflineRun(t, document)
		require.Equal(t, expected, r.expectsLateBallots(statuses, [][]int{{1, 2}}), document)
		require.False(t, r.expectsLateBallots(statuses, [][]int{{1}}), document)
	}
}
