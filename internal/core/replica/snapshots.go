package replica

import (
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// retainedSnapshotCount sets how far a peer may lag and still catch up from blocks.
const retainedSnapshotCount = 4

// retainedSnapshot is a snapshot on disk, with the first round that a replay from it needs.
type retainedSnapshot struct {
	commitIndex uint64
	firstRound  epochRound
}

// saveSnapshot stores the ledger's state. position is nil at the end of an epoch.
func (r *Replica) saveSnapshot(position *wire.ConsensusPosition) {
	if _, err := r.ledger.SaveSnapshot(position); r.checkStorageError(err) {
		r.adoptSnapshot()
		r.pruneHistory()
	}
}

// adoptSnapshot registers the snapshot that the ledger has just saved, loaded or installed.
func (r *Replica) adoptSnapshot() {
	info, position := r.ledger.GetSnapshotInfo(), r.ledger.GetPosition()
	firstRound := consensus.ComputeGarbageRound(r.config.Consensus, position) + 1
	r.snapshots = append(r.snapshots, retainedSnapshot{info.CommitIndex, epochRound{r.ledger.GetMembership().Epoch, firstRound}})
	if info.CommitIndex == 0 {
		return
	}
	covering := r.buildCheckpoint()
	covering.StateDigest, covering.StateLength = info.Digest, info.Length
	if position == nil {
		// The last commit of an epoch is signed with the keys of that epoch.
		covering.Epoch--
	}
	r.addCheckpoint(covering)
}

// pruneHistory deletes old snapshots and blocks, but never the newest certified snapshot or the
// blocks after it: they are what a peer without state starts from.
func (r *Replica) pruneHistory() {
	dropCount := 0
	for len(r.snapshots)-dropCount > retainedSnapshotCount && r.snapshots[dropCount+1].commitIndex <= r.certifier.snapshot.CommitIndex {
		dropCount++
	}
	if dropCount > 0 {
		r.snapshots = r.snapshots[dropCount:]
		r.pruneBefore(r.snapshots[0])
	}
}

func (r *Replica) pruneBefore(oldest retainedSnapshot) {
	r.checkStorageError(r.ledger.PruneSnapshots(oldest.commitIndex))
	r.checkStorageError(r.blocks.pruneRounds(oldest.firstRound))
	r.checkStorageError(r.ledger.PruneSharedBlocks(oldest.firstRound.epoch, oldest.firstRound.round))
}
