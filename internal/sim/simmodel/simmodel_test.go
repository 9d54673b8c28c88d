package simmodel

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

var policy = checker.GetDefaultPolicy()

func parseSampler(t testing.TB, document string) *Sampler {
	t.Helper()
	parsed, err := scenario.Parse([]byte(document))
	require.NoError(t, err)
	return NewSampler(parsed)
}

func generateFacts(count int) []*claim.Facts {
	list := make([]*claim.Facts, count)
	for index := range list {
		list[index] = new(GenerateClaim(7, uint64(index), 0).GetFacts())
	}
	return list
}

// requireRate allows 4 standard errors of a binomial proportion.
func requireRate(t *testing.T, expected float64, count, total int) {
	t.Helper()
	require.InDelta(t, expected, float64(count)/float64(total), 4*math.Sqrt(expected*(1-expected)/float64(total)))
}

func countDivergent(sampler *Sampler, list []*claim.Facts, elapsed time.Duration, replicas ...int) (count int) {
	for _, facts := range list {
		if !slices.ContainsFunc(replicas, func(replica int) bool { return !sampler.DrawAnswer(facts, replica, elapsed).Divergent }) {
			count++
		}
	}
	return count
}

func TestGeneratedClaimsAreValidAndReproducible(t *testing.T) {
	for index, size := range []int{0, 1, 1000, scenario.MaxNarrativeBytes} {
		generated := GenerateClaim(math.MaxUint64, uint64(index), size)
		require.NoError(t, generated.Validate())
		require.Len(t, generated.Narrative, size)
		require.Equal(t, generated, GenerateClaim(math.MaxUint64, uint64(index), size))
	}
}

func TestReferencePassesTheCheckerAndApproves80Percent(t *testing.T) {
	sampler, list, approvalCount := parseSampler(t, ""), generateFacts(50_000), 0
	for _, facts := range list {
		reference := sampler.GetReference(facts)
		require.NoError(t, facts.Validate())
		require.NoError(t, policy.Check(facts, reference))
		facts.Attempt = 2
		require.True(t, reference.Equal(sampler.GetReference(facts)))
		if reference.Verdict == claim.Approve {
			approvalCount++
		}
	}
	requireRate(t, 0.8, approvalCount, len(list))
}

func TestDivergenceIsCorrelatedAndProportionalToTemperature(t *testing.T) {
	sampler, list := parseSampler(t, "models: {defaults: {divergence: 0.25}}"), generateFacts(50_000)
	const correlated, meanTemperature = 0.125, 0.6
	for replica, temperature := range []float64{0.2, 0.5, 0.7, 1.0} {
		requireRate(t, correlated+(0.25-correlated)*temperature/meanTemperature, countDivergent(sampler, list, 0, replica), len(list))
	}
	identicalCount := 0
	for _, facts := range list {
		first := sampler.DrawAnswer(facts, 0, 0)
		if first.Divergent && !slices.ContainsFunc([]int{1, 2, 3}, func(replica int) bool { return !sampler.DrawAnswer(facts, replica, 0).Form.Equal(first.Form) }) {
			identicalCount++
		}
	}
	requireRate(t, correlated, identicalCount, len(list))

	// Families are independent.
	getRate := func(replica int) float64 {
		return float64(countDivergent(sampler, list, 0, replica)) / float64(len(list))
	}
	requireRate(t, getRate(3)*getRate(6), countDivergent(sampler, list, 0, 3, 6), len(list))
}

func TestSharedErrorsRepeatAndIndependentErrorsDoNot(t *testing.T) {
	for profile, expectedRate := range map[string]float64{
		"correlation: 1": 1, "correlation: 0": 0.25,
		"correlation: 1, error_persistence: 0": 0.25, "correlation: 1, error_persistence: 0.6": 0.6 + 0.4*0.25,
	} {
		sampler := parseSampler(t, "models: {families: [{name: a, temperatures: [1]}], defaults: {divergence: 0.25, "+profile+"}}")
		divergent := slices.DeleteFunc(generateFacts(8000), func(facts *claim.Facts) bool { return !sampler.DrawAnswer(facts, 0, 0).Divergent })
		repeatCount := 0
		for _, facts := range divergent {
			if sampler.DrawCallAnswer(facts, 0, 0, 1).Divergent {
				repeatCount++
			}
			facts.Attempt = 2
		}
		requireRate(t, expectedRate, repeatCount, len(divergent))
		requireRate(t, expectedRate, countDivergent(sampler, divergent, 0, 0), len(divergent))
	}
}

func TestLatencyPersistenceIsTheRepeatedShareOfTheVariance(t *testing.T) {
	list := generateFacts(20_000)
	for _, persistence := range []float64{0, 0.5, 1} {
		sampler := parseSampler(t, fmt.Sprintf("models: {defaults: {latency_persistence: %v, latency: {min: 0s, max: 1h}}}", persistence))
		var variance, covariance float64
		for _, facts := range list {
			first, second := math.Log(sampler.DrawLatency(facts, 0, 0).Seconds()/2), math.Log(sampler.DrawCallLatency(facts, 0, 0, 1).Seconds()/2)
			variance, covariance = variance+first*first/float64(len(list)), covariance+first*second/float64(len(list))
		}
		require.InEpsilon(t, 0.596*0.596, variance, 0.04)
		require.InDelta(t, persistence, covariance/variance, 0.03)
	}
}

func TestFastErrorBiasMovesErrorsToFastReplies(t *testing.T) {
	sampler := parseSampler(t, "models: {families: [{name: a, temperatures: [1]}], defaults: {divergence: 0.2, correlation: 0, fast_error_bias: 2}}")
	list := generateFacts(20_000)
	requireRate(t, 0.2, countDivergent(sampler, list, 0, 0), len(list))
	fast := slices.DeleteFunc(list, func(facts *claim.Facts) bool { return sampler.DrawLatency(facts, 0, 0) >= 2*time.Second })
	requireRate(t, 0.3, countDivergent(sampler, fast, 0, 0), len(fast))
}

func TestFamilyMeanEqualsDivergenceAtExtremeParameters(t *testing.T) {
	for _, temperatures := range [][]float64{{1, 0.7, 0.5, 0.2}, {0, 0}, {1, 1, 0}, {2, 0.1, 0.1}} {
		for _, divergence := range []float64{0, 0.03, 0.5, 0.9, 1} {
			sum := 0.0
			for _, temperature := range temperatures {
				rate := (&replicaModel{temperature: temperature, familyTemperatures: temperatures}).computeIndependentRate(divergence, 0.5)
				require.LessOrEqual(t, rate, 1+1e-9)
				sum += divergence/2 + (1-divergence/2)*rate
			}
			require.InDelta(t, divergence, sum/float64(len(temperatures)), 1e-9, "%v", temperatures)
		}
	}
}

func TestSharedDivergenceGivesTwoFamiliesOneAnswer(t *testing.T) {
	sampler, list, sharedCount := parseSampler(t, "models: {shared_divergence: 0.2, defaults: {divergence: 0}}"), generateFacts(20_000), 0
	for _, facts := range list {
		var forms []claim.Form
		for _, replica := range []int{0, 4, 7, 10} {
			if answer := sampler.DrawAnswer(facts, replica, 0); answer.Divergent {
				forms = append(forms, answer.Form)
			}
		}
		if len(forms) > 0 {
			require.Len(t, forms, 2)
			require.Equal(t, forms[0], forms[1])
			sharedCount++
		}
	}
	requireRate(t, 0.2, sharedCount, len(list))
	requireRate(t, 0.2/6, countDivergent(sampler, list, 0, 0, 3, 12), len(list))
}

func TestDivergentAnswersPassTheCheckerAndDifferInMeaning(t *testing.T) {
	sampler := parseSampler(t, "models: {defaults: {divergence: 1}}")
	var approvalCount, verdictChangeCount, amountChangeCount int
	for _, facts := range generateFacts(50_000) {
		reference, form := sampler.GetReference(facts), sampler.DrawAnswer(facts, 0, 0).Form
		require.NoError(t, policy.Check(facts, form))
		if reference.Verdict == claim.Approve {
			approvalCount++
		}
		switch {
		case reference.Verdict == claim.Approve && form.Verdict == claim.Deny:
			verdictChangeCount++
		case slices.Equal(reference.ReasonCodes, form.ReasonCodes):
			amountChangeCount++
			change := math.Abs(float64(form.PayoutCents-reference.PayoutCents)) / float64(reference.PayoutCents)
			require.InDelta(t, 0.225, change, 0.176)
		}
	}
	requireRate(t, 0.3, verdictChangeCount, approvalCount)
	requireRate(t, 0.5, amountChangeCount, approvalCount)
}

func TestJitterScalesWithTemperature(t *testing.T) {
	sampler, list := parseSampler(t, "models: {defaults: {divergence: 0}}"), generateFacts(20_000)
	for replica, expected := range map[int]float64{0: 0.0008, 3: 0.004} {
		var sumOfSquares, count float64
		for _, facts := range list {
			if reference := sampler.GetReference(facts); slices.Contains(reference.ReasonCodes, "DEPRECIATION_APPLIED") {
				deviation := float64(sampler.DrawAnswer(facts, replica, 0).Form.PayoutCents)/float64(reference.PayoutCents) - 1
				sumOfSquares, count = sumOfSquares+deviation*deviation, count+1
			}
		}
		require.InEpsilon(t, expected, math.Sqrt(sumOfSquares/count), 0.04)
	}
}

func TestLatencyQuantiles(t *testing.T) {
	sampler := parseSampler(t, "models: {defaults: {latency: {min: 1s, median: 3s, p99: 8s, max: 10s}}}")
	var latencies []time.Duration
	for _, facts := range generateFacts(50_000) {
		latencies = append(latencies, sampler.DrawLatency(facts, 5, 0))
	}
	slices.Sort(latencies)
	require.Equal(t, time.Second, latencies[0])
	require.InEpsilon(t, 3, latencies[len(latencies)/2].Seconds(), 0.01)
	require.InEpsilon(t, 8, latencies[len(latencies)*99/100].Seconds(), 0.03)
	require.Equal(t, 10*time.Second, latencies[len(latencies)-1])
}

func TestSetFamilyRampsAndRollsOut(t *testing.T) {
	sampler, list := parseSampler(t, `
models: {defaults: {correlation: 1}}
events:
  - {at: 60s, set_family: {name: a, divergence: 0.25, prompt_version: v2, ramp: 60s}}
  - {at: 200s, set_family: {name: b, prompt_version: v3, rollout: 30s}}`), generateFacts(20_000)
	for seconds, expected := range map[time.Duration]float64{59: 0.03, 90: 0.14, 120: 0.25, 500: 0.25} {
		requireRate(t, expected, countDivergent(sampler, list, seconds*time.Second, 1), len(list))
	}
	requireRate(t, 0.03, countDivergent(sampler, list, 120*time.Second, 4), len(list))
	var versions []string
	for replica := 3; replica <= 7; replica++ {
		versions = append(versions, sampler.DrawAnswer(list[0], replica, 215*time.Second).PromptVersion)
	}
	require.Equal(t, []string{"v2", "v3", "v3", "v1", "v1"}, versions)
}

func TestRawTextCanonicalizesToTheDrawnAnswer(t *testing.T) {
	sampler := parseSampler(t, "models: {rationale_bytes: 200, defaults: {divergence: 0.3, malformed_rate: 0.2}}")
	list, failureCounts, malformedCount := generateFacts(20_000), make(map[error]int), 0
	for index, facts := range list {
		answer := sampler.DrawAnswer(facts, index%13, 0)
		text := sampler.RenderReply(facts, answer, uint64(index))
		form, err := claim.Canonicalize(text, policy)
		if answer.Malformed {
			require.True(t, err != nil || policy.Check(facts, form) != nil, string(text))
			failureCounts[err]++
			malformedCount++
			continue
		}
		require.NoError(t, err, string(text))
		require.Equal(t, answer.Form, form)
		require.NoError(t, policy.Check(facts, form))
	}
	requireRate(t, 0.2, malformedCount, len(list))
	for _, kind := range []error{nil, claim.ErrTruncatedJSON, claim.ErrInvalidJSON} {
		require.Positive(t, failureCounts[kind], "%v", kind)
	}
}

func TestRationalesCompressLikeProse(t *testing.T) {
	sampler := parseSampler(t, "")
	var corpus []byte
	for index, facts := range generateFacts(200) {
		corpus = append(corpus, sampler.RenderReply(facts, sampler.DrawAnswer(facts, 0, 0), uint64(index))...)
	}
	require.InEpsilon(t, 200*20_000, len(corpus), 0.01)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.EncoderLevelFromZstd(3)))
	require.NoError(t, err)
	ratio := float64(len(corpus)) / float64(len(encoder.EncodeAll(corpus, nil)))
	t.Logf("compression ratio: %.3f", ratio)
	require.LessOrEqual(t, ratio, 2.5)
	require.Greater(t, ratio, 2.35)
}

func TestModelWaitsAndVariesItsWording(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sampler, start := parseSampler(t, "events: [{at: 1h, set_family: {name: a, outage: true}}]"), time.Now()
		replicaModel, subject := sampler.NewModel(0, func() time.Duration { return time.Since(start) }), GenerateClaim(1, 1, 100)
		first, err := replicaModel.Ask(t.Context(), model.Call{Claim: subject, Policy: policy})
		require.NoError(t, err)
		require.Equal(t, sampler.DrawLatency(new(subject.GetFacts()), 0, 0), time.Since(start))
		second, err := replicaModel.Ask(t.Context(), model.Call{Claim: subject, Policy: policy})
		require.NoError(t, err)
		require.NotEqual(t, first.Text, second.Text)

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err = replicaModel.Ask(ctx, model.Call{Claim: subject, Policy: policy})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.Sleep(time.Hour)
		_, err = replicaModel.Ask(t.Context(), model.Call{Claim: subject, Policy: policy})
		require.ErrorIs(t, err, ErrOutage)
	})
}

func BenchmarkDrawAnswer(b *testing.B) {
	sampler, facts := parseSampler(b, ""), generateFacts(1)[0]
	for b.Loop() {
		facts.Attempt++
		sampler.DrawAnswer(facts, 3, 0)
	}
}

func BenchmarkRenderReply(b *testing.B) {
	for _, size := range []int{200, 20_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			sampler, facts := parseSampler(b, fmt.Sprintf("models: {rationale_bytes: %d}", size)), generateFacts(1)[0]
			answer := sampler.DrawAnswer(facts, 0, 0)
			for wordingSeed := uint64(0); b.Loop(); wordingSeed++ {
				sampler.RenderReply(facts, answer, wordingSeed)
			}
		})
	}
}
