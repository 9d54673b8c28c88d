package merklelog

import "math/bits"

// Subtree is the root of the records [First, End).
type Subtree struct {
	First, End uint64
	Root       [32]byte
}

// ListSubtrees returns each node on the path from record to the root, and each sibling of one. The arguments must have
// passed VerifyInclusion.
func ListSubtrees(record []byte, index uint64, inclusionProof [][]byte, treeSize uint64) []Subtree {
	node := Subtree{index, index + 1, [32]byte(hasher.HashLeaf(record))}
	subtrees := []Subtree{node}
	for height := range bits.Len64(treeSize - 1) {
		first := (index>>height ^ 1) << height
		if first >= treeSize {
			continue
		}
		sibling := Subtree{first, min(first+1<<height, treeSize), [32]byte(inclusionProof[0])}
		left, right := node, sibling
		if sibling.First < node.First {
			left, right = sibling, node
		}
		node = Subtree{left.First, right.End, [32]byte(hasher.HashChildren(left.Root[:], right.Root[:]))}
		subtrees, inclusionProof = append(subtrees, sibling, node), inclusionProof[1:]
	}
	return subtrees
}
