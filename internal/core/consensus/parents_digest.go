package consensus

import (
	"crypto/sha256"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// A block names its parents by author. If more than f undetected restores have forked the DAG, the rounds of one side
// would thus attach to the other. A block therefore also states a digest of its parents in the previous round.

// admitParentsDigest reports whether b, whose parents are accepted, may be accepted. It admits at most f blocks of a
// round that state other parents, so that no round of the other side of a fork gets a quorum.
//
// Without a fork only Byzantine authors state other parents, and every block is admitted. Acceptance thus stays the same
// on all replicas, although some may not know a digest or may run a release that ignores it.
func (c *Core) admitParentsDigest(state *roundState, b *block.Block) bool {
	var unknown block.ParentsDigest
	stated := b.GetParentsDigest()
	if stated == unknown {
		return true
	}
	if actual := c.dag.computeParentsDigest(b.Round, b.Parents); actual == stated || actual == unknown {
		return true
	}
	if state.misattached.Count() >= c.membership.GetFaultLimit() {
		return false
	}
	state.misattached.Add(b.Author)
	return true
}

// computeParentsDigest returns the digest of the accepted parents of a block of round, or the zero value if one is unknown.
func (d *dag) computeParentsDigest(round uint64, parents []replicaset.Set) (digest block.ParentsDigest) {
	if len(parents) == 0 || round-1 <= d.garbageRound {
		return digest
	}
	if digests := d.getRound(round-1).appendDigests(make([]byte, 0, 16*sha256.Size), parents[0]); len(digests) > 0 {
		sum := sha256.Sum256(digests)
		copy(digest[:], sum[:])
	}
	return digest
}

// appendDigests appends the digests of the certified blocks of authors to buffer. It returns nil if one is unknown.
func (r *roundState) appendDigests(buffer []byte, authors replicaset.Set) []byte {
	for author := range authors.All() {
		digest := &r.slots[author].certifiedDigest
		if *digest == ([sha256.Size]byte{}) {
			return nil
		}
		buffer = append(buffer, digest[:]...)
	}
	return buffer
}

// restoreDigests takes the digests of the delivered blocks from a position, if that has them.
func (r *roundState) restoreDigests(digests []byte) {
	if len(digests) == r.delivered.Count()*sha256.Size {
		for author := range r.delivered.All() {
			r.slots[author].certifiedDigest, digests = [sha256.Size]byte(digests), digests[sha256.Size:]
		}
	}
}
