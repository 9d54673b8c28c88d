package simmodel

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// The expected values are those of the published answers that docs/reference/benchmarking.md describes.
func TestHardClaimsDisagreeAsRealModelsDo(t *testing.T) {
	const claimCount = 20_000
	loaded, err := scenario.Load("../../../scenarios/hard-claims/healthy.yaml")
	require.NoError(t, err)
	sampler, policy := NewSampler(loaded), checker.GetDefaultPolicy()
	var dissentShare, splitShare, rivalShare, wrongShare, splitLogLatency float64
	for index := range uint64(claimCount) {
		facts := GenerateClaim(1, index, 0).GetFacts()
		var groups [][]int
		var answers []Answer
		for replica := range sampler.replicas {
			answers = append(answers, sampler.DrawAnswer(&facts, replica, 0))
			group := slices.IndexFunc(groups, func(members []int) bool {
				return decision.Agree(&answers[members[0]].Form, &answers[replica].Form, policy)
			})
			if group < 0 {
				group, groups = len(groups), append(groups, nil)
			}
			groups[group] = append(groups[group], replica)
		}
		slices.SortStableFunc(groups, func(a, b []int) int { return len(b) - len(a) })
		dissentShare += float64(len(answers)-len(groups[0])) / float64(len(answers)) / claimCount
		if len(groups[0]) < 9 {
			splitShare += 1.0 / claimCount
			splitLogLatency += math.Log(sampler.DrawLatency(&facts, 0, 0).Seconds()/2) / claimCount
		} else if answers[groups[0][0]].Divergent {
			wrongShare += 1.0 / claimCount
		}
		if slices.ContainsFunc(groups[1:], func(members []int) bool {
			return sampler.replicas[members[0]].family != sampler.replicas[slices.Max(members)].family
		}) {
			rivalShare += 1.0 / claimCount
		}
	}
	require.InEpsilonSlice(t, []float64{0.034, 0.026, 0.047, 0.017}, []float64{dissentShare, splitShare, rivalShare, wrongShare}, 0.15)
	require.InDelta(t, 0.22, splitLogLatency/splitShare, 0.08)
}

func loadTrace(t *testing.T, content string) (*scenario.Scenario, error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "trace.jsonl"), []byte(content), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scenario.yaml"), []byte("models: {trace: trace.jsonl}"), 0o600))
	return scenario.Load(filepath.Join(directory, "scenario.yaml"))
}

func TestTraceDeterminesAnswersAndLatencies(t *testing.T) {
	loaded, err := loadTrace(t, "\uFEFF"+`{"answers":[0,0,0,0,0,0,0,0,0,0,0,0,0],"lengths":[100,1,1,1,1,1,1,1,1,1,1,1,1]}`+"\r\n\r\n"+
		`{"answers":[1,0,0,0,1,2,2,-1,0,0,0,0,0],"lengths":[200,1,1,1,1,1,1,1,1,1,1,1,1]}`)
	require.NoError(t, err)
	sampler := NewSampler(loaded)
	var hardCount, hardLogLatency float64
	for index := range uint64(2000) {
		facts := GenerateClaim(1, index, 0).GetFacts()
		drawForm := func(replica, callIndex int) claim.Form {
			return sampler.DrawCallAnswer(&facts, replica, 0, callIndex).Form
		}
		require.Equal(t, sampler.GetReference(&facts), drawForm(12, 0))
		require.Equal(t, sampler.GetReference(&facts), drawForm(0, 1), "a further call uses another column of the family")
		if !sampler.DrawAnswer(&facts, 7, 0).Malformed {
			continue
		}
		require.Equal(t, drawForm(0, 0), drawForm(4, 0))
		require.Equal(t, drawForm(5, 0), drawForm(4, 1))
		require.NotContains(t, []claim.Form{drawForm(12, 0), drawForm(5, 0)}, drawForm(0, 0))
		require.NoError(t, checker.GetDefaultPolicy().Check(&facts, drawForm(0, 0)))
		require.NoError(t, checker.GetDefaultPolicy().Check(&facts, drawForm(5, 0)))
		hardCount, hardLogLatency = hardCount+1, hardLogLatency+math.Log(sampler.DrawLatency(&facts, 0, 0).Seconds())
	}
	require.InDelta(t, 1000, hardCount, 80)
	require.InEpsilon(t, 2*math.Sqrt2, math.Exp(hardLogLatency/hardCount), 0.05)
}

func TestInvalidTraceNamesItsLine(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                    "has no lines",
		"\n{\"answers\":[0],\"lengths\":[1]}": "trace.jsonl:2: has 1 answers and 1 lengths, but models.families has 13 replicas",
		`{"answers":[-2,0,0,0,0,0,0,0,0,0,0,0,0],"lengths":[1,1,1,1,1,1,1,1,1,1,1,1,1]}`: "trace.jsonl:1: answers must be between -1 and",
	} {
		_, err := loadTrace(t, content)
		require.ErrorContains(t, err, expected)
	}
}
