package signing

import "crypto/sha256"

// AdvanceHistoryHead returns the head of a history after the submission with claimDigest is
// admitted. previousHead is empty for the first submission.
//
// The head covers every admitted submission, not only the last one. Otherwise a withheld
// submission would become admissible again whenever its predecessor is resubmitted, even after
// later amendments.
func AdvanceHistoryHead(previousHead []byte, claimDigest [32]byte) [32]byte {
	input := append(make([]byte, 0, 96), "quorate history v1\x00"...)
	return sha256.Sum256(append(append(input, previousHead...), claimDigest[:]...))
}
