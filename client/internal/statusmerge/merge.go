package statusmerge

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/record"
)

// MergeCurrentReports merges reports that follow equally many admin commands and exclusions, if a quorum reports
// at most that many. That quorum includes an honest signer of every certified record.
func MergeCurrentReports(reports []any, quorum, weakQuorumSize int) (_ record.Status, isMerged bool) {
	reportsByChangeCount := map[float64][]any{}
	for _, report := range reports {
		members := report.(map[string]any) // decodeStatusReport guarantees the types.
		changeCount := members["admin_sequence"].(float64) + float64(len(members["exclusion_records"].([]any)))
		reportsByChangeCount[changeCount] = append(reportsByChangeCount[changeCount], report)
	}
	reportCount := 0
	for _, changeCount := range slices.Sorted(maps.Keys(reportsByChangeCount)) {
		if reportCount += len(reportsByChangeCount[changeCount]); reportCount >= quorum {
			if status, err := MergeReports(reportsByChangeCount[changeCount], weakQuorumSize); err == nil {
				return status, true
			}
		}
	}
	return record.Status{}, false
}

// DecodeReport passes a node's JSON through record.Status, so that each value that MergeReports can
// select has the type and the range of its member.
func DecodeReport(encoded []byte) (report any, err error) {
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

// MergeReports combines results of DecodeReport, of which fewer than weakQuorumSize are false.
func MergeReports(reports []any, weakQuorumSize int) (record.Status, error) {
	var status record.Status
	merged, err := mergeValues(reports, weakQuorumSize)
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

var errNoAgreement = errors.New("no value has enough reports")

// mergeValues combines decoded JSON values, of which fewer than WeakQuorumSize are false. nil stands
// for an absent value. Nodes report at different commits, so equal reports cannot be required.
func mergeValues(values []any, weakQuorumSize int) (any, error) {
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
	// A report omits some numbers and objects if they are zero.
	if len(numbers) > 0 {
		numbers = append(numbers, make([]float64, counts[nil])...)
	}
	if len(objects) > 0 {
		objects = append(objects, make([]map[string]any, counts[nil])...)
	}
	switch {
	case len(objects) >= weakQuorumSize:
		return mergeObjects(objects, weakQuorumSize)
	case len(arrays) >= weakQuorumSize:
		return mergeArrays(arrays, weakQuorumSize)
	case len(numbers) >= weakQuorumSize:
		return findBoundedMedian(numbers, weakQuorumSize, cmp.Compare)
	case len(times) >= weakQuorumSize:
		return findBoundedMedian(times, weakQuorumSize, time.Time.Compare)
	}
	var mostCommon any
	for value, count := range counts {
		if count > counts[mostCommon] {
			mostCommon = value
		}
	}
	if counts[mostCommon] < weakQuorumSize {
		return nil, errNoAgreement
	}
	return mostCommon, nil
}

// findBoundedMedian returns the median if WeakQuorumSize values are at most, and as many at least, it.
func findBoundedMedian[Value any](values []Value, weakQuorumSize int, compare func(a, b Value) int) (median Value, err error) {
	slices.SortFunc(values, compare)
	if compare(values[len(values)-weakQuorumSize], values[weakQuorumSize-1]) < 0 {
		return median, errNoAgreement
	}
	return values[len(values)/2], nil
}

func mergeObjects(objects []map[string]any, weakQuorumSize int) (any, error) {
	nameCounts := map[string]int{}
	for _, object := range objects {
		for name := range object {
			nameCounts[name]++
		}
	}
	merged := map[string]any{}
	for name, count := range nameCounts {
		if count < weakQuorumSize && len(objects)-count >= weakQuorumSize {
			continue
		}
		members := make([]any, len(objects))
		for position, object := range objects {
			members[position] = object[name]
		}
		if value, err := mergeValues(members, weakQuorumSize); err == nil {
			merged[name] = value
		} else if !slices.Contains(freeTextMembers, name) {
			return nil, err
		}
	}
	return merged, nil
}

// freeTextMembers are omitted from a status if too few reports agree on them. A faulty replica can change its
// versions in each commit, and each node has its own copy of the addresses.
var freeTextMembers = []string{"version", "prompt_version", "prompt_versions", "address"}

func mergeArrays(arrays [][]any, weakQuorumSize int) (any, error) {
	lengths := make([]float64, len(arrays))
	for position, array := range arrays {
		lengths[position] = float64(len(array))
	}
	length, err := findBoundedMedian(lengths, weakQuorumSize, cmp.Compare)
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
		if merged[index], err = mergeValues(elements, weakQuorumSize); err != nil {
			return nil, err
		}
	}
	return merged, nil
}
