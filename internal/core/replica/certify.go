package replica

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// signCheckpoints signs nothing while the log lacks a checkpoint that is known to be certified,
// because the log may yet turn out to contradict it.
func (r *Replica) signCheckpoints() {
	if !r.maySign() || !r.history.isLogCurrent() {
		return
	}
	signed := r.certifier.signPending(r.now)
	if len(signed) == 0 {
		return
	}
	r.history.storeSignedCheckpoint(signed[len(signed)-1].text)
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
			r.store.putValue([]byte{keySnapshotNote}, certified.Note)
			if encoded := r.epochs.buildNextCertificate(certified); encoded != nil {
				r.store.checkError(r.extendEpochs(append(slices.Clip(r.GetEpochCertificates()), encoded)))
			}
		}
		r.history.raiseLargestCertified(certified)
	}
}
