package merklelog

import (
	"crypto/sha256"

	"github.com/transparency-dev/merkle/rfc6962"
)

// Hasher has the results of rfc6962.DefaultHasher, and allocates nothing else. An audit's proofs take over 100 hashes.
type Hasher struct{}

// EmptyRoot implements merkle.LogHasher.
func (Hasher) EmptyRoot() []byte { return rfc6962.DefaultHasher.EmptyRoot() }

// Size implements merkle.LogHasher.
func (Hasher) Size() int { return sha256.Size }

// HashLeaf implements merkle.LogHasher.
func (Hasher) HashLeaf(leaf []byte) []byte {
	digest := sha256.New()
	digest.Write([]byte{rfc6962.RFC6962LeafHashPrefix})
	digest.Write(leaf)
	return digest.Sum(make([]byte, 0, sha256.Size))
}

// HashChildren implements merkle.LogHasher.
func (Hasher) HashChildren(left, right []byte) []byte {
	node := append(make([]byte, 0, 1+2*sha256.Size), rfc6962.RFC6962NodeHashPrefix)
	hash := sha256.Sum256(append(append(node, left...), right...))
	return hash[:]
}
