package adversary

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/transport"
)

// newDisrupter combines the actions that have delayed ordering most, in simulation and on real processes.
// None of them is evidence.
//
//   - It sends its blocks to just enough honest replicas for a certificate, and answers no fetch. The
//     other f honest replicas must fetch them, so its slots get split support and are decided late.
//   - It sends them late, so that its peers wait for it whenever it is the leader.
//   - In each round, it asks the other honest replicas for all rounds that they keep.
//   - It spends most of its budget, half on bytes and half on signatures that fail their check.
func newDisrupter(self identity, s *scenario.Scenario) behavior {
	config := self.getConsensusConfig()
	omitted := self.listHonestReplicas(s, cluster.ComputeFaultLimit(config.ReplicaCount))
	flooded := self.listHonestReplicas(s, config.ReplicaCount)[len(omitted):]
	forged := wrapBatch(&wire.SubmissionBatch{
		ClientKey: self.Cluster.ClientKeys[0].PublicKey, Submissions: []*wire.Submission{{}}, Signature: ed25519.Sign(self.Key, nil),
	})
	items := append(
		slices.Repeat([]*wire.Item{forged}, config.BurstCost/3/config.ComputeItemCost(wire.Encode(forged))),
		wrapBatch(&wire.SubmissionBatch{Signature: make([]byte, config.BurstCost/3)}),
	)
	return behavior{
		takeItems: repeatItems(time.Second*time.Duration(config.BurstCost)/time.Duration(config.CostPerSecond)*3/4, items...),
		send: func(next transport.Sender, peer int, message *wire.PeerMessage) {
			if own := message.GetAcknowledgement(); own != nil && slices.Contains(flooded, peer) {
				next.Send(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: &wire.SyncRequest{
					Epoch: own.Epoch, FirstRound: own.Round - min(own.Round-1, config.GarbageDepth), LastRound: own.Round, MaxBytes: math.MaxUint64,
				}}})
			}
			switch message.GetKind().(type) {
			case *wire.PeerMessage_Block, *wire.PeerMessage_Acknowledgement:
				if !slices.Contains(omitted, peer) {
					time.AfterFunc(config.MinLeaderTimeout/2, func() { next.Send(peer, message) })
				}
			case *wire.PeerMessage_RoundCertificate, *wire.PeerMessage_SyncResponse:
			default:
				next.Send(peer, message)
			}
		},
	}
}
