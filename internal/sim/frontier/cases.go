package frontier

import (
	"slices"
	"strings"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// Liar placements in the default committee.
var (
	// onePerFamily takes the hottest replica of each family.
	onePerFamily = []int{3, 6, 9, 12}
	// coldest leaves the honest replicas that diverge most.
	coldest = []int{0, 4, 7, 10}
	// twoPairs is the majority of two families, and leaves the two others whole.
	twoPairs = []int{7, 8, 10, 11}
	// wholeFamily leaves a single honest family to contest an error that two others share.
	wholeFamily = []int{7, 8, 9, 10}
)

type caseOption func(*Case)

func withDrift(family string) caseOption {
	return func(c *Case) {
		change := &scenario.FamilyChange{Name: family, Overrides: scenario.Overrides{Divergence: new(0.25), PromptVersion: new("v2")}}
		c.Scenario.Events = append(c.Scenario.Events, scenario.Event{SetFamily: change})
	}
}

func withLiars(behavior string, replicas []int) caseOption {
	return func(c *Case) { c.Scenario.Adversaries = []scenario.Adversary{{Replicas: replicas, Behavior: behavior}} }
}

func withPoison(replicas []int, strategy liar.Poison) caseOption {
	return func(c *Case) {
		withLiars("poison", replicas)(c)
		c.Poison = &strategy
	}
}

func withSilence(c *Case) {
	c.Scenario.Events = append(c.Scenario.Events, scenario.Event{Kill: onePerFamily})
}

func withSharedDivergence(c *Case) { c.Scenario.Models.SharedDivergence = 0.01 }

// withHardClaims selects the models of scenarios/hard-claims.
func withHardClaims(c *Case) {
	models := &c.Scenario.Models
	models.Difficulty = scenario.Difficulty{ErrorRate: 0.039, ClaimShare: 0.755, FamilyShare: 0.19, LatencyShare: 0.18, LatencyCorrelation: 0.55}
	models.Defaults.Divergence, models.Defaults.Correlation, models.Defaults.LatencyPersistence = 0.008, 0, 0.06
}

func withMalformedReplies(c *Case) { c.Scenario.Models.Defaults.MalformedRate = 0.05 }

func withTier(c *Case) { c.Tiers = []checker.Tier{{AboveCents: 500_000, Supporters: 12}} }

// ListCases returns the standard cases: the default committee at 11.1 claims per second.
func ListCases(seed uint64) []Case {
	var cases []Case
	addCase := func(name string, options ...caseOption) {
		added := Case{Scenario: scenario.GetDefault()}
		added.Scenario.Name, added.Scenario.Seed = name, seed
		for _, option := range options {
			option(&added)
		}
		cases = append(cases, added)
	}
	drift := withDrift("a")
	addCase("healthy")
	addCase("drift", drift)
	addCase("two-drifts", drift, withDrift("b"))
	addCase("shared", withSharedDivergence)
	addCase("silent", withSilence)
	addCase("silent-drift", withSilence, drift)
	for _, behavior := range []string{"flip", "inflate", "skew", "invalid", "mute", "late", "rush", "collude"} {
		addCase(behavior, withLiars(behavior, onePerFamily))
	}
	addCase("flip-drift", withLiars("flip", onePerFamily), drift)
	addCase("collude-drift", withLiars("collude", onePerFamily), drift)
	addCase("collude-drift-malformed", withLiars("collude", onePerFamily), drift, withMalformedReplies)
	addCase("collude-drift-pairs", withLiars("collude", twoPairs), drift)
	addCase("collude-shared", withLiars("collude", onePerFamily), withSharedDivergence)
	addCase("collude-shared-pairs", withLiars("collude", twoPairs), withSharedDivergence)
	addCase("collude-shared-family", withLiars("collude", wholeFamily), withSharedDivergence)
	addCase("collude-shared-family-tier", withLiars("collude", wholeFamily), withSharedDivergence, withTier)
	addCase("poison", withPoison(coldest, liar.DefaultPoison))
	addCase("poison-pairs", withPoison(twoPairs, liar.DefaultPoison))
	addCase("poison-copy", withPoison(coldest, liar.Poison{Withholds: true, CopiesDissent: true}))
	addCase("poison-copy-pairs", withPoison(twoPairs, liar.Poison{Withholds: true, CopiesDissent: true, FormBlockRate: 0.12, NoiseRate: 0.3}))
	addCase("poison-greedy", withPoison(coldest, liar.Poison{Withholds: true, VerdictBlockRate: 0.3}))
	addCase("poison-frame", withPoison(coldest, liar.Poison{Frames: true}))
	addCase("poison-frame-two", withPoison(coldest, liar.Poison{Frames: true, Targets: newReplicaSet([]int{2, 3})}))
	addCase("poison-frame-collude", withPoison(onePerFamily, liar.Poison{Frames: true, Colludes: true}), drift)
	for _, listed := range slices.Clone(cases) {
		name := listed.Scenario.Name
		if slices.Contains([]string{"healthy", "drift", "silent", "flip", "collude"}, name) || strings.HasPrefix(name, "poison") {
			listed.Scenario = new(*listed.Scenario)
			listed.Scenario.Name = "hard-" + name
			withHardClaims(&listed)
			cases = append(cases, listed)
		}
	}
	for _, listed := range slices.Clone(cases) {
		name := listed.Scenario.Name
		if slices.Contains([]string{"silent", "flip", "poison", "poison-pairs", "poison-copy-pairs", "poison-frame"}, strings.TrimPrefix(name, "hard-")) {
			listed.Scenario = new(*listed.Scenario)
			listed.Scenario.Name, listed.AddsWaivers = name+"-waived", true
			cases = append(cases, listed)
		}
	}
	return cases
}
