package block

import (
	"crypto/sha256"
	"math/bits"

	"github.com/transparency-dev/merkle/rfc6962"
)

// hashItems returns the RFC 6962 root of items. It hashes into arrays because it runs once for
// every vote on every node, where the allocations of the library's tree builder dominate.
func hashItems(items [][]byte) (root [32]byte) {
	switch len(items) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		hasher := sha256.New()
		hasher.Write([]byte{rfc6962.RFC6962LeafHashPrefix})
		hasher.Write(items[0])
		hasher.Sum(root[:0])
		return root
	}
	split := findSplit(len(items))
	left, right := hashItems(items[:split]), hashItems(items[split:])
	children := [1 + 2*sha256.Size]byte{rfc6962.RFC6962NodeHashPrefix}
	copy(children[1:], left[:])
	copy(children[1+sha256.Size:], right[:])
	return sha256.Sum256(children[:])
}

// findSplit returns the largest power of two below itemCount.
func findSplit(itemCount int) int { return 1 << (bits.Len(uint(itemCount-1)) - 1) }

// ProveItem returns the inclusion proof of items[index] under the payload root.
func ProveItem(items [][]byte, index int) [][]byte {
	if len(items) <= 1 {
		return nil
	}
	split := findSplit(len(items))
	if index < split {
		sibling := hashItems(items[split:])
		return append(ProveItem(items[:split], index), sibling[:])
	}
	sibling := hashItems(items[:split])
	return append(ProveItem(items[split:], index-split), sibling[:])
}
