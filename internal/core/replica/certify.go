package replica

import (
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// GetCertified returns the newest certified checkpoint of the executed log.
func (r *Replica) GetCertified() Certified { return r.certifier.latest }

// buildCheckpoint describes the ledger after its last commit.
func (r *Replica) buildCheckpoint() checkpoint.Checkpoint {
	membership := r.ledger.GetMembership()
	return checkpoint.Checkpoint{
		Origin: membership.Origin, Epoch: membership.Epoch, Generation: r.epochs.Load().GetGeneration(),
		CommitIndex: r.ledger.GetCommitIndex(), Size: r.ledger.GetLogSize(), Root: r.ledger.GetLogRoot(),
	}
}

func (r *Replica) addCheckpoint(added checkpoint.Checkpoint) { r.certifier.addCheckpoint(added) }

// signCheckpoints signs nothing while the log lacks a checkpoint that is known to be certified,
// because the log may yet turn out to contradict it.
func (r *Replica) signCheckpoints() {
	if !r.maySign() || !r.isLogCurrent() {
		return
	}
	signed := r.certifier.signPending(r.now)
	if len(signed) == 0 {
		return
	}
	r.putValue([]byte{keySignedCheckpoint}, signed[len(signed)-1].text)
	r.output.Sync = true
	for _, pending := range signed {
		r.broadcastSignature(pending.ownSignature)
	}
}

func (r *Replica) broadcastSignature(signature *wire.CheckpointSignature) {
	r.sendMessage(Broadcast, &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: signature}})
}

// storeCertified stores the checkpoints that the certifier has adopted, and ends an epoch that
// one of them closes.
func (r *Replica) storeCertified() {
	for _, certified := range r.certifier.takeAdopted() {
		if certified.StateLength > 0 {
			r.putValue([]byte{keySnapshotNote}, certified.Note)
			r.certifyEpoch(certified)
		}
		r.raiseLargestCertified(certified)
	}
}

// handleCertifiedCheckpoint adopts a note for a checkpoint that this replica computed too. If the
// replica has computed and signed another one for that commit, its state has diverged, even though
// its log may still be the same.
func (r *Replica) handleCertifiedCheckpoint(note []byte) {
	claimed, err := checkpoint.ParseUnverified(note)
	pending := r.certifier.findPending(claimed.CommitIndex)
	if err != nil || pending == nil || pending.Checkpoint != claimed && !pending.isOverdue(r.now, 2*tickInterval) {
		return
	}
	switch certified, isValid := r.verifyNote(note); {
	case !isValid:
	case pending.Checkpoint == claimed:
		r.certifier.adoptCertified(certified)
	default:
		r.haltOnConflict(newCheckpointConflict(pending.Checkpoint, certified))
	}
}

func (r *Replica) verifyNote(note []byte) (Certified, bool) {
	verified, err := r.epochs.Load().VerifyNote(note)
	return Certified{verified, note}, err == nil
}

// sendMissingCertificates helps a peer that missed signatures, which nobody resends once the
// checkpoint is certified.
func (r *Replica) sendMissingCertificates(peer int, status *wire.PeerStatus) {
	sendNote := func(note []byte) {
		r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_CertifiedCheckpoint{CertifiedCheckpoint: note}})
	}
	if certificates := r.epochs.Load().Certificates; int(status.Epoch) < len(certificates) {
		sendNote([]byte(certificates[status.Epoch].Checkpoint))
	}
	if status.SnapshotCommitIndex < r.certifier.snapshot.CommitIndex {
		sendNote(r.certifier.snapshot.Note)
	}
	if status.CertifiedLogSize < r.certifier.agedLatest.Size {
		sendNote(r.certifier.latest.Note)
	}
}
