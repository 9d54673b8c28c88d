package simmodel

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/sim/scenario"
)

// parameters is a replica's profile at one time.
type parameters struct {
	scenario.Profile
	isInOutage bool
}

// transition changes a replica's parameters linearly during [start, start+ramp].
type transition struct {
	start, ramp time.Duration
	from, to    parameters
}

// timeline holds a replica's transitions by start. The first holds its initial parameters.
type timeline []transition

// newTimeline applies the set_family events of s to one member of family.
func newTimeline(s *scenario.Scenario, family *scenario.Family, member int) timeline {
	var events []scenario.Event
	for _, event := range s.Events {
		if event.SetFamily != nil && event.SetFamily.Name == family.Name {
			event.At += event.SetFamily.Rollout / time.Duration(len(family.Temperatures)) * time.Duration(member)
			events = append(events, event)
		}
	}
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })

	target := parameters{Profile: family.ApplyTo(s.Models.Defaults)}
	result := timeline{{to: target}}
	for _, event := range events {
		target.Profile = event.SetFamily.ApplyTo(target.Profile)
		if event.SetFamily.Outage != nil {
			target.isInOutage = *event.SetFamily.Outage
		}
		result = append(result, transition{start: event.At, ramp: event.SetFamily.Ramp, from: result.getParameters(event.At), to: target})
	}
	return result
}

func (t timeline) getParameters(elapsed time.Duration) parameters {
	index := len(t) - 1
	for index > 0 && t[index].start > elapsed {
		index--
	}
	current := &t[index]
	if current.ramp == 0 || elapsed >= current.start+current.ramp {
		return current.to
	}
	progress := float64(elapsed-current.start) / float64(current.ramp)
	from, result := &current.from, current.to
	result.Divergence = interpolateValue(from.Divergence, result.Divergence, progress)
	result.Correlation = interpolateValue(from.Correlation, result.Correlation, progress)
	result.MalformedRate = interpolateValue(from.MalformedRate, result.MalformedRate, progress)
	result.AmountJitter = interpolateValue(from.AmountJitter, result.AmountJitter, progress)
	result.ErrorPersistence = interpolateValue(from.ErrorPersistence, result.ErrorPersistence, progress)
	result.LatencyPersistence = interpolateValue(from.LatencyPersistence, result.LatencyPersistence, progress)
	result.FastErrorBias = interpolateValue(from.FastErrorBias, result.FastErrorBias, progress)
	result.Latency = scenario.Latency{
		Min:    interpolateValue(from.Latency.Min, result.Latency.Min, progress),
		Median: interpolateValue(from.Latency.Median, result.Latency.Median, progress),
		P99:    interpolateValue(from.Latency.P99, result.Latency.P99, progress),
		Max:    interpolateValue(from.Latency.Max, result.Latency.Max, progress),
	}
	return result
}

func interpolateValue[T float64 | time.Duration](from, to T, progress float64) T {
	return from + T(float64(to-from)*progress)
}
