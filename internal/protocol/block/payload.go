package block

import (
	"crypto/sha256"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

// hashItems returns the RFC 6962 root of items. Every node hashes every vote here, so it avoids the
// library's hasher, which allocates five times for each item.
func hashItems(items [][]byte) [32]byte {
	if len(items) == 0 {
		return [32]byte(rfc6962.DefaultHasher.EmptyRoot())
	}
	hasher, leafPrefix := sha256.New(), []byte{rfc6962.RFC6962LeafHashPrefix}
	level := make([]byte, 0, sha256.Size*len(items))
	for _, item := range items {
		hasher.Reset()
		hasher.Write(leafPrefix)
		hasher.Write(item)
		level = hasher.Sum(level)
	}
	node := [1 + 2*sha256.Size]byte{rfc6962.RFC6962NodeHashPrefix}
	for len(level) > sha256.Size {
		// Each level overwrites the one below it, and a last node without a sibling moves up unchanged.
		parents := level[:0]
		for ; len(level) > sha256.Size; level = level[2*sha256.Size:] {
			copy(node[1:], level)
			hash := sha256.Sum256(node[:])
			parents = append(parents, hash[:]...)
		}
		level = append(parents, level...)
	}
	return [32]byte(level)
}

// ProveItem returns the inclusion proof of items[index] under the payload root.
func ProveItem(items [][]byte, index int) [][]byte {
	return proveItem(items, index, map[compact.NodeID][]byte{})
}

// ProveItems returns ProveItem for each index, and hashes each subtree once. The proofs share their hashes.
func ProveItems(items [][]byte) [][][]byte {
	proofs, subtreeHashes := make([][][]byte, len(items)), make(map[compact.NodeID][]byte, 2*len(items))
	for index := range proofs {
		proofs[index] = proveItem(items, index, subtreeHashes)
	}
	return proofs
}

func proveItem(items [][]byte, index int, subtreeHashes map[compact.NodeID][]byte) [][]byte {
	nodes, err := proof.Inclusion(uint64(index), uint64(len(items)))
	requireNoError(err)
	var hashes [][]byte
	for _, node := range nodes.IDs {
		if subtreeHashes[node] == nil {
			begin, end := node.Coverage()
			hash := hashItems(items[begin:end])
			subtreeHashes[node] = hash[:]
		}
		hashes = append(hashes, subtreeHashes[node])
	}
	hashes, err = nodes.Rehash(hashes, rfc6962.DefaultHasher.HashChildren)
	requireNoError(err)
	return hashes
}

// requireNoError covers the library's errors for a corrupt range or an index beyond the items.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
