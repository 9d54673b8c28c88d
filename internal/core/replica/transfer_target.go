package replica

import (
	"bytes"
	"crypto/sha256"

	"github.com/lorvane/quorate/internal/core/replica/replicastore"
)

// storeTransferTarget must precede the import of records. An importing replica signs nothing, so its peers may be
// unable to certify another snapshot. With the stored target it needs only their records, which they keep for ever.
func (e *executor) storeTransferTarget() {
	if target := e.transfer.target; !bytes.Equal(e.store.GetValue(replicastore.KeyTransferNote), target.Note) {
		e.store.CheckError(e.ledger.StageSnapshot(target.CommitIndex, e.transfer.body))
		e.store.PutValue([]byte{replicastore.KeyTransferNote}, target.Note)
	}
}

// resumeTransfer continues the import of an earlier incarnation. If its target is void, or a migration has begun
// the import, the transfer awaits an offer.
func (e *executor) resumeTransfer() {
	e.startTransfer()
	target, isValid := e.epochs.VerifyNote(e.store.GetValue(replicastore.KeyTransferNote))
	if !isValid || !e.transfer.isAhead(target.Checkpoint) {
		return
	}
	if body, err := e.ledger.ReadSnapshotBody(target.CommitIndex, target.StateLength); e.store.CheckError(err) && sha256.Sum256(body) == target.StateDigest {
		e.transfer.state, e.transfer.target, e.transfer.body = transferFetchingRecords, target, body
		e.forkDetector.raiseLargestCertified(target)
	}
}
