package merklelog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Range is a verified run of consecutive records. It is immutable.
type Range struct {
	FirstIndex uint64
	Records    [][]byte
	treeSize   uint64
	nodes      map[compact.NodeID][]byte
}

// VerifyRange checks that the records of an untrusted, non-empty logRange are at their indexes
// in the tree that has treeSize leaves and root.
func VerifyRange(logRange *wire.LogRange, treeSize uint64, root [32]byte) (*Range, error) {
	first, records := logRange.GetFirstIndex(), logRange.GetRecords()
	if len(records) == 0 || treeSize > math.MaxInt64 || first >= treeSize || uint64(len(records)) > treeSize-first {
		return nil, fmt.Errorf("range of %d records from index %d is empty or outside the tree of %d", len(records), first, treeSize)
	}
	verified := &Range{FirstIndex: first, Records: records, treeSize: treeSize}
	verified.nodes = make(map[compact.NodeID][]byte, 2*len(records)+32)
	tree, err := verified.addCompactRange(0, first, logRange.LeftHashes)
	if err != nil {
		return nil, fmt.Errorf("left_hashes: %w", err)
	}
	right, err := verified.addCompactRange(first+uint64(len(records)), treeSize, logRange.RightHashes)
	if err != nil {
		return nil, fmt.Errorf("right_hashes: %w", err)
	}
	addNode := func(nodeID compact.NodeID, hash []byte) { verified.nodes[nodeID] = hash }
	for _, record := range records {
		if err := tree.Append(hasher.HashLeaf(record), addNode); err != nil {
			return nil, err
		}
	}
	if err := tree.AppendRange(right, addNode); err != nil {
		return nil, err
	}
	computedRoot, err := tree.GetRootHash(nil)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(computedRoot, root[:]) {
		return nil, fmt.Errorf("range of %d records from index %d does not match the root hash", len(records), first)
	}
	return verified, nil
}

func (r *Range) addCompactRange(begin, end uint64, hashes [][]byte) (*compact.Range, error) {
	if begin == end && len(hashes) == 0 {
		return rangeFactory.NewEmptyRange(begin), nil
	}
	if err := checkHashLengths(hashes); err != nil {
		return nil, err
	}
	// Appending to a compact range overwrites its slice, which belongs to the caller.
	compactRange, err := rangeFactory.NewRange(begin, end, slices.Clone(hashes))
	if err != nil {
		return nil, err
	}
	for index, nodeID := range compact.RangeNodes(begin, end, nil) {
		r.nodes[nodeID] = hashes[index]
	}
	return compactRange, nil
}

// FindPrefixRoot returns the root hash of the tree of the first size leaves. The range determines
// it for each size from FirstIndex to the end of the range.
func (r *Range) FindPrefixRoot(size uint64) (root [32]byte, found bool) {
	if size < r.FirstIndex || size > r.FirstIndex+uint64(len(r.Records)) {
		return root, false
	}
	var hashes [][]byte
	for _, nodeID := range compact.RangeNodes(0, size, nil) {
		hashes = append(hashes, r.nodes[nodeID])
	}
	return computeRoot(hashes), true
}

// ProveInclusion returns the inclusion proof of the record at log index, which must be in the
// range. Proofs of one range share their hashes, so the caller must not modify them.
func (r *Range) ProveInclusion(index uint64) [][]byte {
	if index-r.FirstIndex >= uint64(len(r.Records)) {
		panic(fmt.Sprintf("index %d is outside the range of %d records from %d", index, len(r.Records), r.FirstIndex))
	}
	path, err := proof.Inclusion(index, r.treeSize)
	if err != nil {
		panic(err)
	}
	hashes := make([][]byte, len(path.IDs))
	for position, nodeID := range path.IDs {
		hashes[position] = r.nodes[nodeID]
	}
	if hashes, err = path.Rehash(hashes, hasher.HashChildren); err != nil {
		panic(err)
	}
	return hashes
}

// VerifyInclusion checks that record is leaf index of the tree that has treeSize leaves and root.
func VerifyInclusion(record []byte, index uint64, inclusionProof [][]byte, treeSize uint64, root [32]byte) error {
	if err := checkHashLengths(inclusionProof); err != nil {
		return err
	}
	err := proof.VerifyInclusion(hasher, index, treeSize, hasher.HashLeaf(record), inclusionProof, root[:])
	if _, isMismatch := errors.AsType[proof.RootMismatchError](err); isMismatch {
		return fmt.Errorf("the record is not leaf %d under the root hash", index)
	}
	return err
}

// checkHashLengths keeps a prover from shifting bytes between the two inputs of a node hash.
func checkHashLengths(hashes [][]byte) error {
	for index, hash := range hashes {
		if len(hash) != sha256.Size {
			return fmt.Errorf("hash %d has %d bytes, not %d", index, len(hash), sha256.Size)
		}
	}
	return nil
}
