package main

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
)

// ownsClaim reports whether the hash range of the verifier's committee holds claimID.
func (v *verifier) ownsClaim(claimID string) bool {
	hash := hashParts([]byte(getOriginalID(claimID)))
	owner, _ := bits.Mul64(binary.BigEndian.Uint64(hash[:]), uint64(len(v.origins)))
	return v.origins[owner] == v.origin
}

// isOtherCommitteeDocument reports whether d names the origin of another committee of the cluster,
// whose own check verifies it.
func (v *verifier) isOtherCommitteeDocument(d document) bool {
	origin, _, _ := strings.Cut(d.Certificate.Checkpoint, "\n")
	return origin != v.origin && slices.Contains(v.origins, origin)
}

// isOtherCommitteeOperation reports whether o concerns only another committee. The recorder asks
// for the status of committee 0.
func (v *verifier) isOtherCommitteeOperation(o *operation) bool {
	return o.ClaimID != "" && !v.ownsClaim(o.ClaimID) || o.Kind == kindStatus && v.origin != v.origins[0]
}
