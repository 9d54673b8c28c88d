package replica

import (
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/voting"
)

// VerifiedPrefix is a field of HostState.
type VerifiedPrefix = voting.VerifiedPrefix

// verifiedPrefixes holds the last report of each replica.
type verifiedPrefixes [cluster.MaxReplicaCount]VerifiedPrefix

// getVerifiedSize returns the size of a replica's prefix, if that is of the executed log's generation, and otherwise 0.
func (e *executor) getVerifiedSize(replica int) uint64 {
	prefix := e.verifiedPrefixes[replica]
	if replica == e.self {
		prefix = e.hostState.VerifiedPrefix
	}
	if prefix.Generation != e.ledger.GetGeneration() {
		return 0
	}
	return prefix.Size
}

// evictVerifiedEntries deletes what more than f voters, and so an honest one, have read back from the archive.
func (e *executor) evictVerifiedEntries() {
	if !e.IsReady() && !e.IsFollowing() {
		return
	}
	var sizes []uint64
	for replica := range e.GetMembership().GetVoters().All() {
		sizes = append(sizes, e.getVerifiedSize(replica))
	}
	slices.Sort(sizes)
	e.counters.VerifiedAuditLogSize = sizes[len(sizes)-1-e.GetMembership().GetFaultLimit()]
	e.store.CheckError(e.ledger.GetAuditLog().EvictEntries(e.counters.VerifiedAuditLogSize))
}
