package clustersim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxPlansPerObjective bounds the corpus, and so the time that resuming takes.
const maxPlansPerObjective = 24

// objectives are the quantities that the search maximizes. The admission delay and spread, the disputed commits,
// the traffic and the CPU time have no bound of their own, but they rise before a bound is exceeded.
var objectives = map[string]func(planResult) float64{
	"wait":      func(r planResult) float64 { return r.MaxWait.Seconds() },
	"localwait": planResult.getLocalWait,
	"pause":     func(r planResult) float64 { return r.MaxPause.Seconds() },
	"admission": func(r planResult) float64 { return r.MaxAdmissionDelay.Seconds() },
	"spread":    func(r planResult) float64 { return r.MaxAdmissionSpread.Seconds() },
	"disputed":  func(r planResult) float64 { return float64(r.DisputedCommitCount) },
	"mismatch":  func(r planResult) float64 { return float64(len(r.Mismatches) + r.FalselySlow.Count()) },
	"traffic":   func(r planResult) float64 { return float64(r.MaxSentBytes) / r.Duration.Seconds() },
	"cpu":       func(r planResult) float64 { return r.MaxCPUTime.Seconds() / r.Duration.Seconds() },
	"violation": func(r planResult) float64 { return min(float64(len(r.Violation)), 1) },
}

// planResult is an element of the corpus.
type planResult struct {
	Plan attackPlan
	measurement
	Violation string
}

func evaluatePlan(plan attackPlan, options Options) planResult {
	result, err := runPlan(plan, options)
	if err != nil {
		return planResult{Plan: plan, Violation: err.Error()}
	}
	return planResult{Plan: plan, measurement: result}
}

// getLocalWait is 0 across sites, so that those plans do not displace the ones on a local network.
func (r planResult) getLocalWait() float64 {
	if r.IsMultiSite {
		return 0
	}
	return r.MaxWait.Seconds()
}

func (r planResult) listFailures() []string {
	if r.Violation != "" {
		return []string{r.Violation}
	}
	return r.measurement.listFailures()
}

// computeScore discounts each rule, so that the search drops the rules that add nothing.
func (r planResult) computeScore(objective string) float64 {
	return objectives[objective](r) * (1 - 0.002*float64(len(r.Plan.Rules)))
}

// describeActions names the set of actions that the plan uses.
func (p attackPlan) describeActions() string {
	names := []string{"vote"}
	for _, rule := range p.Rules {
		names = append(names, string(rule.Action))
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), "-")
}

// corpus keeps the best plan for each objective and set of actions, so that one strong attack does
// not displace the others. The plan is in the file OBJECTIVE.ACTIONS.json of directory.
type corpus struct {
	directory string
	mutex     sync.Mutex
	// best is indexed by objective and then by attackPlan.describeActions.
	best     map[string]map[string]planResult
	runCount int
	// countingFailureCount is the part of failureCount that is more than a long wait or pause.
	failureCount, countingFailureCount int
}

// runSearch mutates plans on all cores until ctx ends. It first evaluates the plans in directory
// again, because the code may have changed since they were stored.
func runSearch(ctx context.Context, directory string, seed uint64) (*corpus, error) {
	c := &corpus{directory: directory, best: map[string]map[string]planResult{}}
	if err := c.loadPlans(); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for worker := range runtime.GOMAXPROCS(0) {
		random := rand.New(rand.NewPCG(seed, uint64(worker)))
		group.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = c.addResult(evaluatePlan(c.drawCandidate(random), Options{}))
			}
			return err
		})
	}
	return c, errors.Join(group.Wait(), c.removeObsoleteFiles())
}

func (c *corpus) loadPlans() error {
	if err := os.MkdirAll(c.directory, 0o755); err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(c.directory, "*.json"))
	if err != nil {
		return err
	}
	plansBySeed := map[uint64]attackPlan{}
	for _, path := range paths {
		plan, err := readPlan(path)
		if err != nil {
			return err
		}
		plansBySeed[plan.Seed] = plan
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, plan := range plansBySeed {
		group.Go(func() error { return c.addResult(evaluatePlan(plan, Options{})) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.removeObsoleteFiles()
}

// removeObsoleteFiles deletes the files of the plans that are no longer among the best.
func (c *corpus) removeObsoleteFiles() error {
	for objective := range objectives {
		paths, err := filepath.Glob(filepath.Join(c.directory, objective+".*.json"))
		for _, path := range paths {
			if _, isKept := c.best[objective][strings.Split(filepath.Base(path), ".")[1]]; !isKept && err == nil {
				err = os.Remove(path)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readPlan(path string) (attackPlan, error) {
	var stored planResult
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err != nil {
		return attackPlan{}, fmt.Errorf("read the plan in %s: %w", path, err)
	}
	return stored.Plan, nil
}

// drawCandidate returns a new plan, or a mutation of the best of a few plans for one objective.
func (c *corpus) drawCandidate(random *rand.Rand) attackPlan {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	objective := drawElement(random, []string{"wait", "wait", "wait", "localwait", "localwait", "pause", "admission", "spread", "disputed", "disputed", "mismatch", "traffic", "cpu"})
	ranked := c.rankResults(objective)
	if len(ranked) == 0 || random.IntN(6) == 0 {
		return drawPlan(random)
	}
	parent := ranked[min(random.IntN(len(ranked)), random.IntN(len(ranked)), random.IntN(len(ranked)))]
	return mutatePlan(random, parent.Plan, drawElement(random, ranked).Plan)
}

// rankResults returns the results for objective, the best first.
func (c *corpus) rankResults(objective string) []planResult {
	return slices.SortedFunc(maps.Values(c.best[objective]), func(left, right planResult) int {
		return cmp.Compare(right.computeScore(objective), left.computeScore(objective))
	})
}

func (c *corpus) buildPath(objective string, plan attackPlan) string {
	return filepath.Join(c.directory, objective+"."+plan.describeActions()+".json")
}

func (c *corpus) addResult(result planResult) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runCount++
	if len(result.listFailures()) > 0 {
		c.failureCount++
	}
	if result.Violation != "" || len(result.listCountingFailures()) > 0 {
		c.countingFailureCount++
	}
	actions := result.Plan.describeActions()
	for objective := range objectives {
		previous, isKnown := c.best[objective][actions]
		if score := result.computeScore(objective); !(score > 0) || isKnown && score <= previous.computeScore(objective) {
			continue
		}
		if c.best[objective] == nil {
			c.best[objective] = map[string]planResult{}
		}
		c.best[objective][actions] = result
		if ranked := c.rankResults(objective); len(ranked) > maxPlansPerObjective {
			delete(c.best[objective], ranked[maxPlansPerObjective].Plan.describeActions())
		}
		if _, isKept := c.best[objective][actions]; !isKept {
			continue
		}
		if err := os.WriteFile(c.buildPath(objective, result.Plan), requireValue(json.Marshal(result)), 0o644); err != nil {
			return err
		}
	}
	return nil
}
