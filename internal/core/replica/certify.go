package replica

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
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

// Certified is a checkpoint with its quorum-signed note. The zero value means none.
type Certified struct {
	checkpoint.Checkpoint
	Note []byte
}

// certifier gathers signatures on checkpoints. Every replica makes a checkpoint after the same
// commits, namely those that extend the log, take a snapshot or begin an epoch, so the
// signatures match.
type certifier struct {
	pending []*pendingCheckpoint
	early   [][]*wire.CheckpointSignature
	// latest is the newest certified checkpoint, and snapshot the newest that covers a snapshot.
	latest, snapshot Certified
	// latestAtTick and agedLatest are latest as of the last tick and of the tick before it.
	latestAtTick, agedLatest Certified
	hasUncountedSignatures   bool
}

type pendingCheckpoint struct {
	checkpoint.Checkpoint
	text       []byte
	signatures map[int][]byte
	// checked is the set of peers whose signature has been verified, successfully or not.
	checked      uint64
	ownSignature []byte
	signedAt     time.Duration
}

func newCertifier(replicaCount int) certifier {
	return certifier{early: make([][]*wire.CheckpointSignature, replicaCount)}
}

// GetCertified returns the newest certified checkpoint of the executed log.
func (r *Replica) GetCertified() Certified { return r.certifier.latest }

func (r *Replica) buildCheckpoint() checkpoint.Checkpoint {
	membership := r.ledger.GetMembership()
	return checkpoint.Checkpoint{
		Origin: membership.Origin, Epoch: membership.Epoch, CommitIndex: r.ledger.GetCommitIndex(),
		Size: r.ledger.GetLogSize(), Root: r.ledger.GetLogRoot(),
	}
}

func (r *Replica) addCheckpoint(added checkpoint.Checkpoint) {
	c := &r.certifier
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
			r.handleCheckpointSignature(peer, signature)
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

func (r *Replica) signCheckpoints() {
	if !r.hasRecovered() {
		return
	}
	for _, pending := range r.certifier.pending {
		if pending.ownSignature == nil && r.isMember(r.epochs.Load().findMembership(pending.Epoch)) {
			pending.ownSignature, pending.signedAt = signing.SignMessage(r.config.Key, pending.text), r.now
			r.output.Sync, r.certifier.hasUncountedSignatures = true, true
			r.sendSignature(pending)
		}
	}
}

// countOwnSignatures runs in the Advance after the one that signed, when the commits are durable.
func (r *Replica) countOwnSignatures() {
	if !r.certifier.hasUncountedSignatures {
		return
	}
	r.certifier.hasUncountedSignatures = false
	for _, pending := range slices.Clone(r.certifier.pending) {
		if pending.ownSignature != nil {
			r.addSignature(pending, r.self, pending.ownSignature)
		}
	}
}

func (r *Replica) sendSignature(pending *pendingCheckpoint) {
	signature := &wire.CheckpointSignature{CommitIndex: pending.CommitIndex, Signature: pending.ownSignature}
	r.sendMessage(Broadcast, &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: signature}})
}

func (r *Replica) resendSignatures() {
	c := &r.certifier
	c.agedLatest, c.latestAtTick = c.latestAtTick, c.latest
	for _, pending := range slices.Compact([]*pendingCheckpoint{c.findLastPending(true), c.findLastPending(false)}) {
		if pending != nil && pending.ownSignature != nil && r.now-pending.signedAt >= tickInterval {
			r.sendSignature(pending)
		}
	}
}

func (r *Replica) handleCheckpointSignature(peer int, message *wire.CheckpointSignature) {
	c := &r.certifier
	if len(message.GetSignature()) != ed25519.SignatureSize {
		return
	}
	if message.CommitIndex > r.ledger.GetCommitIndex() {
		c.early[peer] = append(c.early[peer][max(0, len(c.early[peer])+1-maxEarlySignatures):], message)
		return
	}
	pending := c.findPending(message.CommitIndex)
	if pending == nil || pending.checked&(1<<peer) != 0 {
		return
	}
	pending.checked |= 1 << peer
	if signing.VerifyMessage(r.epochs.Load().findMembership(pending.Epoch).Keys[peer], pending.text, message.Signature) {
		r.addSignature(pending, peer, message.Signature)
	}
}

func (r *Replica) addSignature(pending *pendingCheckpoint, signer int, signature []byte) {
	pending.signatures[signer] = signature
	if membership := r.epochs.Load().findMembership(pending.Epoch); len(pending.signatures) >= membership.GetQuorum() {
		r.adoptCertified(Certified{pending.Checkpoint, checkpoint.Assemble(pending.Checkpoint, membership, pending.signatures)})
	}
}

// handleCertifiedCheckpoint adopts a note only for a checkpoint that this replica computed too.
func (r *Replica) handleCertifiedCheckpoint(note []byte) {
	claimed, err := checkpoint.ParseUnverified(note)
	if err != nil {
		return
	}
	if pending := r.certifier.findPending(claimed.CommitIndex); pending != nil && pending.Checkpoint == claimed {
		if certified, ok := r.verifyNote(note); ok {
			r.adoptCertified(certified)
		}
	}
}

func (r *Replica) verifyNote(note []byte) (Certified, bool) {
	claimed, err := checkpoint.ParseUnverified(note)
	membership := r.epochs.Load().findMembership(claimed.Epoch)
	if err != nil || membership == nil {
		return Certified{}, false
	}
	verified, err := checkpoint.Verify(note, membership)
	return Certified{verified, note}, err == nil
}

func (r *Replica) adoptCertified(certified Certified) {
	c := &r.certifier
	if certified.CommitIndex > c.latest.CommitIndex {
		c.latest = certified
	}
	if certified.StateLength > 0 && certified.CommitIndex > c.snapshot.CommitIndex {
		c.snapshot = certified
		r.putValue([]byte{keySnapshotNote}, certified.Note)
		r.certifyEpoch(certified)
	}
	c.pending = slices.DeleteFunc(c.pending, func(pending *pendingCheckpoint) bool {
		if pending.StateLength > 0 {
			return pending.CommitIndex <= c.snapshot.CommitIndex
		}
		return pending.CommitIndex <= c.latest.CommitIndex
	})
}

func (r *Replica) loadCertifiedSnapshot() {
	note, err := r.store.Get([]byte{keySnapshotNote})
	if !r.checkStorageError(err) || note == nil {
		return
	}
	if certified, ok := r.verifyNote(note); ok {
		r.adoptCertified(certified)
	}
}

// sendMissingCertificates helps a peer that missed signatures, which nobody resends once the
// checkpoint is certified.
func (r *Replica) sendMissingCertificates(peer int, status *wire.PeerStatus) {
	sendNote := func(note []byte) {
		r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_CertifiedCheckpoint{CertifiedCheckpoint: note}})
	}
	if chain := r.epochs.Load(); int(status.Epoch) < len(chain.certificates) {
		sendNote([]byte(chain.certificates[status.Epoch].Checkpoint))
	}
	if status.SnapshotCommitIndex < r.certifier.snapshot.CommitIndex {
		sendNote(r.certifier.snapshot.Note)
	}
	if status.CertifiedLogSize < r.certifier.agedLatest.Size {
		sendNote(r.certifier.latest.Note)
	}
}
