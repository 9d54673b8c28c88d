// Package merklelog maintains the RFC 6962 Merkle tree over a committee's records, and proves
// and verifies ranges of consecutive records.
package merklelog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/transparency-dev/merkle/compact"
)

// nodeCacheSize covers the upper levels of the tree, which nearly every proof reads.
const nodeCacheSize = 16384

var (
	hasher       = Hasher{}
	rangeFactory = &compact.RangeFactory{Hash: hasher.HashChildren}
)

// NodeStore holds the hashes of the tree in one row per leaf. The key is the 8-byte big-endian
// leaf index. The value is the leaf hash followed by the hash of each perfect subtree that ends
// at that leaf, 64 bytes on average. A row never changes, so a replay writes the same rows again.
type NodeStore interface {
	// Get returns the value of the last Put, or nil if there was none.
	Get(key []byte) ([]byte, error)
	// Put may retain key and value.
	Put(key, value []byte)
}

// Log is an append-only Merkle tree. Append may run concurrently with GetSize and ProveRange only.
type Log struct {
	nodes    NodeStore
	cache    *lru.Cache[compact.NodeID, []byte]
	frontier *compact.Range
	size     atomic.Uint64
}

// Open returns the log of the first size leaves in nodes. It ignores later rows.
func Open(size uint64, nodes NodeStore) (*Log, error) {
	cache, err := lru.New[compact.NodeID, []byte](nodeCacheSize)
	if err != nil {
		return nil, err
	}
	log := &Log{nodes: nodes, cache: cache}
	log.size.Store(size)
	hashes, err := log.readCompactRange(0, size)
	if err != nil {
		return nil, err
	}
	log.frontier, err = rangeFactory.NewRange(0, size, hashes)
	return log, err
}

// Append adds record as the next leaf.
func (l *Log) Append(record []byte) {
	l.nodes.Put(encodeKey(l.GetSize()), appendLeaf(l.frontier, record))
	l.size.Add(1)
}

// ComputeRows returns the NodeStore rows of a tree of records. If those are a perfect subtree of a larger tree, that
// tree has the same rows, except for the last.
func ComputeRows(records [][]byte) [][]byte {
	rows, frontier := make([][]byte, len(records)), rangeFactory.NewEmptyRange(0)
	for index, record := range records {
		rows[index] = appendLeaf(frontier, record)
	}
	return rows
}

func appendLeaf(frontier *compact.Range, record []byte) []byte {
	row := make([]byte, 0, 2*sha256.Size)
	err := frontier.Append(hasher.HashLeaf(record), func(_ compact.NodeID, hash []byte) {
		row = append(row, hash...)
	})
	if err != nil {
		panic(err) // The frontier was valid, and only this function changes it.
	}
	return row
}

// GetSize returns the number of leaves.
func (l *Log) GetSize() uint64 { return l.size.Load() }

// GetRoot returns the root hash of the whole tree.
func (l *Log) GetRoot() [32]byte { return computeRoot(l.frontier.Hashes()) }

// ComputePrefixRoot returns the root hash of the tree of the first size leaves.
func (l *Log) ComputePrefixRoot(size uint64) ([32]byte, error) {
	if size > l.GetSize() {
		return [32]byte{}, fmt.Errorf("tree size %d is outside the log of %d records", size, l.GetSize())
	}
	hashes, err := l.readCompactRange(0, size)
	return computeRoot(hashes), err
}

// ComputeExtendedRoot returns the root hash that the tree would have after records.
func (l *Log) ComputeExtendedRoot(records [][]byte) [32]byte {
	extended, err := rangeFactory.NewRange(0, l.GetSize(), slices.Clone(l.frontier.Hashes()))
	if err != nil {
		panic(err) // The frontier is valid.
	}
	for _, record := range records {
		appendLeaf(extended, record)
	}
	return computeRoot(extended.Hashes())
}

// computeRoot returns the root hash of the tree whose compact range from leaf 0 is hashes.
func computeRoot(hashes [][]byte) [32]byte {
	if len(hashes) == 0 {
		return [32]byte(hasher.EmptyRoot())
	}
	root := hashes[len(hashes)-1]
	for _, left := range slices.Backward(hashes[:len(hashes)-1]) {
		root = hasher.HashChildren(left, root)
	}
	return [32]byte(root)
}

// ProveRange returns the compact ranges before and after the leaves [first, end) in the tree of
// treeSize leaves. The caller must not modify the hashes.
func (l *Log) ProveRange(first, end, treeSize uint64) (left, right [][]byte, err error) {
	if first > end || end > treeSize || treeSize > l.GetSize() {
		return nil, nil, fmt.Errorf("range [%d, %d) with tree size %d is outside the log of %d records", first, end, treeSize, l.GetSize())
	}
	if left, err = l.readCompactRange(0, first); err != nil {
		return nil, nil, err
	}
	right, err = l.readCompactRange(end, treeSize)
	return left, right, err
}

func (l *Log) readCompactRange(begin, end uint64) ([][]byte, error) {
	if begin == end {
		return nil, nil
	}
	nodeIDs := compact.RangeNodes(begin, end, nil)
	hashes := make([][]byte, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		var err error
		if hashes[index], err = l.readNode(nodeID); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (l *Log) readNode(nodeID compact.NodeID) ([]byte, error) {
	if hash, found := l.cache.Get(nodeID); found {
		return hash, nil
	}
	_, end := nodeID.Coverage()
	row, err := l.nodes.Get(encodeKey(end - 1))
	if err != nil {
		return nil, err
	}
	offset := int(nodeID.Level) * sha256.Size
	if len(row) < offset+sha256.Size {
		return nil, fmt.Errorf("tree row of leaf %d has %d bytes and lacks level %d", end-1, len(row), nodeID.Level)
	}
	hash := slices.Clone(row[offset : offset+sha256.Size])
	l.cache.Add(nodeID, hash)
	return hash, nil
}

func encodeKey(leafIndex uint64) []byte { return binary.BigEndian.AppendUint64(nil, leafIndex) }
