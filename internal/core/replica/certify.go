package replica

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// signCheckpoints signs nothing while the log lacks a checkpoint that is known to be certified,
// because the log may yet turn out to contradict it.
func (e *executor) signCheckpoints() {
	if !e.maySign() || !e.forkDetector.isLogCurrent() {
		return
	}
	signed := e.certifier.signPending(e.now)
	if len(signed) == 0 {
		return
	}
	e.forkDetector.storeSignedCheckpoint(signed[len(signed)-1].text)
	for _, pending := range signed {
		e.work = append(e.work, ordererWork{signature: pending.ownSignature})
	}
}

func wrapSignature(signature *wire.CheckpointSignature) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: signature}}
}

// storeCertified stores the checkpoints that the certifier has adopted, and ends an epoch that
// one of them closes.
func (e *executor) storeCertified() {
	for _, certified := range e.certifier.takeAdopted() {
		if certified.StateLength > 0 {
			e.store.putValue([]byte{keySnapshotNote}, certified.Note)
			if encoded := e.epochs.buildNextCertificate(certified); encoded != nil {
				e.store.checkError(e.forkDetector.extendChain(append(slices.Clip(e.GetEpochCertificates()), encoded)))
			}
		}
		e.forkDetector.raiseLargestCertified(certified)
	}
}
