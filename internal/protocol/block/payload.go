package block

import (
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

var rangeFactory = compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}

// hashItems returns the RFC 6962 root of items.
func hashItems(items [][]byte) [32]byte {
	if len(items) == 0 {
		return [32]byte(rfc6962.DefaultHasher.EmptyRoot())
	}
	tree := rangeFactory.NewEmptyRange(0)
	for _, item := range items {
		requireNoError(tree.Append(rfc6962.DefaultHasher.HashLeaf(item), nil))
	}
	root, err := tree.GetRootHash(nil)
	requireNoError(err)
	return [32]byte(root)
}

// ProveItem returns the inclusion proof of items[index] under the payload root.
func ProveItem(items [][]byte, index int) [][]byte {
	nodes, err := proof.Inclusion(uint64(index), uint64(len(items)))
	requireNoError(err)
	var hashes [][]byte
	for _, node := range nodes.IDs {
		begin, end := node.Coverage()
		hash := hashItems(items[begin:end])
		hashes = append(hashes, hash[:])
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
