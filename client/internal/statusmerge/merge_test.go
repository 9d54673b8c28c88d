package statusmerge

import (
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const (
	replicaCount = 7
	faultLimit   = 2
	quorum       = replicaCount - faultLimit
)

func TestMergedValueIsBoundedByHonestValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.Map(rapid.IntRange(0, 20), func(value int) float64 { return float64(value) })
		honest := rapid.SliceOfN(numbers, quorum-faultLimit, replicaCount-faultLimit).Draw(t, "honest")
		lie := rapid.OneOf(numbers.AsAny(), rapid.SampledFrom([]any{nil, "text", true, []any{1.0}, map[string]any{"a": 1.0}}))
		values := rapid.SliceOfN(lie, faultLimit, faultLimit).Draw(t, "lies")
		for _, value := range honest {
			values = append(values, value)
		}
		merged, err := mergeValues(values, faultLimit+1)
		if err != nil {
			require.Less(t, len(honest), quorum, "a quorum of honest reports always suffices")
			return
		}
		require.GreaterOrEqual(t, merged, slices.Min(honest))
		require.LessOrEqual(t, merged, slices.Max(honest))
	})
}

func TestTimesMergeAlthoughNoTwoAreEqual(t *testing.T) {
	merged, err := mergeValues([]any{"2027-01-01T00:00:01.5Z", "2099-01-01T00:00:00Z", "2027-01-01T00:00:01Z"}, 2)
	require.NoError(t, err)
	encoded, err := json.Marshal(merged)
	require.NoError(t, err)
	require.Equal(t, `"2027-01-01T00:00:01.5Z"`, string(encoded))
}

func TestStatusReportOfAnotherTypeIsRefusedAlone(t *testing.T) {
	for _, report := range []string{`{"commit_index":10.5}`, `{"epoch":-1}`, `{"replicas":[{"standing":"x"}]}`, `{"time":"2027-01-01T00:00:00+24:00"}`} {
		_, err := DecodeReport([]byte(report))
		require.Error(t, err, report)
	}
}
