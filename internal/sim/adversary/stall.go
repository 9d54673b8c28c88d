package adversary

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/transport"
)

// checkpointDelay is how long a staller holds its checkpoint signatures.
const checkpointDelay = 900 * time.Millisecond

// newStaller holds its blocks and acknowledgements for 90% of MinLeaderTimeout, so that its peers
// wait for it as long as they ever do. It also discards the blocks that the first f/2 honest
// replicas send, at least one, so that it acknowledges them only after they are certified.
func newStaller(self identity, s *scenario.Scenario) behavior {
	delay := self.getConsensusConfig().MinLeaderTimeout * 9 / 10
	omitted := self.listHonestReplicas(s, max(cluster.ComputeFaultLimit(self.getReplicaCount())/2, 1))
	return behavior{
		send: func(next transport.Sender, peer int, message *wire.PeerMessage) {
			switch message.GetKind().(type) {
			case *wire.PeerMessage_Block, *wire.PeerMessage_Acknowledgement:
				time.AfterFunc(delay, func() { next.Send(peer, message) })
			case *wire.PeerMessage_CheckpointSignature:
				time.AfterFunc(checkpointDelay, func() { next.Send(peer, message) })
			default:
				next.Send(peer, message)
			}
		},
		receive: func(peer int, messages []*wire.PeerMessage) []*wire.PeerMessage {
			return slices.DeleteFunc(messages, func(received *wire.PeerMessage) bool {
				return received.GetBlock() != nil && slices.Contains(omitted, peer)
			})
		},
	}
}
