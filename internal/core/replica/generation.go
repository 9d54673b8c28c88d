package replica

import (
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// acceptLoss adopts the generation that an encoded loss acceptance starts, if it is a new one. That
// voids every certified checkpoint that the replica has seen, and so releases a halted replica.
func (r *Replica) acceptLoss(encoded []byte) error {
	previous := r.epochs.Load()
	next, err := previous.AcceptLoss(encoded, r.ledger.GetMembership().Epoch)
	if next == previous {
		return err
	}
	r.guard = logGuard{ledger: r.ledger, unreplayed: r.guard.unreplayed}
	r.logProgress, r.reporter.notes = stallDetector{}, [2][]byte{}
	r.transfer, r.hasUnextendableLog = nil, false
	r.recovery.discardProvenRounds()
	r.certifier.startGeneration(next.GetGeneration())

	batch := r.store.NewBatch()
	batch.Put([]byte{keyLossAcceptance}, next.EncodedAcceptance)
	batch.Delete([]byte{keyConflict})
	if signed, last := r.guard.unreplayed, next.Acceptance.CommitIndex; r.ledger.GetCommitIndex() > last || signed != nil && signed.CommitIndex > last {
		r.guard.conflict = r.buildVoidLogConflict(next.Acceptance)
		batch.Put([]byte{keyConflict}, r.guard.conflict.encodeJSON())
	}
	r.commitChain(batch, next)
	r.output.Sync = true
	r.sendHistoryReport(Broadcast)
	return nil
}

func (r *Replica) buildVoidLogConflict(acceptance *checkpoint.LossAcceptance) *Conflict {
	local := r.buildCheckpoint()
	return &Conflict{
		Description: fmt.Sprintf("the admin has started log generation %d from commit %d with %d records, which voids this node's commit %d with %d records; %s",
			acceptance.Generation, acceptance.CommitIndex, acceptance.Size, local.CommitIndex, local.Size, wipeInstruction),
		LocalCheckpoint: string(local.FormatText()), LossAcceptance: acceptance,
	}
}

// isBeforeGeneration reports whether the ledger has yet to enter the generation that the replica has adopted.
func (r *Replica) isBeforeGeneration() bool {
	acceptance := r.epochs.Load().Acceptance
	return acceptance != nil && r.ledger.GetCommitIndex() <= acceptance.CommitIndex
}

// enterGeneration ends the DAG if the ledger is at the commit that the admin has accepted, and saves
// the snapshot from which the next DAG starts. It must follow every commit. A replica that is far
// behind instead gets a later snapshot by state transfer.
func (r *Replica) enterGeneration() {
	acceptance := r.epochs.Load().Acceptance
	if acceptance == nil || r.ledger.GetCommitIndex() != acceptance.CommitIndex || r.ledger.IsImporting() ||
		r.guard.conflict != nil || r.findMembership(r.ledger.GetMembership().Epoch) == nil {
		return
	}
	hasLaterRecords, err := r.ledger.HasUnreplayedRecords()
	if !r.checkStorageError(err) {
		return
	}
	if hasLaterRecords || r.ledger.GetLogRoot() != acceptance.Root {
		r.haltOnConflict(r.buildVoidLogConflict(acceptance))
		return
	}
	r.leaveConsensus()
	r.ledger.SkipCommit()
	r.saveSnapshot(&wire.ConsensusPosition{GenesisRound: uint64(acceptance.Generation+1) * checkpoint.RoundsPerGeneration})
}
