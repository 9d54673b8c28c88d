package clustersim

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

var (
	corpusDirectory = flag.String("corpus", "", "directory in which TestSearch keeps its best plans, and from which it resumes")
	searchDuration  = flag.Duration("search-time", 10*time.Minute, "duration of TestSearch")
	planPath        = flag.String("plan", "", "file of the corpus that TestPlan runs")
)

// TestSearch looks for the worst attack of four replicas:
//
//	go test ./internal/sim/clustersim -run 'TestSearch$' -timeout 0 -v -corpus DIRECTORY -search-time 1h
func TestSearch(t *testing.T) {
	if *corpusDirectory == "" {
		t.Skip("-corpus is not set")
	}
	ctx, cancel := context.WithTimeout(t.Context(), *searchDuration)
	defer cancel()
	c, err := runSearch(ctx, *corpusDirectory, rand.Uint64())
	require.NoError(t, err)
	for _, objective := range slices.Sorted(maps.Keys(c.best)) {
		ranked := c.rankResults(objective)
		for _, result := range ranked[:min(len(ranked), 3)] {
			t.Logf("%s: %.4g %q", c.buildPath(objective, result.Plan), objectives[objective](result), result.listFailures())
		}
	}
	t.Logf("%d of %d plans exceed a bound, and %d of those fail a check or lose a ballot", c.failureCount, c.runCount, c.countingFailureCount)
	require.Zero(t, c.failureCount)
}

// TestPlan repeats one plan of a corpus:
//
//	go test ./internal/sim/clustersim -run 'TestPlan$' -v -plan FILE -trace-events
func TestPlan(t *testing.T) {
	if *planPath == "" {
		t.Skip("-plan is not set")
	}
	plan, err := readPlan(*planPath)
	require.NoError(t, err)
	result := evaluatePlan(plan, buildOptions(plan.Seed, 0))
	t.Logf("%+v", result)
	require.Empty(t, result.listFailures())
}

func TestSearchResumesFromCorpus(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	stored := &corpus{directory: t.TempDir(), best: map[string]map[string]planResult{}}
	plan := stored.drawCandidate(rand.New(rand.NewPCG(1, 0)))
	plan.BurstCount, plan.LoadDuration = 0, 2*peakClaimInterval
	require.NoError(t, stored.addResult(evaluatePlan(plan, Options{})))
	require.Zero(t, stored.failureCount)
	require.NotEmpty(t, stored.best["admission"])

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	resumed, err := runSearch(ctx, stored.directory, 0)
	require.NoError(t, err)
	require.Equal(t, stored.best, resumed.best)
}

// The search found these plans, which paused ordering for 2.0 and 1.5 s, prevented a revote, and lost
// a dissent. journal/attack-search.md describes them. The last has the longest known wait.
func TestSearchedPlansKeepOutcomesAndOrdering(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, name := range []string{"released-backlog", "late-leaders", "retracted-ballot", "starved-dissenter", "spaced-fetches", "false-statuses"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan, err := readPlan(filepath.Join("testdata", name+".json"))
			require.NoError(t, err)
			result, err := runPlan(plan, Options{})
			require.NoError(t, err)
			require.Empty(t, result.listFailures())
			require.Less(t, result.MaxPause, 1250*time.Millisecond)
		})
	}
}
