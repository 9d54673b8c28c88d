package forkdetection

import (
	"bytes"
	"fmt"

	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// StartGeneration stores next, whose loss acceptance voids the certified checkpoints that the replica has
// seen. It halts the replica if its own log or signature is beyond the accepted commit.
func (d *Detector) StartGeneration(next *epochchain.Chain) {
	d.guard = logGuard{ledger: d.ledger, unreplayed: d.guard.unreplayed}
	d.logProgress, d.reporter.notes = timing.StallDetector{}, [2][]byte{}
	d.coldStart.problem = nil
	clear(d.coldStart.inheritedGenerations)
	d.coldStart.isLossAccepted = d.endorsement.isOfThisIncarnation && d.endorsement.getGeneration() == next.GetGeneration()

	batch := d.store.NewBatch()
	batch.Put([]byte{replicastore.KeyLossAcceptance}, next.EncodedAcceptance)
	batch.Delete([]byte{replicastore.KeyConflict})
	if signed, last := d.guard.unreplayed, next.Acceptance.CommitIndex; d.ledger.GetCommitIndex() > last || signed != nil && signed.CommitIndex > last {
		d.guard.conflict = d.buildVoidLogConflict(next.Acceptance)
		batch.Put([]byte{replicastore.KeyConflict}, d.guard.conflict.encodeJSON())
	}
	d.epochs.CommitChain(batch, next)
	d.needsSync = true
}

func (d *Detector) buildVoidLogConflict(acceptance *checkpoint.LossAcceptance) *Conflict {
	local := d.epochs.BuildCheckpoint()
	if signed := d.guard.unreplayed; signed != nil && signed.CommitIndex > local.CommitIndex {
		local = *signed
	}
	return &Conflict{
		Description: fmt.Sprintf("this node's commit %d with %d records is not part of log generation %d, which starts from commit %d with %d records; %s",
			local.CommitIndex, local.Size, acceptance.Generation, acceptance.CommitIndex, acceptance.Size, conflictInstruction),
		LocalCheckpoint: string(local.FormatText()), LossAcceptance: acceptance,
	}
}

// CheckGenerationStart returns the position from which the next DAG starts if the ledger is at the commit
// that the admin has accepted, and otherwise nil. It halts the replica if that commit has another log.
// keptRecords are the staged records that the acceptance keeps beyond that commit.
//
// needsTransfer means that the log is shorter than the accepted one, as after a restore from an earlier archived checkpoint.
// The replica must then execute no commit. Its state transfer halts it unless the log is a prefix.
func (d *Detector) CheckGenerationStart() (position *wire.ConsensusPosition, keptRecords [][]byte, needsTransfer bool) {
	acceptance := d.epochs.GetChain().Acceptance
	if acceptance == nil || d.ledger.GetCommitIndex() != acceptance.CommitIndex || d.ledger.IsImporting() ||
		d.guard.conflict != nil || !d.epochs.IsLedgerEpochCertified() || d.epochs.GetChain().GetEpoch() < acceptance.EpochOffset {
		return nil, nil, false
	}
	keptRecords = d.readArchivedRecords(acceptance.Size, acceptance.Root)
	size := d.ledger.GetLogSize() + uint64(len(keptRecords))
	hasLaterRecords, err := d.ledger.HasUnreplayedRecords(min(size, acceptance.Size))
	if !d.store.CheckError(err) {
		return nil, nil, false
	}
	isVoid := hasLaterRecords || !d.epochs.GetChain().HasKeptEpochs()
	if !isVoid && size < acceptance.Size {
		return nil, nil, true
	}
	if isVoid || d.ledger.ComputeExtendedRoot(keptRecords) != acceptance.Root ||
		len(acceptance.StateDigest) > 0 && !bytes.Equal(d.ledger.ComputeStateDigest(), acceptance.StateDigest) {
		d.haltOnConflict(d.buildVoidLogConflict(acceptance))
		return nil, nil, false
	}
	return &wire.ConsensusPosition{GenesisRound: uint64(acceptance.Generation+1) * checkpoint.RoundsPerGeneration}, keptRecords, false
}

// MayFetchGeneration reports whether the replica may take blocks or a snapshot of generation from its peers. Any peer
// may store rounds beyond the commit at which a loss has ended their generation, and their signatures remain valid.
// The reports of a quorum show the last acceptance, which states the end of only one generation.
//
// Another generation is fetched only if no peer has a later one. The committee then cannot serve, and a further
// acceptance needs a quorum on one log.
func (d *Detector) MayFetchGeneration(generation uint32) bool {
	switch chain := d.epochs.GetChain(); {
	case !d.coldStart.hasQuorumReported(chain.GetMembership()):
		return false
	case generation >= chain.GetGeneration():
		return true
	case len(d.coldStart.inheritedGenerations) > 0:
		return d.coldStart.isReportedAsInherited(generation, chain.GetGeneration())
	default:
		return generation == chain.Acceptance.GetInheritedGeneration() || d.coldStart.isNewestReportedGeneration(generation)
	}
}

// hasOnlyAcceptedRecords reports whether report is of a starting peer with exactly the records of an acceptance that does not
// state its inherited generation, because it predates rules version 4. That peer may hold the only copy of those records.
func (d *Detector) hasOnlyAcceptedRecords(report *wire.HistoryReport) bool {
	acceptance := d.epochs.GetChain().Acceptance
	return acceptance != nil && acceptance.Generation > 1 && len(acceptance.StateDigest) == 0 &&
		report.GetIsStarting() && bytes.Equal(report.GetLogRoot(), acceptance.Root[:])
}

// getSignedGeneration returns the generation of the last checkpoint that this replica has signed, or 0 if there is none.
func (d *Detector) getSignedGeneration() uint32 {
	signed, _ := checkpoint.ParseText(d.getLogValue(replicastore.KeySignedCheckpoint)) // LoadState has rejected a corrupt text.
	return signed.Generation
}

// MayFetchSnapshot applies MayFetchGeneration to an unverified note.
func (d *Detector) MayFetchSnapshot(note []byte) bool {
	asserted, err := checkpoint.ParseUnverified(note)
	return err == nil && d.MayFetchGeneration(asserted.Generation)
}

// VerifyOfferedNote accepts a snapshot of an earlier generation only while a quorum is starting. A running
// committee has a snapshot of its own generation, and a Byzantine peer could offer one of a discarded fork.
func (d *Detector) VerifyOfferedNote(note []byte) (checkpoint.Certified, bool) {
	if d.coldStart.isQuorumStarting(d.epochs.GetChain().GetMembership()) {
		return d.epochs.VerifySnapshotNote(note)
	}
	return d.epochs.VerifyNote(note)
}

// handleContradictedSignature fails the replay, unless a state transfer has replaced the void log that signed describes.
func (d *Detector) handleContradictedSignature(signed checkpoint.Checkpoint) {
	if signed.Generation < d.epochs.GetChain().GetGeneration() && d.guard.conflict == nil && (d.ledger.IsImporting() || !d.epochs.IsBeforeGeneration()) {
		d.guard.unreplayed = nil
	} else {
		d.failReplay(signed)
	}
}
