package replica

import (
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// startGeneration stores next, whose loss acceptance voids the certified checkpoints that the replica has
// seen. It halts the replica if its own log or signature is beyond the accepted commit.
func (h *history) startGeneration(next *epochchain.Chain) {
	h.guard = logGuard{ledger: h.ledger, unreplayed: h.guard.unreplayed}
	h.logProgress, h.reporter.notes = stallDetector{}, [2][]byte{}

	batch := h.store.NewBatch()
	batch.Put([]byte{keyLossAcceptance}, next.EncodedAcceptance)
	batch.Delete([]byte{keyConflict})
	if signed, last := h.guard.unreplayed, next.Acceptance.CommitIndex; h.ledger.GetCommitIndex() > last || signed != nil && signed.CommitIndex > last {
		h.guard.conflict = h.buildVoidLogConflict(next.Acceptance)
		batch.Put([]byte{keyConflict}, h.guard.conflict.encodeJSON())
	}
	h.epochs.commitChain(batch, next)
	h.needsSync = true
}

func (h *history) buildVoidLogConflict(acceptance *checkpoint.LossAcceptance) *Conflict {
	local := h.epochs.buildCheckpoint()
	return &Conflict{
		Description: fmt.Sprintf("the admin has started log generation %d from commit %d with %d records, which voids this node's commit %d with %d records; %s",
			acceptance.Generation, acceptance.CommitIndex, acceptance.Size, local.CommitIndex, local.Size, wipeInstruction),
		LocalCheckpoint: string(local.FormatText()), LossAcceptance: acceptance,
	}
}

// checkGenerationStart returns the position from which the next DAG starts if the ledger is at the commit
// that the admin has accepted, and otherwise nil. It halts the replica if that commit has another log.
func (h *history) checkGenerationStart() *wire.ConsensusPosition {
	acceptance := h.epochs.getChain().Acceptance
	if acceptance == nil || h.ledger.GetCommitIndex() != acceptance.CommitIndex || h.ledger.IsImporting() ||
		h.guard.conflict != nil || !h.epochs.isLedgerEpochCertified() {
		return nil
	}
	hasLaterRecords, err := h.ledger.HasUnreplayedRecords()
	if !h.store.checkError(err) {
		return nil
	}
	if hasLaterRecords || h.ledger.GetLogRoot() != acceptance.Root {
		h.haltOnConflict(h.buildVoidLogConflict(acceptance))
		return nil
	}
	return &wire.ConsensusPosition{GenesisRound: uint64(acceptance.Generation+1) * checkpoint.RoundsPerGeneration}
}
