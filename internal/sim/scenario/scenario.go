// Package scenario loads the YAML files that define a benchmark: its load, model profiles,
// Byzantine replicas and fault schedule.
package scenario

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Scenario is a validated scenario file with its defaults applied.
type Scenario struct {
	Name string `yaml:"name"`
	Seed uint64 `yaml:"seed"`
	// Duration is the length of the load; the run then drains.
	Duration time.Duration `yaml:"duration"`
	// Expiry and EvictionDelay are those of the nodes of a new cluster, or 0 for their default.
	Expiry        time.Duration `yaml:"expiry"`
	EvictionDelay time.Duration `yaml:"eviction_delay"`
	// AnswerWindow is that of the policy of a new cluster, or 0 for its default.
	AnswerWindow time.Duration `yaml:"answer_window"`
	// Committees is the committee count. Every committee has all families.
	Committees  int         `yaml:"committees"`
	Load        Workload    `yaml:"load"`
	Models      Models      `yaml:"models"`
	Adversaries []Adversary `yaml:"adversaries"`
	// Events is sorted by At; events with equal At keep their file order.
	Events []Event `yaml:"events"`
}

// Workload describes an open-loop load with Poisson arrivals.
type Workload struct {
	// Rate is in submissions per second.
	Rate              float64 `yaml:"rate"`
	BulkRate          float64 `yaml:"bulk_rate"`
	MaxInFlight       int     `yaml:"max_in_flight"`
	NarrativeBytes    int     `yaml:"narrative_bytes"`
	DuplicateFraction float64 `yaml:"duplicate_fraction"`
	ConflictFraction  float64 `yaml:"conflict_fraction"`
	AmendmentFraction float64 `yaml:"amendment_fraction"`
	RetryAborted      bool    `yaml:"retry_aborted"`
	RetryOverloaded   bool    `yaml:"retry_overloaded"`
	ReadsPerClaim     float64 `yaml:"reads_per_claim"`
	// ZipfExponent selects the earlier claim of a duplicate, conflict, amendment or read.
	ZipfExponent float64 `yaml:"zipf_exponent"`
}

// Adversary assigns a Byzantine behavior to replicas.
type Adversary struct {
	Replicas []int  `yaml:"replicas"`
	Behavior string `yaml:"behavior"`
	// From is the start of the behavior, relative to the start of the load.
	From time.Duration `yaml:"from"`
	// Until is the time from which the replicas are honest again; 0 is never.
	Until time.Duration `yaml:"until"`
}

// IsActive reports whether the behavior applies at the time elapsed.
func (a *Adversary) IsActive(elapsed time.Duration) bool {
	return elapsed >= a.From && (a.Until == 0 || elapsed < a.Until)
}

// Behaviors lists the valid values of Adversary.Behavior.
var Behaviors = []string{
	"flip", "inflate", "skew", "collude", "poison", "invalid", "equivocate", "mute", "stall", "withhold", "forge",
	"late", "rush", "disrupt", "exhaust",
}

// Event is one action at a time relative to the start of the load. Exactly one
// field other than At is set.
type Event struct {
	At        time.Duration `yaml:"at"`
	Burst     int           `yaml:"burst"`
	SetRate   *float64      `yaml:"set_rate"`
	SetFamily *FamilyChange `yaml:"set_family"`
	Kill      []int         `yaml:"kill"`
	Wipe      []int         `yaml:"wipe"`
	Start     []int         `yaml:"start"`
	Backup    []int         `yaml:"backup"`
	Restore   []int         `yaml:"restore"`
	Pause     []int         `yaml:"pause"`
	Resume    []int         `yaml:"resume"`
	// Partition lists disjoint groups of nodes that cannot reach each other.
	Partition    [][]int  `yaml:"partition"`
	Heal         bool     `yaml:"heal"`
	SetNetwork   *Network `yaml:"set_network"`
	AddWaiver    *Waiver  `yaml:"add_waiver"`
	RemoveWaiver []int    `yaml:"remove_waiver"`
	// Retry does what quorate retry does.
	Retry bool `yaml:"retry"`
}

// Waiver holds the arguments of quorate admin add-waiver.
type Waiver struct {
	Replicas []int `yaml:"replicas"`
	Dissent  bool  `yaml:"dissent"`
}

// Network describes the links between nodes. A zero field imposes no condition.
type Network struct {
	// Delay is one way.
	Delay             time.Duration `yaml:"delay"`
	Jitter            time.Duration `yaml:"jitter"`
	NodeMbitPerSecond float64       `yaml:"node_mbit_s"`
}

// GetDefault returns a new scenario with every default value.
func GetDefault() *Scenario {
	return &Scenario{
		Name: "example", Seed: 1, Duration: 120 * time.Second, Committees: 1,
		Load: Workload{
			Rate: 11.1, MaxInFlight: 2000, NarrativeBytes: 1000,
			DuplicateFraction: 0.02, ConflictFraction: 0.005, AmendmentFraction: 0.05,
			ReadsPerClaim: 1, ZipfExponent: 1.1,
		},
		Models: Models{
			RationaleBytes: 20000,
			Defaults: Profile{
				Divergence: 0.03, Correlation: 0.5, AmountJitter: 0.004, PromptVersion: "v1", ErrorPersistence: 1,
				Latency: Latency{Min: 500 * time.Millisecond, Median: 2 * time.Second, P99: 8 * time.Second, Max: 8 * time.Second},
			},
			Families: []Family{
				{Name: "a", Temperatures: []float64{0.2, 0.5, 0.7, 1.0}},
				{Name: "b", Temperatures: []float64{0.2, 0.7, 1.0}},
				{Name: "c", Temperatures: []float64{0.2, 0.7, 1.0}},
				{Name: "d", Temperatures: []float64{0.2, 0.7, 1.0}},
			},
		},
	}
}

// Load reads and parses the scenario file at path.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := parseInDirectory(data, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates a scenario. An error names the key and its line.
func Parse(data []byte) (*Scenario, error) { return parseInDirectory(data, ".") }

// parseInDirectory resolves a relative path in data against directory.
func parseInDirectory(data []byte, directory string) (*Scenario, error) {
	parsed := GetDefault()
	nodes, err := decodeDocument(data, parsed)
	if err != nil {
		return nil, err
	}
	checks := validator{scenario: parsed, nodes: nodes}
	if err := checks.validateScenario(); err != nil {
		return nil, err
	}
	if path := parsed.Models.TracePath; path != "" {
		if !filepath.IsAbs(path) {
			path = filepath.Join(directory, path)
		}
		if parsed.Models.TraceLines, err = readTrace(path, len(parsed.ListReplicas())); err != nil {
			return nil, nodes.newError("models.trace", "%v", err)
		}
	}
	slices.SortStableFunc(parsed.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return parsed, nil
}
