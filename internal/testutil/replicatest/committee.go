// Package replicatest plays the peers of replica 0 in the unit tests of its components.
package replicatest

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

const (
	// ReplicaCount is the size of a Committee.
	ReplicaCount = 4
	// Peers holds all replicas except replica 0.
	Peers replicaset.Set = 0b1110
)

// Committee is a committee in epoch 0, with its private keys.
type Committee struct {
	Config *cluster.Config
	Chain  *epochchain.Chain
	Keys   []ed25519.PrivateKey
	// BlockItems is the payload of the blocks that SignBlock returns.
	BlockItems [][]byte
}

// NewCommittee returns the same committee in each call.
func NewCommittee(t *testing.T) *Committee {
	simulated := simkeys.NewCommittee("", ReplicaCount)
	replicas := slices.Clone(simulated.Membership.Replicas)
	for index := range replicas {
		replicas[index].Family = string(rune('a' + index))
	}
	config := &cluster.Config{ID: "test", Committees: []cluster.Committee{{Replicas: replicas}}, Policy: checker.GetDefaultPolicy().GetDocument()}
	chain, err := epochchain.New(config, 0)
	require.NoError(t, err)
	return &Committee{Config: config, Chain: chain, Keys: simulated.Keys}
}

// GetChain implements epochstore.View.
func (c *Committee) GetChain() *epochchain.Chain { return c.Chain }

// GetActiveMembership implements epochstore.View.
func (c *Committee) GetActiveMembership() *cluster.Membership { return c.Chain.GetMembership() }

// SignBlock returns the block of author in round, whose parents are the blocks of Peers.
func (c *Committee) SignBlock(round uint64, author int) *block.Block {
	draft := block.Draft{Round: round, Author: author, Parents: []replicaset.Set{Peers}[:min(round-1, 1)], Items: c.BlockItems}
	return block.Sign(draft, c.GetActiveMembership(), c.Keys[author])
}

// SendRounds gives core the blocks and acknowledgements with which Peers complete all rounds up to lastRound.
func (c *Committee) SendRounds(core *consensus.Core, now time.Duration, lastRound uint64) {
	for round := core.GetQuorumRound() + 1; round <= lastRound; round++ {
		var digests []byte
		for author := range Peers.All() {
			signed := c.SignBlock(round, author)
			digests = append(digests, signed.Digest[:]...)
			core.AddBlock(now, author, signed)
		}
		for signer := range Peers.All() {
			acknowledgement := &block.Acknowledgement{Round: round, Signer: signer, Authors: Peers, Digests: digests}
			acknowledgement.Sign(c.GetActiveMembership(), c.Keys[signer])
			core.AddAcknowledgement(now, acknowledgement)
		}
	}
}

// CertifyReplacement returns the record that gives replica 1 newKey, and the note of a log with only that record.
func CertifyReplacement(t *testing.T, membership *cluster.Membership, keys []ed25519.PrivateKey, newKey ed25519.PrivateKey) (_, note []byte) {
	verifierKey, err := cluster.FormatVerifierKey(1, signing.GetPublicKey(newKey))
	require.NoError(t, err)
	return CertifyEpoch(membership, keys, &record.Epoch{Epoch: membership.Epoch + 1, Replica: 1, VerifierKey: verifierKey})
}

// CertifyEpoch returns the record of epoch, and the note of a log with only that record.
func CertifyEpoch(membership *cluster.Membership, keys []ed25519.PrivateKey, epoch *record.Epoch) (_, note []byte) {
	epochRecord := record.Encode(record.Entry{Kind: record.KindEpoch, Epoch: epoch})
	head := checkpoint.Checkpoint{
		Origin: membership.Origin, Epoch: membership.Epoch, Size: 1, Root: [32]byte(rfc6962.DefaultHasher.HashLeaf(epochRecord)), CommitIndex: 1, StateLength: 1,
	}
	signatures := map[int][]byte{}
	for index, key := range keys {
		signatures[index] = ed25519.Sign(key, head.FormatText())
	}
	return epochRecord, checkpoint.Assemble(head, membership, signatures)
}
