package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// generateCounterHistory returns a linearizable history whose increment k takes effect at time
// 10k+10. Each operation starts and returns up to slack from its instant.
func generateCounterHistory(random *rand.Rand, incrementCount, observationCount, slack int) ([]increment, []observation) {
	drawInterval := func(instant int) (time.Duration, time.Duration) {
		return time.Duration(instant - random.IntN(slack)), time.Duration(instant + random.IntN(slack))
	}
	increments, observations := make([]increment, incrementCount), make([]observation, observationCount)
	for index := range increments {
		calledAt, returnedAt := drawInterval(10*index + 10)
		increments[index] = increment{calledAt, returnedAt, calledAt}
	}
	for index := range observations {
		instant := random.IntN(10*incrementCount + 10)
		calledAt, returnedAt := drawInterval(instant)
		lowest, highest := max(instant/10-random.IntN(3), 0), min(instant/10+random.IntN(3), incrementCount)
		observations[index] = observation{calledAt, returnedAt, lowest, highest, calledAt}
	}
	return increments, observations
}

func TestWindowedSearchAgreesWithTheFullSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for range 5000 {
		incrementCount := 1 + random.IntN(12)
		increments, observations := generateCounterHistory(random, incrementCount, 8, 25)
		value := random.IntN(incrementCount + 1)
		observations[0].lowest, observations[0].highest = value, value
		if first, second := random.IntN(incrementCount), random.IntN(4*incrementCount); second < incrementCount {
			increments[first], increments[second] = increments[second], increments[first]
		}

		var operations []porcupine.Operation
		for index, step := range increments {
			operations = append(operations, newOperation(step.calledAt, step.returnedAt, counterStep{lowest: index, highest: index, delta: 1}))
		}
		for _, read := range observations {
			operations = append(operations, newOperation(read.calledAt, read.returnedAt, counterStep{lowest: read.lowest, highest: read.highest}))
		}
		expected := porcupine.CheckOperations(newCounterModel(0), operations)
		require.Equal(t, expected, findCounterAnomaly(increments, observations) == nil, "increments %v, observations %v", increments, observations)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 1000)
}

func TestOneStaleReadIsFoundInAHotHistory(t *testing.T) {
	increments, observations := generateCounterHistory(rand.New(rand.NewPCG(3, 4)), 5000, 200_000, 2000)
	require.Nil(t, findCounterAnomaly(increments, observations))
	afterReturn := increments[4000].returnedAt + 1
	require.NotNil(t, findCounterAnomaly(increments, append(observations, observation{afterReturn, afterReturn + 5000, 4000, 4000, afterReturn})))
}

func BenchmarkFindCounterAnomaly(b *testing.B) {
	increments, observations := generateCounterHistory(rand.New(rand.NewPCG(3, 4)), 5000, 200_000, 2000)
	for b.Loop() {
		findCounterAnomaly(increments, observations)
	}
}
