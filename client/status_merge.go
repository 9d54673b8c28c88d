package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/record"
)

// decodeStatusReport passes a node's JSON through record.Status, so that each value that mergeStatus can
// select has the type and the range of its member.
func decodeStatusReport(encoded []byte) (report any, err error) {
	var status record.Status
	if err := jsonbound.Unmarshal(encoded, &status); err != nil {
		return nil, err
	}
	if encoded, err = json.Marshal(status); err != nil {
		return nil, err
	}
	err = json.Unmarshal(encoded, &report)
	return report, err
}

func mergeStatus(reports []any, witnessCount int) (record.Status, error) {
	var status record.Status
	merged, err := mergeValues(reports, witnessCount)
	if err != nil {
		return status, err
	}
	encoded, err := json.Marshal(merged)
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal(encoded, &status); err != nil {
		return status, err
	}
	return status, nil
}

var errNoAgreement = errors.New("no value has enough witnesses")

// mergeValues combines decoded JSON values, of which fewer than witnessCount are false. nil stands
// for an absent value. Nodes report at different commits, so equal reports cannot be required.
func mergeValues(values []any, witnessCount int) (any, error) {
	var (
		objects []map[string]any
		arrays  [][]any
		numbers []float64
		times   []time.Time
		counts  = map[any]int{}
	)
	for _, value := range values {
		switch typed := value.(type) {
		case map[string]any:
			objects = append(objects, typed)
		case []any:
			arrays = append(arrays, typed)
		case float64:
			numbers = append(numbers, typed)
		case string:
			// Free text, such as a version, can look like a time. Only one that encodes to the same text is safe to select.
			if instant, err := time.Parse(time.RFC3339, typed); err == nil && instant.UTC().Format(time.RFC3339Nano) == typed {
				times = append(times, instant)
			}
			counts[value]++
		default:
			counts[value]++
		}
	}
	switch {
	case len(objects) >= witnessCount:
		return mergeObjects(objects, witnessCount)
	case len(arrays) >= witnessCount:
		return mergeArrays(arrays, witnessCount)
	case len(numbers) >= witnessCount:
		return findBoundedMedian(numbers, witnessCount, cmp.Compare)
	case len(times) >= witnessCount:
		return findBoundedMedian(times, witnessCount, time.Time.Compare)
	}
	var mostCommon any
	for value, count := range counts {
		if count > counts[mostCommon] {
			mostCommon = value
		}
	}
	if counts[mostCommon] < witnessCount {
		return nil, errNoAgreement
	}
	return mostCommon, nil
}

// findBoundedMedian returns the median if witnessCount values are at most, and as many at least, it.
func findBoundedMedian[Value any](values []Value, witnessCount int, compare func(a, b Value) int) (median Value, err error) {
	slices.SortFunc(values, compare)
	if compare(values[len(values)-witnessCount], values[witnessCount-1]) < 0 {
		return median, errNoAgreement
	}
	return values[len(values)/2], nil
}

func mergeObjects(objects []map[string]any, witnessCount int) (any, error) {
	nameCounts := map[string]int{}
	for _, object := range objects {
		for name := range object {
			nameCounts[name]++
		}
	}
	merged := map[string]any{}
	for name, count := range nameCounts {
		if count < witnessCount && len(objects)-count >= witnessCount {
			continue
		}
		members := make([]any, len(objects))
		for position, object := range objects {
			members[position] = object[name]
		}
		var err error
		if merged[name], err = mergeValues(members, witnessCount); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func mergeArrays(arrays [][]any, witnessCount int) (any, error) {
	lengths := make([]float64, len(arrays))
	for position, array := range arrays {
		lengths[position] = float64(len(array))
	}
	length, err := findBoundedMedian(lengths, witnessCount, cmp.Compare)
	if err != nil {
		return nil, err
	}
	merged := make([]any, int(length))
	for index := range merged {
		var elements []any
		for _, array := range arrays {
			if index < len(array) {
				elements = append(elements, array[index])
			}
		}
		if merged[index], err = mergeValues(elements, witnessCount); err != nil {
			return nil, err
		}
	}
	return merged, nil
}
