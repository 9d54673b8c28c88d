// Package adversary turns the nodes that a scenario names into Byzantine replicas. Each runs the
// production node, and changes what it answers, sends and serves through node.Hooks.
package adversary

import (
	"slices"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/transport"
)

// behavior changes the traffic of a node. Every function is optional, is called only while the
// behavior is active, and may be called concurrently.
type behavior struct {
	// send replaces the sending of message to peer. It must not modify message.
	send func(next transport.Sender, peer int, message *wire.PeerMessage)
	// receive returns the messages of peer that the node sees.
	receive func(peer int, messages []*wire.PeerMessage) []*wire.PeerMessage
	// reply returns the message to send on a stream in place of message.
	reply func(message any) any
	// followReply may send further messages on a stream, after the node has sent one.
	followReply func(stream grpc.ServerStream, sent wire.Message) error
	// intercept replaces a unary call.
	intercept func(request any, handle func() (any, error)) (any, error)
	// disperser replaces the rationale service.
	disperser voter.Disperser
	// takeItems returns items to add to the node's next blocks.
	takeItems func() []*wire.Item
}

// NewHooks returns the hooks of the node of config. They are empty if s names it as no adversary.
// Each behavior is active only while clock is within its period.
func NewHooks(s *scenario.Scenario, config *deployment.NodeConfig, sampler *simmodel.Sampler, clock simmodel.Clock) node.Hooks {
	var hooks node.Hooks
	self := identity{config}
	for _, adversary := range s.Adversaries {
		// A scenario has no number for an added replica.
		if config.Replica >= self.getReplicaCount() || !slices.Contains(adversary.Replicas, self.getNodeNumber(config.Replica)) {
			continue
		}
		isActive := func() bool { return adversary.IsActive(clock()) }
		switch adversary.Behavior {
		case "equivocate":
			newEquivocator(self).installHooks(&hooks, isActive)
		case "stall":
			newStaller(self, s).installHooks(&hooks, isActive)
		case "withhold":
			newWithholder(self).installHooks(&hooks, isActive)
		case "forge":
			newPeerForger(self).installHooks(&hooks, isActive)
			newClientForger().installHooks(&hooks, isActive)
		case "exhaust":
			newExhauster(self, s).installHooks(&hooks, isActive)
		case "disrupt":
			newDisrupter(self, s).installHooks(&hooks, isActive)
		case "rush":
			newRusher(self).installHooks(&hooks, isActive)
			fallthrough
		default:
			hooks.WrapEvaluator = chainWrappers(hooks.WrapEvaluator, func(inner voter.Evaluator) voter.Evaluator {
				return liar.WrapEvaluator(inner, adversary.Behavior, self.getNodeNumber(config.Replica), s, sampler, clock)
			})
		}
	}
	return hooks
}

// identity is the adversary's own replica.
type identity struct{ *deployment.NodeConfig }

func (i identity) getReplicaCount() int { return len(i.Cluster.Committees[i.Committee].Replicas) }

// getNodeNumber returns the number that a scenario uses for a replica of this committee.
func (i identity) getNodeNumber(replica int) int { return i.Committee*i.getReplicaCount() + replica }

func (i identity) getConsensusConfig() consensus.Config {
	return consensus.NewConfig(i.getReplicaCount(), i.Replica)
}

// listHonestReplicas returns the first count replicas of this committee that s names as no adversary.
func (i identity) listHonestReplicas(s *scenario.Scenario, count int) (replicas []int) {
	for replica := range i.getReplicaCount() {
		isAdversary := slices.ContainsFunc(s.Adversaries, func(adversary scenario.Adversary) bool {
			return slices.Contains(adversary.Replicas, i.getNodeNumber(replica))
		})
		if !isAdversary && len(replicas) < count {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// decodeOwnBlock returns nil unless message is a block of this replica.
func (i identity) decodeOwnBlock(message *wire.PeerMessage) *block.Block {
	decoded, err := block.Decode(message.GetBlock())
	if err != nil || decoded.Author != i.Replica {
		return nil
	}
	return decoded
}

// signVariant returns a message with original as changed by edit and signed with the own key.
func (i identity) signVariant(original *block.Block, edit func(*block.Draft)) *wire.PeerMessage {
	draft := block.Draft{
		Round: original.Round, Author: original.Author, Incarnation: original.Incarnation, Watermark: original.Watermark,
		Parents: slices.Clone(original.Parents), Items: slices.Clone(original.Items),
	}
	edit(&draft)
	return wrapBlock(block.Sign(draft, i.getMembership(original.Epoch), i.Key).Encoded)
}

// getMembership returns the part of a membership that signing needs.
func (i identity) getMembership(epoch uint32) *cluster.Membership {
	return &cluster.Membership{Origin: i.Cluster.GetOrigin(i.Committee), Epoch: epoch}
}

func wrapBlock(encoded []byte) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: encoded}}
}

// decodeItem returns an empty item if encoded is malformed.
func decodeItem(encoded []byte) *wire.Item {
	item := &wire.Item{}
	if item.UnmarshalVT(encoded) != nil {
		return &wire.Item{}
	}
	return item
}

// corruptBytes returns a copy of data with one bit changed.
func corruptBytes(data []byte) []byte {
	corrupt := slices.Clone(data)
	if len(corrupt) > 0 {
		corrupt[len(corrupt)/2] ^= 1
	}
	return corrupt
}
