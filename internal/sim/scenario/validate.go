package scenario

import (
	"math"
	"regexp"
	"slices"
	"strings"
)

// MaxNarrativeBytes leaves space for the other fields of a generated claim.
const MaxNarrativeBytes = 65_000

const (
	maxReplicaCount   = 64
	maxCommitteeCount = 1024
	maxRate           = 1_000_000
	maxClaimCount     = 10_000_000
	// maxRationaleBytes leaves space for the other fields of a reply.
	maxRationaleBytes = 250_000
	maxTemperature    = 2
	maxFastErrorBias  = 1000
	roundingError     = 1e-9
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,31}$`)

// validator retains the first failed requirement.
type validator struct {
	scenario *Scenario
	nodes    document
	err      error
}

func (v *validator) requireCondition(condition bool, key, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = v.nodes.newError(key, format, arguments...)
	}
}

func requireRange[T int | float64](v *validator, key string, value, minimum, maximum T) {
	v.requireCondition(minimum <= value && value <= maximum, key, "must be between %v and %v, got %v", minimum, maximum, value)
}

func (v *validator) validateScenario() error {
	v.requireCondition(v.scenario.Duration > 0, "duration", "must be positive")
	v.requireCondition(v.scenario.Expiry >= 0, "expiry", "must not be negative")
	v.requireCondition(v.scenario.EvictionDelay >= 0, "eviction_delay", "must not be negative")
	requireRange(v, "committees", v.scenario.Committees, 1, maxCommitteeCount)
	_, policyError := v.scenario.BuildPolicy()
	v.requireCondition(policyError == nil, "answer_window", "%v", policyError)
	v.validateWorkload(&v.scenario.Load)
	v.validateModels(&v.scenario.Models)
	for index, adversary := range v.scenario.Adversaries {
		key := formatElementKey("adversaries", index)
		v.validateNodes(key+".replicas", adversary.Replicas)
		v.requireCondition(slices.Contains(Behaviors, adversary.Behavior), key+".behavior", "must be one of %s, got %q", strings.Join(Behaviors, ", "), adversary.Behavior)
		v.requireCondition(adversary.Until == 0 || adversary.Until > adversary.From, key+".until", "must be after from (%v), got %v", adversary.From, adversary.Until)
	}
	v.validateEvents()
	return v.err
}

func (v *validator) validateWorkload(load *Workload) {
	requireRange(v, "load.rate", load.Rate, 0, maxRate)
	requireRange(v, "load.bulk_rate", load.BulkRate, 0, maxRate)
	requireRange(v, "load.max_in_flight", load.MaxInFlight, 1, maxClaimCount)
	requireRange(v, "load.narrative_bytes", load.NarrativeBytes, 0, MaxNarrativeBytes)
	requireRange(v, "load.duplicate_fraction", load.DuplicateFraction, 0, 1)
	requireRange(v, "load.conflict_fraction", load.ConflictFraction, 0, 1)
	requireRange(v, "load.amendment_fraction", load.AmendmentFraction, 0, 1)
	sum := load.DuplicateFraction + load.ConflictFraction + load.AmendmentFraction
	v.requireCondition(sum <= 1+roundingError, "load", "duplicate_fraction, conflict_fraction and amendment_fraction must sum to at most 1, got %.6g", sum)
	requireRange(v, "load.reads_per_claim", load.ReadsPerClaim, 0, maxRate)
	v.requireCondition(load.ZipfExponent > 1 && !math.IsInf(load.ZipfExponent, 0), "load.zipf_exponent", "must be finite and greater than 1, got %v", load.ZipfExponent)
}

func (v *validator) validateModels(models *Models) {
	requireRange(v, "models.rationale_bytes", models.RationaleBytes, 0, maxRationaleBytes)
	requireRange(v, "models.shared_divergence", models.SharedDivergence, 0, 1)
	v.requireCondition(models.SharedDivergence == 0 || len(models.Families) >= 2, "models.shared_divergence", "requires at least 2 families")
	v.validateDifficulty(models.Difficulty)
	v.requireCondition(models.TracePath == "" || models.Difficulty == Difficulty{}, "models.trace", "cannot be combined with models.difficulty")
	settingsError := models.Settings.Validate()
	v.requireCondition(settingsError == nil, "models.settings", "%v", settingsError)
	v.validateProfile("models.defaults", models.Defaults)
	replicaCount := len(v.scenario.ListReplicas())
	for index, family := range models.Families {
		key := formatElementKey("models.families", index)
		v.requireCondition(namePattern.MatchString(family.Name), key+".name", "must match %s, got %q", namePattern, family.Name)
		isDuplicate := slices.ContainsFunc(models.Families[:index], func(other Family) bool { return other.Name == family.Name })
		v.requireCondition(!isDuplicate, key+".name", "duplicate family %q", family.Name)
		v.requireCondition(len(family.Temperatures) > 0, key+".temperatures", "must have at least one entry")
		for member, temperature := range family.Temperatures {
			requireRange(v, formatElementKey(key+".temperatures", member), temperature, 0, maxTemperature)
		}
		v.validateProfile(key, family.ApplyTo(models.Defaults))
	}
	v.requireCondition(replicaCount >= 1 && replicaCount <= maxReplicaCount, "models.families", "must define 1 to %d replicas, got %d", maxReplicaCount, replicaCount)
}

func (v *validator) validateDifficulty(difficulty Difficulty) {
	requireRange(v, "models.difficulty.error_rate", difficulty.ErrorRate, 0, 1)
	requireRange(v, "models.difficulty.claim_share", difficulty.ClaimShare, 0, 1)
	requireRange(v, "models.difficulty.family_share", difficulty.FamilyShare, 0, 1)
	v.requireCondition(difficulty.ClaimShare+difficulty.FamilyShare <= 1+roundingError, "models.difficulty", "claim_share and family_share must sum to at most 1")
	requireRange(v, "models.difficulty.latency_share", difficulty.LatencyShare, 0, 1)
	requireRange(v, "models.difficulty.latency_correlation", difficulty.LatencyCorrelation, 0, 1)
}

func (v *validator) validateProfile(key string, profile Profile) {
	requireRange(v, key+".divergence", profile.Divergence, 0, 1)
	requireRange(v, key+".correlation", profile.Correlation, 0, 1)
	requireRange(v, key+".malformed_rate", profile.MalformedRate, 0, 1)
	requireRange(v, key+".amount_jitter", profile.AmountJitter, 0, 1)
	requireRange(v, key+".error_persistence", profile.ErrorPersistence, 0, 1)
	requireRange(v, key+".latency_persistence", profile.LatencyPersistence, 0, 1)
	requireRange(v, key+".fast_error_bias", profile.FastErrorBias, 0, maxFastErrorBias)
	requireRange(v, key+".slots", profile.SlotCount, 0, maxClaimCount)
	requireRange(v, key+".requests_per_minute", profile.RequestsPerMinute, 0, math.MaxInt32)
	requireRange(v, key+".tokens_per_minute", profile.TokensPerMinute, 0, math.MaxInt32)
	v.requireCondition(namePattern.MatchString(profile.PromptVersion), key+".prompt_version", "must match %s, got %q", namePattern, profile.PromptVersion)
	latency := profile.Latency
	v.requireCondition(latency.Min <= latency.Median && latency.Median <= latency.P99 && latency.Median <= latency.Max, key+".latency",
		"must satisfy min <= median <= p99 and median <= max, got min %v, median %v, p99 %v, max %v", latency.Min, latency.Median, latency.P99, latency.Max)
}

func (v *validator) validateNodes(key string, nodes []int) {
	v.requireCondition(len(nodes) > 0, key, "must list at least one replica")
	nodeCount := v.scenario.Committees * len(v.scenario.ListReplicas())
	for index, node := range nodes {
		requireRange(v, formatElementKey(key, index), node, 0, nodeCount-1)
		v.requireCondition(!slices.Contains(nodes[:index], node), key, "lists replica %d twice", node)
	}
}
