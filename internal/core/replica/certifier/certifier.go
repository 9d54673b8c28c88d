package certifier

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxPendingCheckpoints bounds the checkpoints that gather signatures. A replica that replays
	// many commits drops the older ones, because a later certificate covers the same records.
	maxPendingCheckpoints = 64
	// maxEarlySignatures bounds each peer's signatures of commits that are not yet executed here.
	maxEarlySignatures = 256
)

// Certifier holds the checkpoints of one replica that await their quorum.
type Certifier struct {
	self   int
	key    ed25519.PrivateKey
	epochs epochstore.View

	pending []*pendingCheckpoint
	// early holds each peer's signatures of commits that this replica has not executed.
	early            [][]*wire.CheckpointSignature
	latest, snapshot checkpoint.Certified
	// latestAtTick and agedLatest are latest as of the last tick and of the tick before it.
	latestAtTick, agedLatest checkpoint.Certified
	adopted                  []checkpoint.Certified
}

// signatureState is the progress of this replica's own signature on one checkpoint.
type signatureState int

const (
	signatureAbsent signatureState = iota
	// signatureUnsynced does not count yet, because the commit may not be on disk.
	signatureUnsynced
	signatureCounted
)

type pendingCheckpoint struct {
	checkpoint.Checkpoint
	text       []byte
	signatures map[int][]byte
	// checkedPeers holds the peers whose signature has been verified, successfully or not.
	checkedPeers replicaset.Set
	ownState     signatureState
	ownSignature *wire.CheckpointSignature
	signedAt     time.Duration
}

// New returns the certifier of replica self, which has no checkpoint yet.
func New(self int, key ed25519.PrivateKey, epochs epochstore.View) *Certifier {
	return &Certifier{self: self, key: key, epochs: epochs, early: make([][]*wire.CheckpointSignature, cluster.MaxReplicaCount)}
}

// GetLatest returns the newest certified checkpoint of the executed log.
func (c *Certifier) GetLatest() checkpoint.Certified { return c.latest }

// GetSnapshot returns the newest certified checkpoint that covers a snapshot.
func (c *Certifier) GetSnapshot() checkpoint.Certified { return c.snapshot }

// AddCheckpoint starts to gather the signatures on a checkpoint that the replica has computed.
func (c *Certifier) AddCheckpoint(added checkpoint.Checkpoint) {
	c.pending = append(c.pending, &pendingCheckpoint{Checkpoint: added, text: added.FormatText(), signatures: map[int][]byte{}})
	if len(c.pending) > maxPendingCheckpoints {
		dropped := 0
		if c.pending[0] == c.findLastPending(true) {
			dropped = 1
		}
		c.pending = slices.Delete(c.pending, dropped, dropped+1)
	}
	for peer := range c.early {
		for len(c.early[peer]) > 0 && c.early[peer][0].CommitIndex <= added.CommitIndex {
			signature := c.early[peer][0]
			c.early[peer] = c.early[peer][1:]
			c.AddPeerSignature(peer, signature, added.CommitIndex)
		}
	}
}

func (c *Certifier) findPending(commitIndex uint64) *pendingCheckpoint {
	for _, pending := range slices.Backward(c.pending) {
		if pending.CommitIndex == commitIndex {
			return pending
		}
	}
	return nil
}

func (c *Certifier) findLastPending(requireSnapshot bool) *pendingCheckpoint {
	for _, pending := range slices.Backward(c.pending) {
		if !requireSnapshot || pending.StateLength > 0 {
			return pending
		}
	}
	return nil
}

// SignPending signs the checkpoints that lack this replica's signature, oldest first. lastText is the text of the newest.
func (c *Certifier) SignPending(now time.Duration) (signatures []*wire.CheckpointSignature, lastText []byte) {
	for _, pending := range c.pending {
		if pending.ownState == signatureAbsent && c.epochs.GetChain().FindMembership(pending.Epoch).GetVoterKey(c.self).Equal(c.key.Public()) {
			pending.ownState, pending.signedAt = signatureUnsynced, now
			pending.ownSignature = &wire.CheckpointSignature{CommitIndex: pending.CommitIndex, Signature: signing.SignMessage(c.key, pending.text)}
			signatures, lastText = append(signatures, pending.ownSignature), pending.text
		}
	}
	return signatures, lastText
}

// CountOwnSignature must follow the sync that makes a result of SignPending durable.
func (c *Certifier) CountOwnSignature(signature *wire.CheckpointSignature) {
	if index := slices.IndexFunc(c.pending, func(pending *pendingCheckpoint) bool { return pending.ownSignature == signature }); index >= 0 {
		c.pending[index].ownState = signatureCounted
		c.addSignature(c.pending[index], c.self, signature.Signature)
	}
}

// AdvanceTick returns the own signatures to send again: those of the newest pending snapshot and
// of the newest pending checkpoint, once they have waited for a whole tick.
func (c *Certifier) AdvanceTick(now time.Duration) (overdue []*wire.CheckpointSignature) {
	c.agedLatest, c.latestAtTick = c.latestAtTick, c.latest
	for _, pending := range slices.Compact([]*pendingCheckpoint{c.findLastPending(true), c.findLastPending(false)}) {
		if pending != nil && pending.isOverdue(now, peering.TickInterval) {
			overdue = append(overdue, pending.ownSignature)
		}
	}
	return overdue
}

func (p *pendingCheckpoint) isOverdue(now, timeout time.Duration) bool {
	return p.ownState == signatureCounted && now-p.signedAt >= timeout
}

// AddPeerSignature verifies at most one signature of each peer on each checkpoint. It keeps a
// signature for later if its commit is beyond executedCommitIndex.
func (c *Certifier) AddPeerSignature(peer int, message *wire.CheckpointSignature, executedCommitIndex uint64) {
	if len(message.GetSignature()) != ed25519.SignatureSize {
		return
	}
	if message.CommitIndex > executedCommitIndex {
		c.early[peer] = append(c.early[peer][max(0, len(c.early[peer])+1-maxEarlySignatures):], message)
		return
	}
	pending := c.findPending(message.CommitIndex)
	if pending == nil || pending.checkedPeers.Contains(peer) {
		return
	}
	pending.checkedPeers.Add(peer)
	if signing.VerifyReplicaMessage(c.epochs.GetChain().FindMembership(pending.Epoch).GetVoterKey(peer), pending.text, message.Signature) {
		c.addSignature(pending, peer, message.Signature)
	}
}

func (c *Certifier) addSignature(pending *pendingCheckpoint, signer int, signature []byte) {
	pending.signatures[signer] = signature
	if membership := c.epochs.GetChain().FindMembership(pending.Epoch); len(pending.signatures) >= membership.GetQuorum() {
		c.AdoptCertified(checkpoint.Certified{Checkpoint: pending.Checkpoint, Note: checkpoint.Assemble(pending.Checkpoint, membership, pending.signatures)})
	}
}

// AdoptCertified takes a verified checkpoint of the executed log, and drops the pending ones that it covers.
func (c *Certifier) AdoptCertified(certified checkpoint.Certified) {
	isLatest := certified.CommitIndex > c.latest.CommitIndex && certified.Generation == c.epochs.GetChain().GetGeneration()
	isSnapshot := certified.StateLength > 0 && certified.CommitIndex > c.snapshot.CommitIndex
	if isLatest {
		c.latest = certified
	}
	if isSnapshot {
		c.snapshot = certified
	}
	if isLatest || isSnapshot {
		c.adopted = append(c.adopted, certified)
	}
	c.pending = slices.DeleteFunc(c.pending, func(pending *pendingCheckpoint) bool {
		if pending.StateLength > 0 {
			return pending.CommitIndex <= c.snapshot.CommitIndex
		}
		return pending.CommitIndex <= c.latest.CommitIndex
	})
}

// TakeAdopted returns the checkpoints that have become the latest or the snapshot since its last call.
func (c *Certifier) TakeAdopted() []checkpoint.Certified {
	adopted := c.adopted
	c.adopted = nil
	return adopted
}

// StartGeneration discards all certificates and signatures, which name an earlier generation. It keeps
// the certificate of an inherited snapshot, which may be the only one that a peer without data can get.
func (c *Certifier) StartGeneration(generation uint32) {
	previous, snapshot := c.pending, c.snapshot
	*c = *New(c.self, c.key, c.epochs)
	if c.epochs.GetChain().PrecedesGeneration(snapshot.Checkpoint) {
		c.snapshot = snapshot
	}
	for _, pending := range previous {
		pending.Generation = generation
		c.AddCheckpoint(pending.Checkpoint)
	}
}

// Divergence is a checkpoint that this replica has signed, and another one that a quorum has certified for the same commit.
type Divergence struct {
	Local     checkpoint.Checkpoint
	Certified checkpoint.Certified
}

// AddNote adopts a note for a checkpoint that this replica computed too. If the
// replica has computed and signed another one for that commit, its state has diverged, even though
// its log may still be the same, and AddNote returns both.
func (c *Certifier) AddNote(now time.Duration, note []byte) *Divergence {
	claimed, err := checkpoint.ParseUnverified(note)
	pending := c.findPending(claimed.CommitIndex)
	if err != nil || pending == nil || pending.Checkpoint != claimed && !pending.isOverdue(now, 2*peering.TickInterval) {
		return nil //nolint:nilerr // A malformed note is no evidence of a conflict.
	}
	switch verified, err := c.epochs.GetChain().VerifyNote(note); {
	case err != nil:
	case pending.Checkpoint == claimed:
		c.AdoptCertified(checkpoint.Certified{Checkpoint: verified, Note: note})
	default:
		return &Divergence{Local: pending.Checkpoint, Certified: checkpoint.Certified{Checkpoint: verified, Note: note}}
	}
	return nil
}

// ListMissingNotes returns the notes that the peer of status lacks. That peer has missed signatures,
// which nobody resends once the checkpoint is certified.
func (c *Certifier) ListMissingNotes(status *wire.PeerStatus) (notes [][]byte) {
	if certificates := c.epochs.GetChain().Certificates; int(status.Epoch) < len(certificates) {
		notes = append(notes, []byte(certificates[status.Epoch].Checkpoint))
	}
	if status.SnapshotCommitIndex < c.snapshot.CommitIndex {
		notes = append(notes, c.snapshot.Note)
	}
	if status.CertifiedLogSize < c.agedLatest.Size {
		notes = append(notes, c.latest.Note)
	}
	return notes
}

// DiscardPending drops the checkpoints of a ledger state that is about to be replaced.
func (c *Certifier) DiscardPending() { c.pending = nil }
