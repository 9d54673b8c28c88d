package repair

import (
	"context"

	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Unresolved describes segments that the node cannot rebuild or erase although a quorum answers.
type Unresolved struct {
	// Authors have such a segment that is not known to be lost. Unless more than f nodes are faulty, those authors are.
	Authors replicaset.Set
	// UnreplicatedHolders have shown a rewritten shard of such a segment, which may be its only readable copy.
	UnreplicatedHolders replicaset.Set
}

// Merge adds the segments of other.
func (u *Unresolved) Merge(other Unresolved) {
	u.Authors |= other.Authors
	u.UnreplicatedHolders |= other.UnreplicatedHolders
}

// Verification is the result of one scan. STATE_VERIFIED does not cover the segments of Unresolved.
type Verification struct {
	State wire.ShardVerification_State
	Unresolved
}

// Verify returns the result of a scan that begins after the call. Unlike Health, it covers the newest votes too.
func (s *Repairer) Verify(ctx context.Context) (Verification, error) {
	result := make(chan Verification, 1)
	for requests := s.verifications; ; {
		select {
		case requests <- result:
			requests = nil
		case verification := <-result:
			return verification, nil
		case <-ctx.Done():
			return Verification{}, ctx.Err()
		case <-s.ctx.Done():
			return Verification{}, shardstore.ErrClosed
		}
	}
}

// buildVerification describes the scan that has just ended.
func (s *scanner) buildVerification(coverage *scanCoverage, hasAllVotes, isComplete bool) Verification {
	_, isRebuilding := s.GetRebuildProgress()
	// The peers' lists stand in for the votes in a permanent gap.
	awaitsLists := len(s.skippedVotes) > 0 && (isRebuilding || !s.hasComparedLists())
	switch {
	case !hasAllVotes:
		return Verification{State: wire.ShardVerification_STATE_LACKS_VOTES}
	case !isComplete || awaitsLists || s.pendingAuthors != 0 || !s.isCurrent(coverage):
		return Verification{State: wire.ShardVerification_STATE_REBUILDING}
	}
	return Verification{wire.ShardVerification_STATE_VERIFIED, s.unresolved}
}
