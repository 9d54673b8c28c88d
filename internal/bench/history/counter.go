package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// counterWindow is the number of increments that one Porcupine search covers.
const counterWindow = 4

// increment takes a counter from index to index+1 at some instant of its interval.
type increment struct {
	calledAt, returnedAt time.Duration
	description          fmt.Stringer
}

// observation found the counter between lowest and highest at some instant of its interval.
type observation struct {
	calledAt, returnedAt time.Duration
	lowest, highest      int
	description          fmt.Stringer
}

// counterStep is a Porcupine input: it requires a value in its range and then adds delta.
type counterStep struct {
	lowest, highest, delta int
	description            fmt.Stringer
}

// findCounterAnomaly checks that a counter which starts at 0 is linearizable. If it is not,
// findCounterAnomaly returns operations that have no linearization.
//
// A hot history has hundreds of concurrent operations, and Porcupine's search is exponential
// in that number. But a counter only grows, so it is linearizable exactly if, for each value,
// the instant of reaching that value fits between the last operation to start that saw less
// and the first to return that saw as much. Only these two observations of each increment matter,
// and increments can be searched in windows.
func findCounterAnomaly(increments []increment, observations []observation) []string {
	// A later increment observes the earlier ones, which ties the windows together.
	for index, step := range increments {
		observations = append(observations, observation{step.calledAt, step.returnedAt, index + 1, index + 1, step.description})
	}
	firstAbove, lastBelow := selectBoundingObservations(len(increments), observations)
	for first := 0; first < len(increments); first += counterWindow {
		end := min(first+counterWindow, len(increments))
		var operations []porcupine.Operation
		for index := first; index < end; index++ {
			step := increments[index]
			operations = append(operations, newOperation(step.calledAt, step.returnedAt, counterStep{index, index, 1, step.description}))
		}
		for _, bounding := range slices.Concat(slices.Compact(firstAbove[first:end]), slices.Compact(lastBelow[first:end])) {
			if bounding != nil {
				// Values outside the window are projected onto its ends.
				step := counterStep{min(bounding.lowest, end), max(bounding.highest, first), 0, bounding.description}
				operations = append(operations, newOperation(bounding.calledAt, bounding.returnedAt, step))
			}
		}
		if !porcupine.CheckOperations(newCounterModel(first), operations) {
			return describeOperations(operations)
		}
	}
	return nil
}

// selectBoundingObservations returns, for each increment, the first observation to return that includes
// it and the last observation to start that excludes it.
func selectBoundingObservations(incrementCount int, observations []observation) (firstAbove, lastBelow []*observation) {
	firstAbove, lastBelow = make([]*observation, incrementCount), make([]*observation, incrementCount)
	offerAbove := func(index int, candidate *observation) {
		if index >= 0 && candidate != nil && (firstAbove[index] == nil || candidate.returnedAt < firstAbove[index].returnedAt) {
			firstAbove[index] = candidate
		}
	}
	offerBelow := func(index int, candidate *observation) {
		if index < incrementCount && candidate != nil && (lastBelow[index] == nil || candidate.calledAt > lastBelow[index].calledAt) {
			lastBelow[index] = candidate
		}
	}
	for index := range observations {
		offerAbove(observations[index].lowest-1, &observations[index])
		offerBelow(observations[index].highest, &observations[index])
	}
	for index := range incrementCount {
		offerBelow(index+1, lastBelow[index])
		offerAbove(incrementCount-index-2, firstAbove[incrementCount-index-1])
	}
	return firstAbove, lastBelow
}

func newOperation(calledAt, returnedAt time.Duration, step counterStep) porcupine.Operation {
	return porcupine.Operation{Call: int64(calledAt), Return: int64(returnedAt), Input: step}
}

func newCounterModel(initialValue int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initialValue },
		Step: func(state, input, _ any) (bool, any) {
			value, step := state.(int), input.(counterStep)
			return step.lowest <= value && value <= step.highest, value + step.delta
		},
	}
}

func describeOperations(operations []porcupine.Operation) []string {
	var descriptions []string
	for _, operation := range operations {
		if description := operation.Input.(counterStep).description.String(); !slices.Contains(descriptions, description) {
			descriptions = append(descriptions, description)
		}
	}
	return descriptions
}
