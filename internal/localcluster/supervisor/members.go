package supervisor

import (
	"log/slog"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

// listMembers returns the indexes of configs, except those of nodes whose keys a certified epoch has retired, and of
// added nodes whose keys no epoch has.
// Such a node never becomes ready, and its replacement may need its ports.
func listMembers(configs []*deployment.NodeConfig) (members []int, err error) {
	chains := map[int]*epochchain.Chain{}
	for _, config := range configs {
		if chains[config.Committee] == nil {
			if chains[config.Committee], err = epochchain.New(config.Cluster, config.Committee); err != nil {
				return nil, err
			}
		}
		// The node itself reports a damaged file.
		certificates, _ := deployment.ReadEpochs(config.Directory, config.Committee)
		chains[config.Committee], _ = chains[config.Committee].Extend(0, certificates)
	}
	for node, config := range configs {
		membership := chains[config.Committee].GetMembership()
		if _, isMember := membership.FindReplica(signing.GetPublicKey(config.Key)); membership.GetRemoved().Contains(config.Replica) ||
			!isMember && node >= deployment.CountNodes(config.Cluster) {
			slog.Info("not starting a node that is not a member of its committee", "directory", config.Directory)
		} else if isRetired(config, chains[config.Committee]) {
			slog.Warn("not starting a replaced node; move its replacement to this directory, or start that with quorate node", "directory", config.Directory)
		} else {
			members = append(members, node)
		}
	}
	return members, nil
}

func isRetired(config *deployment.NodeConfig, chain *epochchain.Chain) bool {
	var wasMember, isMember bool
	for epoch := range chain.GetMembership().Epoch + 1 {
		_, isMember = chain.FindMembership(epoch).FindReplica(signing.GetPublicKey(config.Key))
		wasMember = wasMember || isMember
	}
	return wasMember && !isMember
}
