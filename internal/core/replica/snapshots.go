package replica

import (
	"sync/atomic"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// retainedSnapshotCount sets how far a peer may lag and still catch up from blocks.
const retainedSnapshotCount = 4

// retainedSnapshot is a snapshot on disk, with the first round that a replay from it needs.
type retainedSnapshot struct {
	commitIndex uint64
	firstRound  block.EpochRound
}

// snapshotDurability holds the commit indexes of the last snapshot that the executor has saved, and of
// the last one that the server has synced.
type snapshotDurability struct{ savedIndex, syncedIndex atomic.Uint64 }

// snapshotRetention tracks the stored snapshots, and prunes the old ones with their blocks.
type snapshotRetention struct {
	config consensus.Config
	store  *replicastore.FailStop
	ledger *ledger.Ledger
	epochs *epochstore.Store

	durability snapshotDurability
	retained   []retainedSnapshot
	// inheritedIndex is the commit index of the last snapshot that loadRetained has found, which is durable.
	inheritedIndex uint64
	// firstRetained is the round before which the orderer may prune its blocks.
	firstRetained block.EpochRound
}

// registerSnapshot retains the ledger's current snapshot, and returns the checkpoint that covers it.
// The state before the first commit has no checkpoint.
func (s *snapshotRetention) registerSnapshot() (covering checkpoint.Checkpoint, hasCheckpoint bool) {
	info, position := s.ledger.GetSnapshotInfo(), s.ledger.GetPosition()
	firstRound := consensus.ComputeGarbageRound(s.config, position) + 1
	if len(s.retained) == 0 {
		s.loadRetained(info.CommitIndex)
	}
	s.retained = append(s.retained, retainedSnapshot{info.CommitIndex, block.EpochRound{Epoch: s.ledger.GetMembership().Epoch, Round: firstRound}})
	if info.CommitIndex == 0 {
		return covering, false
	}
	covering = s.epochs.BuildCheckpoint()
	covering.StateDigest, covering.StateLength = info.Digest, info.Length
	if position == nil {
		// The last commit of an epoch is signed with the keys of that epoch.
		covering.Epoch--
	}
	return covering, true
}

// pruneSnapshots deletes old snapshots and blocks, but never the newest certified or synced snapshot or the
// blocks after it: they are what a peer without state, or the next incarnation, starts from.
func (s *snapshotRetention) pruneSnapshots(certifiedCommitIndex uint64) {
	dropCount, neededIndex := 0, min(certifiedCommitIndex, max(s.inheritedIndex, s.durability.syncedIndex.Load()))
	for len(s.retained)-dropCount > retainedSnapshotCount && s.retained[dropCount+1].commitIndex <= neededIndex {
		dropCount++
	}
	if dropCount > 0 {
		s.dropOldest(dropCount)
	}
	s.storeRetained()
}

// pruneReplacedSnapshots follows a state transfer, after which no replay can start from an earlier snapshot.
func (s *snapshotRetention) pruneReplacedSnapshots() {
	s.dropOldest(len(s.retained) - 1)
	s.storeRetained()
}

func (s *snapshotRetention) dropOldest(dropCount int) {
	s.retained = s.retained[dropCount:]
	oldest := s.retained[0]
	s.store.CheckError(s.ledger.PruneSnapshots(oldest.commitIndex))
	s.firstRetained = oldest.firstRound
	s.store.CheckError(s.ledger.GetAuditLog().PruneSharedBlocks(oldest.firstRound.Epoch, oldest.firstRound.Round))
}
