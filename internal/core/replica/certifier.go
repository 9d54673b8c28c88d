package replica

import (
	"crypto/ed25519"
	"slices"
	"time"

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

// certifier gathers signatures on checkpoints. Every replica makes a checkpoint after the same
// commits, namely those that extend the log, take a snapshot or begin an epoch, so the
// signatures match. It neither stores nor sends: its methods return what the replica must do.
type certifier struct {
	self   int
	key    ed25519.PrivateKey
	epochs *epochstore.Store

	pending []*pendingCheckpoint
	// early holds each peer's signatures of commits that this replica has not executed.
	early [][]*wire.CheckpointSignature
	// latest is the newest certified checkpoint, and snapshot the newest that covers a snapshot.
	latest, snapshot checkpoint.Certified
	// latestAtTick and agedLatest are latest as of the last tick and of the tick before it.
	latestAtTick, agedLatest checkpoint.Certified
	// adopted holds the checkpoints that have become latest or snapshot since takeAdopted.
	adopted []checkpoint.Certified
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

func (c *certifier) addCheckpoint(added checkpoint.Checkpoint) {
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
			c.addPeerSignature(peer, signature, added.CommitIndex)
		}
	}
}

func (c *certifier) findPending(commitIndex uint64) *pendingCheckpoint {
	for _, pending := range slices.Backward(c.pending) {
		if pending.CommitIndex == commitIndex {
			return pending
		}
	}
	return nil
}

func (c *certifier) findLastPending(requireSnapshot bool) *pendingCheckpoint {
	for _, pending := range slices.Backward(c.pending) {
		if !requireSnapshot || pending.StateLength > 0 {
			return pending
		}
	}
	return nil
}

// signPending signs and returns the checkpoints that lack this replica's signature, oldest first.
func (c *certifier) signPending(now time.Duration) (signed []*pendingCheckpoint) {
	for _, pending := range c.pending {
		if pending.ownState == signatureAbsent && c.epochs.FindMembership(pending.Epoch).GetVoterKey(c.self).Equal(c.key.Public()) {
			pending.ownState, pending.signedAt = signatureUnsynced, now
			pending.ownSignature = &wire.CheckpointSignature{CommitIndex: pending.CommitIndex, Signature: signing.SignMessage(c.key, pending.text)}
			signed = append(signed, pending)
		}
	}
	return signed
}

// countOwnSignature must follow the sync that makes a result of signPending durable.
func (c *certifier) countOwnSignature(signature *wire.CheckpointSignature) {
	if index := slices.IndexFunc(c.pending, func(pending *pendingCheckpoint) bool { return pending.ownSignature == signature }); index >= 0 {
		c.pending[index].ownState = signatureCounted
		c.addSignature(c.pending[index], c.self, signature.Signature)
	}
}

// advanceTick returns the own signatures to send again: those of the newest pending snapshot and
// of the newest pending checkpoint, once they have waited for a whole tick.
func (c *certifier) advanceTick(now time.Duration) (overdue []*wire.CheckpointSignature) {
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

// addPeerSignature verifies at most one signature of each peer on each checkpoint. It keeps a
// signature for later if its commit is beyond executedCommitIndex.
func (c *certifier) addPeerSignature(peer int, message *wire.CheckpointSignature, executedCommitIndex uint64) {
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
	if signing.VerifyReplicaMessage(c.epochs.FindMembership(pending.Epoch).GetVoterKey(peer), pending.text, message.Signature) {
		c.addSignature(pending, peer, message.Signature)
	}
}

func (c *certifier) addSignature(pending *pendingCheckpoint, signer int, signature []byte) {
	pending.signatures[signer] = signature
	if membership := c.epochs.FindMembership(pending.Epoch); len(pending.signatures) >= membership.GetQuorum() {
		c.adoptCertified(checkpoint.Certified{Checkpoint: pending.Checkpoint, Note: checkpoint.Assemble(pending.Checkpoint, membership, pending.signatures)})
	}
}

// adoptCertified takes a verified checkpoint of the executed log, and drops the pending ones that it covers.
func (c *certifier) adoptCertified(certified checkpoint.Certified) {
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

func (c *certifier) takeAdopted() []checkpoint.Certified {
	adopted := c.adopted
	c.adopted = nil
	return adopted
}

// startGeneration discards all certificates and signatures, which name an earlier generation. It keeps
// the certificate of an inherited snapshot, which may be the only one that a peer without data can get.
func (c *certifier) startGeneration(generation uint32) {
	previous, snapshot := c.pending, c.snapshot
	*c = certifier{self: c.self, key: c.key, epochs: c.epochs, early: make([][]*wire.CheckpointSignature, len(c.early))}
	if c.epochs.GetChain().PrecedesGeneration(snapshot.Checkpoint) {
		c.snapshot = snapshot
	}
	for _, pending := range previous {
		pending.Generation = generation
		c.addCheckpoint(pending.Checkpoint)
	}
}

// addNote adopts a note for a checkpoint that this replica computed too. If the
// replica has computed and signed another one for that commit, its state has diverged, even though
// its log may still be the same, and addNote returns the conflict.
func (c *certifier) addNote(now time.Duration, note []byte) *Conflict {
	claimed, err := checkpoint.ParseUnverified(note)
	pending := c.findPending(claimed.CommitIndex)
	if err != nil || pending == nil || pending.Checkpoint != claimed && !pending.isOverdue(now, 2*peering.TickInterval) {
		return nil //nolint:nilerr // A malformed note is no evidence of a conflict.
	}
	switch certified, isValid := c.epochs.VerifyNote(note); {
	case !isValid:
	case pending.Checkpoint == claimed:
		c.adoptCertified(certified)
	default:
		return newCheckpointConflict(pending.Checkpoint, certified)
	}
	return nil
}

// listMissingNotes returns the notes that the peer of status lacks. That peer has missed signatures,
// which nobody resends once the checkpoint is certified.
func (c *certifier) listMissingNotes(status *wire.PeerStatus) (notes [][]byte) {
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

// discardPending drops the checkpoints of a ledger state that is about to be replaced.
func (c *certifier) discardPending() { c.pending = nil }
