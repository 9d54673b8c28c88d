// Package launch describes the models of a new deployment, and gives the nodes of a simulated
// cluster their simulated models and adversaries.
package launch

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// NewInitOptions returns the options of a simulated cluster with the committees of s.
func NewInitOptions(s *scenario.Scenario) deployment.InitOptions {
	options := deployment.InitOptions{CommitteeCount: s.Committees, Expiry: s.Expiry, EvictionDelay: s.EvictionDelay}
	options.Policy, _ = s.BuildPolicy() // The scenario is validated.
	for _, replica := range s.ListReplicas() {
		options.Replicas = append(options.Replicas, deployment.ReplicaOptions{Family: replica.Family, Temperature: replica.Temperature})
	}
	return options
}

// modelsFile is the format of the argument of `quorate init --models`.
type modelsFile struct {
	Families []modelFamily `json:"families"`
}

type modelFamily struct {
	Name string `json:"name"`
	// Temperatures has one element for each replica; null omits the parameter from requests.
	Temperatures []*float64 `json:"temperatures"`
	// Settings is the content of model.json without version and temperature.
	Settings model.Settings `json:"settings"`
}

// LoadModels returns the replicas that the models file at path describes.
func LoadModels(path string) ([]deployment.ReplicaOptions, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file modelsFile
	if err := json.Unmarshal(textdecoding.DecodeBytes(content), &file, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var replicas []deployment.ReplicaOptions
	for index, family := range file.Families {
		members, err := family.listReplicas()
		if err != nil {
			return nil, fmt.Errorf("%s: families[%d]: %w", path, index, err)
		}
		replicas = append(replicas, members...)
		for _, other := range file.Families[:index] {
			if other.Settings.AcceptsModel(family.Settings.Model) || slices.ContainsFunc(family.Settings.AcceptedModels, other.Settings.AcceptsModel) {
				slog.Warn("two families accept the same model, so their votes are not independent", "families", []string{other.Name, family.Name})
			}
		}
	}
	return replicas, nil
}

func (f *modelFamily) listReplicas() ([]deployment.ReplicaOptions, error) {
	switch {
	case f.Name == "":
		return nil, errors.New("name is required")
	case len(f.Temperatures) == 0:
		return nil, errors.New("temperatures needs one element for each replica")
	case f.Settings.Temperature != nil:
		return nil, errors.New("settings.temperature is not allowed; temperatures sets it for each replica")
	}
	var replicas []deployment.ReplicaOptions
	for _, temperature := range f.Temperatures {
		settings := f.Settings
		settings.Version, settings.Temperature = cmp.Or(settings.Version, model.SettingsVersion), temperature
		content, err := json.Marshal(settings, json.Deterministic(true), jsontext.WithIndent("  "))
		if err != nil {
			return nil, err
		}
		if _, err := model.ParseSettings(content); err != nil {
			return nil, fmt.Errorf("settings: %w", err)
		}
		replicas = append(replicas, deployment.ReplicaOptions{
			Family: f.Name, Temperature: settings.GetEffectiveTemperature(), ModelSettings: append(content, '\n'),
		})
	}
	return replicas, nil
}
