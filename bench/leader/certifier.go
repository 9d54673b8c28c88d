package leader

import (
	"crypto/ed25519"
	"maps"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// certifier gathers a quorum of signatures on the checkpoint of each commit that extends the log.
// SmartBFT's own signatures precede execution, so they cannot cover a decision record.
type certifier struct {
	membership *cluster.Membership
	self       int
	key        ed25519.PrivateKey
	latest     checkpoint.Certified
	// pending holds the checkpoints after latest, by commit index.
	pending map[uint64]*pendingCheckpoint
}

type pendingCheckpoint struct {
	checkpoint.Checkpoint
	// text is nil until this replica has executed the commit.
	text                 []byte
	unverified, verified map[int][]byte
}

func newCertifier(membership *cluster.Membership, self int, key ed25519.PrivateKey) *certifier {
	return &certifier{membership: membership, self: self, key: key, pending: map[uint64]*pendingCheckpoint{}}
}

func (c *certifier) getPending(commitIndex uint64) *pendingCheckpoint {
	if c.pending[commitIndex] == nil {
		c.pending[commitIndex] = &pendingCheckpoint{unverified: map[int][]byte{}, verified: map[int][]byte{}}
	}
	return c.pending[commitIndex]
}

// signCheckpoint returns the message that carries this replica's signature.
func (c *certifier) signCheckpoint(executed checkpoint.Checkpoint) replica.Message {
	pending := c.getPending(executed.CommitIndex)
	pending.Checkpoint, pending.text = executed, executed.FormatText()
	signature := &wire.CheckpointSignature{CommitIndex: executed.CommitIndex, Signature: ed25519.Sign(c.key, pending.text)}
	pending.verified[c.self] = signature.Signature
	c.verifySignatures(pending)
	return replica.Message{
		Peer: replica.Broadcast, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: signature}},
	}
}

func (c *certifier) addSignature(peer int, message *wire.CheckpointSignature) {
	if message.CommitIndex <= c.latest.CommitIndex {
		return
	}
	pending := c.getPending(message.CommitIndex)
	pending.unverified[peer] = message.Signature
	if pending.text != nil {
		c.verifySignatures(pending)
	}
}

// verifySignatures verifies no more signatures than a quorum needs.
func (c *certifier) verifySignatures(pending *pendingCheckpoint) {
	for peer, signature := range pending.unverified {
		delete(pending.unverified, peer)
		if signing.VerifyReplicaMessage(c.membership.Keys[peer], pending.text, signature) {
			pending.verified[peer] = signature
		}
		if len(pending.verified) >= c.membership.GetQuorum() {
			c.latest = checkpoint.Certified{Checkpoint: pending.Checkpoint, Note: checkpoint.Assemble(pending.Checkpoint, c.membership, pending.verified)}
			maps.DeleteFunc(c.pending, func(commitIndex uint64, _ *pendingCheckpoint) bool { return commitIndex <= pending.CommitIndex })
			return
		}
	}
}
