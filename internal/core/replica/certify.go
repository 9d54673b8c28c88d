package replica

import (
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// signCheckpoints signs nothing while the log lacks a checkpoint that is known to be certified,
// because the log may yet turn out to contradict it.
func (e *executor) signCheckpoints() {
	if !e.maySign() && !e.mayCertifyEpochEnd() || !e.forkDetector.IsLogCurrent() {
		return
	}
	signatures, lastText := e.certifier.SignPending(e.now)
	if len(signatures) == 0 {
		return
	}
	e.forkDetector.StoreSignedCheckpoint(lastText)
	for _, signature := range signatures {
		e.work = append(e.work, ordererWork{signature: signature})
	}
}

// mayCertifyEpochEnd reports whether the log ends in an uncertified epoch record, and only absent parties halt the
// replica. No generation can start before that record is certified. The signature cannot contradict an absent party,
// because a replica in its cold start signs no block, so every commit of its log was ordered without it. A running
// replica has already ruled out newer records.
//
// The same applies if the generation has no certified snapshot, which an empty peer needs once the next one has started.
func (e *executor) mayCertifyEpochEnd() bool {
	if e.epochs.IsLedgerEpochCertified() && e.certifier.GetSnapshot().Generation == e.epochs.GetChain().GetGeneration() {
		return false
	}
	return e.forkDetector.IsAwaitingOtherParties()
}

func wrapSignature(signature *wire.CheckpointSignature) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: signature}}
}

// storeCertified stores the checkpoints that the certifier has adopted, and ends an epoch that
// one of them closes.
func (e *executor) storeCertified() {
	for _, certified := range e.certifier.TakeAdopted() {
		if certified.StateLength > 0 {
			e.storeSnapshotNote(certified)
			if encoded := e.epochs.BuildNextCertificate(certified); encoded != nil {
				e.store.CheckError(e.forkDetector.ExtendChain(e.epochs.GetChain().GetEpoch(), [][]byte{encoded}))
			}
		}
		e.forkDetector.RaiseLargestCertified(certified)
	}
}

// storeSnapshotNote syncs the first note of each generation. Without it, an empty peer could not enter that generation
// after a later one has started, and a committee that lacks records cannot certify the snapshot again.
func (e *executor) storeSnapshotNote(certified checkpoint.Certified) {
	stored, _ := checkpoint.ParseUnverified(e.store.GetValue(replicastore.KeySnapshotNote)) // An absent note counts as generation 0.
	e.store.PutValue([]byte{replicastore.KeySnapshotNote}, certified.Note)
	if stored.Generation != certified.Generation {
		e.requestSync()
	}
}
