package main

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
)

func hashLeaf(leaf []byte) digest { return hashParts([]byte{0}, leaf) }

func hashChildren(left, right []byte) digest { return hashParts([]byte{1}, left, right) }

// verifyInclusion checks an RFC 6962 inclusion proof.
func verifyInclusion(leaf []byte, index, treeSize int, proof [][]byte, root []byte) error {
	computedRoot, isWellFormed := computeProofRoot(hashLeaf(leaf), index, treeSize, proof)
	if index < 0 || index >= treeSize || !isWellFormed || !bytes.Equal(computedRoot[:], root) {
		return fmt.Errorf("invalid inclusion proof for index %d in a tree of size %d", index, treeSize)
	}
	return nil
}

func computeProofRoot(leafHash digest, index, treeSize int, proof [][]byte) (digest, bool) {
	if treeSize <= 1 || len(proof) == 0 {
		return leafHash, treeSize == 1 && len(proof) == 0
	}
	leftSize := 1 << (bits.Len(uint(treeSize-1)) - 1)
	sibling, lowerProof := proof[len(proof)-1], proof[:len(proof)-1]
	if index < leftSize {
		left, isWellFormed := computeProofRoot(leafHash, index, leftSize, lowerProof)
		return hashChildren(left[:], sibling), isWellFormed
	}
	right, isWellFormed := computeProofRoot(leafHash, index-leftSize, treeSize-leftSize, lowerProof)
	return hashChildren(sibling, right[:]), isWellFormed
}

// computePrefixRoots returns the root of every prefix of leaves, indexed by tree size.
func computePrefixRoots(leaves [][]byte) []digest {
	roots := []digest{hashParts()}
	var subtrees []digest
	for index, leaf := range leaves {
		root := hashLeaf(leaf)
		for range bits.TrailingZeros(uint(index + 1)) {
			root = hashChildren(subtrees[len(subtrees)-1][:], root[:])
			subtrees = subtrees[:len(subtrees)-1]
		}
		subtrees = append(subtrees, root)
		for _, left := range slices.Backward(subtrees[:len(subtrees)-1]) {
			root = hashChildren(left[:], root[:])
		}
		roots = append(roots, root)
	}
	return roots
}
