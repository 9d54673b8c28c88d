package launch

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/sim/adversary"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// NewNodeOptions selects the model of a node in a simulated cluster: the endpoint in its model.json,
// or else the simulator. s may be nil, which selects the default answer model.
func NewNodeOptions(config *deployment.NodeConfig, s *scenario.Scenario, clock simmodel.Clock) (node.Options, error) {
	if s == nil {
		s = newDefaultScenario(config.Cluster)
	} else if err := CheckScenario(config.Cluster, s); err != nil {
		return node.Options{}, err
	}
	options, err := node.LoadOptions(config)
	if err != nil || options.Model != nil {
		return options, err
	}
	replica, err := findReplica(config)
	if err != nil {
		return node.Options{}, err
	}
	sampler := simmodel.NewSampler(s)
	if initial := config.Cluster.Committees[config.Committee].Replicas; config.Replica >= len(initial) ||
		replica.Family != initial[config.Replica].Family || replica.Temperature != initial[config.Replica].Temperature {
		sampler = sampler.WithReplica(s, config.Replica, scenario.Replica{Family: replica.Family, Temperature: replica.Temperature})
	}
	options.Model = sampler.NewModel(config.Replica, clock)
	options.Hooks = adversary.NewHooks(s, config, sampler, clock)
	return options, nil
}

// findReplica returns the node's replica in the last epoch that its directory proves. Before that epoch, an added
// replica is a family of its own.
func findReplica(config *deployment.NodeConfig) (cluster.Replica, error) {
	chain, err := epochchain.New(config.Cluster, config.Committee)
	if err != nil {
		return cluster.Replica{}, err
	}
	// The node itself reports a damaged file.
	certificates, _ := deployment.ReadEpochs(config.Directory, config.Committee)
	if chain, _ = chain.Extend(0, certificates); config.Replica < chain.GetMembership().GetSize() {
		return chain.GetMembership().Replicas[config.Replica], nil
	}
	return cluster.Replica{Family: fmt.Sprint("replica-", config.Replica)}, nil
}

// CheckScenario returns an error unless the nodes of config may run s.
func CheckScenario(config *cluster.Config, s *scenario.Scenario) error {
	if !config.Simulated {
		return fmt.Errorf("cluster %s uses real models, so it runs no scenario", config.ID)
	}
	hasSameFamily := func(actual cluster.Replica, simulated scenario.Replica) bool {
		return actual.Family == simulated.Family
	}
	for _, committee := range config.Committees {
		if !slices.EqualFunc(committee.Replicas, s.ListReplicas(), hasSameFamily) {
			return fmt.Errorf("models.families of scenario %q does not match the families of the %d replicas in cluster.json", s.Name, len(committee.Replicas))
		}
	}
	return nil
}

// newDefaultScenario returns the default scenario with the families of config.
func newDefaultScenario(config *cluster.Config) *scenario.Scenario {
	s := scenario.GetDefault()
	s.Committees = len(config.Committees)
	var families []scenario.Family
	for _, replica := range config.Committees[0].Replicas {
		if len(families) == 0 || families[len(families)-1].Name != replica.Family {
			families = append(families, scenario.Family{Name: replica.Family})
		}
		family := &families[len(families)-1]
		family.Temperatures = append(family.Temperatures, replica.Temperature)
	}
	s.Models.Families = families
	return s
}
