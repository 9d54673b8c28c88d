package node

import (
	"crypto/ed25519"
	"fmt"
	"sync"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/transport"
)

// listDialOptions returns the options of every connection to a peer.
func (n *node) listDialOptions() []grpc.DialOption {
	return []grpc.DialOption{transport.WithGenesis(n.replica.GetMembership().GenesisDigest)}
}

// requireGenesis returns the server option that refuses callers with another cluster.json. If most
// of the committee has another one and this node is not ready, its own is the edited copy, and it stops.
func (n *node) requireGenesis(fail func(error)) grpc.ServerOption {
	var (
		mutex          sync.Mutex
		differingPeers replicaset.Set
	)
	genesisDigest := n.replica.GetMembership().GenesisDigest
	return transport.RequireGenesis(genesisDigest, func(callerKey ed25519.PublicKey, callerDigest string) {
		mutex.Lock()
		defer mutex.Unlock()
		current := n.view.Load()
		peer, isPeer := current.membership.FindReplica(callerKey)
		if !isPeer || differingPeers.Contains(peer) {
			return
		}
		differingPeers.Add(peer)
		n.logger.Warn("peer has another cluster.json and is refused", "peer", peer, "peer_genesis_digest", callerDigest, "genesis_digest", genesisDigest)
		if replicaCount := current.membership.GetVoterCount(); !current.ready && (differingPeers&current.membership.GetVoters()).Count() > replicaCount/2 {
			fail(fmt.Errorf("cluster.json has genesis digest %.16s, and %d of the %d replicas have another; copy cluster.json from one of them",
				genesisDigest, differingPeers.Count(), replicaCount))
		}
	})
}
