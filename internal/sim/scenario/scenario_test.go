package scenario

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryScenarioFileLoads(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	modelPaths, err := filepath.Glob("../../../scenarios/models/*.yaml")
	require.NoError(t, err)
	faultPaths, err := filepath.Glob("../../../scenarios/faults/*.yaml")
	require.NoError(t, err)
	paths = slices.Concat(paths, modelPaths, faultPaths)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, strings.TrimSuffix(filepath.Base(path), ".yaml"), loaded.Name)
	}
}

func TestEmptyFileHasTheDefaults(t *testing.T) {
	for _, document := range []string{"", "# comment\n", "{}", "\ufeffseed: 1\r\n", "---\nseed: 1\n", "load: {} # comment"} {
		parsed, err := Parse([]byte(document))
		require.NoError(t, err, document)
		require.Equal(t, GetDefault(), parsed)
	}
	require.Len(t, GetDefault().ListReplicas(), 13)
}

func TestExampleFileStatesTheDefaults(t *testing.T) {
	loaded, err := Load("../../../scenarios/example.yaml")
	require.NoError(t, err)
	require.Equal(t, GetDefault(), loaded)
}

func TestParseAppliesOverridesAndSortsEvents(t *testing.T) {
	parsed, err := Parse([]byte(`
load: {rate: 80, amendment_fraction: 0, retry_aborted: true}
models:
  defaults: {divergence: 0.1, latency: {max: 60s}}
  families:
    - {name: x, temperatures: [0, 1], divergence: 0, latency: {median: 1s}}
    - {name: y, temperatures: [0.5, 0.7]}
events:
  - {at: 9s, start: [1]}
  - {at: 2s, kill: [1]}
  - {at: 2s, set_rate: 0}
  - {at: 3s, set_family: {name: y, outage: true, prompt_version: 2, ramp: 1m}}
  - {at: 4s, set_network: {delay: 40ms, jitter: 10ms, node_mbit_s: 50}}
`))
	require.NoError(t, err)
	expectedLoad := GetDefault().Load
	expectedLoad.Rate, expectedLoad.AmendmentFraction, expectedLoad.RetryAborted = 80, 0, true
	require.Equal(t, expectedLoad, parsed.Load)
	require.Equal(t, []Replica{{"x", 0}, {"x", 1}, {"y", 0.5}, {"y", 0.7}}, parsed.ListReplicas())

	profile := parsed.Models.Families[0].ApplyTo(parsed.Models.Defaults)
	require.Zero(t, profile.Divergence)
	require.Equal(t, Latency{Min: 500 * time.Millisecond, Median: time.Second, P99: 8 * time.Second, Max: time.Minute}, profile.Latency)
	require.Equal(t, 0.1, parsed.Models.Families[1].ApplyTo(parsed.Models.Defaults).Divergence)
	require.Equal(t, []Event{
		{At: 2 * time.Second, Kill: []int{1}},
		{At: 2 * time.Second, SetRate: new(0.0)},
		{At: 3 * time.Second, SetFamily: &FamilyChange{Name: "y", Overrides: Overrides{PromptVersion: new("2")}, Outage: new(true), Ramp: time.Minute}},
		{At: 4 * time.Second, SetNetwork: &Network{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, NodeMbitPerSecond: 50}},
		{At: 9 * time.Second, Start: []int{1}},
	}, parsed.Events)
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	for document, expected := range map[string]string{
		"load:\n  rat: 5":                           "line 3: load.rat: unknown key",
		"load:\n  rate: fast":                       "line 3: load.rate: must have type float64",
		"load:\n\n  rate: -1":                       "line 4: load.rate: must be between",
		"load: {rate: .nan}":                        "line 2: load.rate: must be between",
		"load: {max_in_flight: 1.5}":                "line 2: load.max_in_flight: must have type int",
		"load: {retry_aborted: 3}":                  "line 2: load.retry_aborted: must have type bool",
		"load: {zipf_exponent: 1}":                  "line 2: load.zipf_exponent",
		"load: {duplicate_fraction: 0.99}":          "line 2: load: duplicate_fraction",
		"models: {settings: {max_concurrency: -1}}": "line 2: models.settings: max_concurrency must be between",
		"load: 5":                              "line 2: load: int was used where mapping is expected",
		"seed: -1":                             "line 2: seed: cannot unmarshal -1",
		"seed:":                                "line 2: seed: has no value",
		"seed: &anchor 1":                      "line 2: seed: YAML anchors",
		"name: again":                          `line 2: mapping key "name" already defined`,
		"duration: 120":                        "line 2: duration: must be a non-negative duration",
		"duration: 0s":                         "line 2: duration: must be positive",
		"---\nseed: 2":                         "2 YAML documents",
		"models:\n  defaults: {divergence: 3}": "line 3: models.defaults.divergence",
		"models: {defaults: {outage: true}}":   "line 2: models.defaults.outage: unknown key",
		"models: {families: []}":               "line 2: models.families: must define",
		"models:\n  families:\n  - name: a":    "line 4: models.families[0].temperatures",
		"models: {defaults: {latency: {p99: 1s}}}":                 "line 2: models.defaults.latency",
		"adversaries:\n- {replicas: [13], behavior: flip}":         "line 3: adversaries[0].replicas[0]: must be between 0 and 12",
		"adversaries:\n- {replicas: [1], behavior: lie}":           "line 3: adversaries[0].behavior",
		"answer_window: 1ms":                                       "line 2: answer_window: ",
		"events:\n- {at: 1s, retry: false}":                        "line 3: events[0].retry: must be true",
		"events:\n- {at: 1s, remove_waiver: [1]}":                  "line 3: events[0].remove_waiver: node 1 has no waiver",
		"events:\n- {at: 1s, add_waiver: {dissent: true}}":         "line 3: events[0].add_waiver.replicas: must list",
		"events:\n- {at: 1s, add_waiver: {replicas: [0,1,2,3,4]}}": "at most 4 replicas",
		"events:\n- {at: 1s}":                                      "line 3: events[0]: must have exactly one",
		"events:\n- {at: 1s, burst: 1, heal: true}":                "line 3: events[0]: must have exactly one",
		"events:\n- {at: 1s, kill: 3}":                             "line 3: events[0].kill: int was used where sequence is expected",
		"events:\n- {at: 1s, set_family: {name: z}}":               "line 3: events[0].set_family.name",
		"events:\n- {at: 1s, partition: [[0, 1], [1]]}":            "line 3: events[0].partition: lists replica 1 twice",
		"events:\n- {at: 2s, kill: [1]}\n- {at: 1s, wipe: [1]}":    "line 4: events[1].wipe: node 1 is running",
		"events:\n- {at: 1s, kill: [1]}\n- {at: 2s, restore: [1]}": "line 4: events[1].restore: node 1 needs an earlier backup",
	} {
		_, err := Parse([]byte("name: test\n" + document))
		require.ErrorContains(t, err, expected, document)
	}
}

func TestAnswerWindowSetsThePolicy(t *testing.T) {
	parsed, err := Parse([]byte("answer_window: 6s"))
	require.NoError(t, err)
	policy, err := parsed.BuildPolicy()
	require.NoError(t, err)
	require.Equal(t, 6*time.Second, policy.GetAnswerWindow())
}
