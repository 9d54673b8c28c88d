package merklelog

import (
	"math/bits"
	"slices"

	"github.com/transparency-dev/merkle/compact"
)

// Prefix computes the root of the first records of a log, in logarithmic space.
type Prefix struct{ frontier *compact.Range }

// NewEmptyPrefix returns the prefix of no records.
func NewEmptyPrefix() Prefix { return Prefix{rangeFactory.NewEmptyRange(0)} }

// ExtractPrefix returns the prefix of the records before index. The arguments must have passed
// VerifyInclusion. The siblings to the left of a leaf's path cover exactly those records.
func ExtractPrefix(index uint64, inclusionProof [][]byte, treeSize uint64) Prefix {
	// Above innerHeight the path is the right border of the tree, which has only left siblings.
	innerHeight := bits.Len64(index ^ (treeSize - 1))
	var hashes [][]byte
	for height, sibling := range slices.Backward(inclusionProof) {
		if height >= innerHeight || index>>height&1 == 1 {
			hashes = append(hashes, sibling)
		}
	}
	frontier, err := rangeFactory.NewRange(0, index, hashes)
	if err != nil {
		panic(err) // A valid proof has one left sibling for each set bit of index.
	}
	return Prefix{frontier}
}

// Append extends the prefix by record.
func (p Prefix) Append(record []byte) {
	if err := p.frontier.Append(hasher.HashLeaf(record), nil); err != nil {
		panic(err) // The constructors validated the frontier.
	}
}

// GetSize returns the number of records.
func (p Prefix) GetSize() uint64 { return p.frontier.End() }

// GetRoot returns the root of the tree that has only these records.
func (p Prefix) GetRoot() [32]byte { return computeRoot(p.frontier.Hashes()) }
