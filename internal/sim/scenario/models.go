package scenario

import (
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

// Models describes the simulated models of one committee.
type Models struct {
	RationaleBytes int `yaml:"rationale_bytes"`
	// OmitsUsage makes the models report no tokens, so that the log gets no usage records.
	OmitsUsage bool `yaml:"omits_usage"`
	// SharedDivergence is the probability that two random families give the same divergent answer.
	SharedDivergence float64  `yaml:"shared_divergence"`
	Defaults         Profile  `yaml:"defaults"`
	Families         []Family `yaml:"families"`
	// Settings holds the keys of model.json that also apply to a simulated model.
	Settings   model.CallSettings `yaml:"settings"`
	Difficulty Difficulty         `yaml:"difficulty"`
	// TracePath names a file of recorded replies, relative to the scenario file. It replaces the errors of
	// Defaults, and the shape of the latency. TraceLines is its content.
	TracePath  string      `yaml:"trace"`
	TraceLines []TraceLine `yaml:"-"`
}

// Difficulty describes hard claims, on which all families tend to give the same wrong answer and to be slow.
// A call gives that answer if a normally distributed score exceeds a threshold. The errors of Profile are additional.
type Difficulty struct {
	// ErrorRate is the probability that a call gives the wrong answer.
	ErrorRate float64 `yaml:"error_rate"`
	// ClaimShare of the score's variance is common to all calls for a claim, and FamilyShare more to those of one family.
	ClaimShare  float64 `yaml:"claim_share"`
	FamilyShare float64 `yaml:"family_share"`
	// LatencyShare of the variance of log-latency is common to all calls for a claim. LatencyCorrelation is the
	// correlation of that part with the claim's part of the score.
	LatencyShare       float64 `yaml:"latency_share"`
	LatencyCorrelation float64 `yaml:"latency_correlation"`
}

// Profile holds the parameters of a family's answers.
type Profile struct {
	// Divergence is the probability that a member disagrees with the reference answer beyond wording.
	Divergence float64 `yaml:"divergence"`
	// Correlation is the fraction of Divergence in which all members give the same answer.
	Correlation   float64 `yaml:"correlation"`
	MalformedRate float64 `yaml:"malformed_rate"`
	// AmountJitter is the relative standard deviation of an agreeing payout at temperature 1.
	AmountJitter  float64 `yaml:"amount_jitter"`
	PromptVersion string  `yaml:"prompt_version"`
	Latency       Latency `yaml:"latency"`
	// ErrorPersistence is the probability that another call or attempt for a claim repeats the
	// family's draw of a shared error. Independent errors are always drawn again.
	ErrorPersistence float64 `yaml:"error_persistence"`
	// LatencyPersistence is the share of the variance of log-latency that repeats on every call
	// for the same claim and replica.
	LatencyPersistence float64 `yaml:"latency_persistence"`
	// FastErrorBias makes an independent error 1+FastErrorBias times as likely in a reply that is
	// faster than the median as in a slower one. The mean rate is unchanged.
	FastErrorBias float64 `yaml:"fast_error_bias"`
	// SlotCount is the number of calls that a replica's endpoint serves at once, while the others
	// queue in order of arrival. 0 is unlimited.
	SlotCount int `yaml:"slots"`
	// RequestsPerMinute and TokensPerMinute are the quotas that a replica's endpoint enforces. 0 is unlimited.
	RequestsPerMinute int `yaml:"requests_per_minute"`
	TokensPerMinute   int `yaml:"tokens_per_minute"`
}

// Latency is a log-normal distribution, clamped to [Min, Max].
type Latency struct {
	Min    time.Duration `yaml:"min"`
	Median time.Duration `yaml:"median"`
	P99    time.Duration `yaml:"p99"`
	Max    time.Duration `yaml:"max"`
}

// Overrides replaces fields of a Profile. A nil field keeps the existing value.
type Overrides struct {
	Divergence    *float64         `yaml:"divergence"`
	Correlation   *float64         `yaml:"correlation"`
	MalformedRate *float64         `yaml:"malformed_rate"`
	AmountJitter  *float64         `yaml:"amount_jitter"`
	PromptVersion *string          `yaml:"prompt_version"`
	Latency       LatencyOverrides `yaml:"latency"`

	ErrorPersistence   *float64 `yaml:"error_persistence"`
	LatencyPersistence *float64 `yaml:"latency_persistence"`
	FastErrorBias      *float64 `yaml:"fast_error_bias"`
	SlotCount          *int     `yaml:"slots"`
	RequestsPerMinute  *int     `yaml:"requests_per_minute"`
	TokensPerMinute    *int     `yaml:"tokens_per_minute"`
}

// LatencyOverrides replaces fields of a Latency. A nil field keeps the existing value.
type LatencyOverrides struct {
	Min    *time.Duration `yaml:"min"`
	Median *time.Duration `yaml:"median"`
	P99    *time.Duration `yaml:"p99"`
	Max    *time.Duration `yaml:"max"`
}

// ApplyTo returns profile with the overrides applied.
func (o *Overrides) ApplyTo(profile Profile) Profile {
	overrideField(&profile.Divergence, o.Divergence)
	overrideField(&profile.Correlation, o.Correlation)
	overrideField(&profile.MalformedRate, o.MalformedRate)
	overrideField(&profile.AmountJitter, o.AmountJitter)
	overrideField(&profile.PromptVersion, o.PromptVersion)
	overrideField(&profile.Latency.Min, o.Latency.Min)
	overrideField(&profile.Latency.Median, o.Latency.Median)
	overrideField(&profile.Latency.P99, o.Latency.P99)
	overrideField(&profile.Latency.Max, o.Latency.Max)
	overrideField(&profile.ErrorPersistence, o.ErrorPersistence)
	overrideField(&profile.LatencyPersistence, o.LatencyPersistence)
	overrideField(&profile.FastErrorBias, o.FastErrorBias)
	overrideField(&profile.SlotCount, o.SlotCount)
	overrideField(&profile.RequestsPerMinute, o.RequestsPerMinute)
	overrideField(&profile.TokensPerMinute, o.TokensPerMinute)
	return profile
}

func overrideField[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// Family is a group of replicas, one per temperature, whose errors are
// correlated. Its initial profile is Models.Defaults with Overrides applied.
type Family struct {
	Name         string    `yaml:"name"`
	Temperatures []float64 `yaml:"temperatures"`
	Overrides    `yaml:",inline"`
}

// FamilyChange is the argument of a set_family event.
type FamilyChange struct {
	Name      string `yaml:"name"`
	Overrides `yaml:",inline"`
	// Outage makes every call fail at once, as with HTTP 503, while true; nil keeps the existing value.
	Outage *bool `yaml:"outage"`
	// Ramp is the duration over which numeric parameters change linearly. The
	// prompt version and Outage change at its start.
	Ramp time.Duration `yaml:"ramp"`
	// Rollout staggers the change: member i of n starts it i×Rollout/n after the event.
	Rollout time.Duration `yaml:"rollout"`
}

// Replica is one member of a committee.
type Replica struct {
	Family      string
	Temperature float64
}

// ListReplicas returns the replicas of one committee, by replica index.
func (s *Scenario) ListReplicas() []Replica {
	var replicas []Replica
	for _, family := range s.Models.Families {
		for _, temperature := range family.Temperatures {
			replicas = append(replicas, Replica{Family: family.Name, Temperature: temperature})
		}
	}
	return replicas
}
