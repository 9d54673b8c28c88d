package verify

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/evidence"
)

// These names remain until their callers use the internal packages.
var (
	NewAuditVote   = evidence.NewAuditVote
	NewAuditInputs = evidence.NewAuditInputs
	ParseVoteForm  = decision.ParseForm
)

// ComputeVotesDigest is replaced by decision.ComputeVotesDigest.
func ComputeVotesDigest(input decision.Input, voteHashes [][32]byte) claim.Digest {
	digests := make([]decision.BallotDigests, len(voteHashes))
	for replica, hash := range voteHashes {
		digests[replica].First = hash
	}
	return decision.ComputeVotesDigest(input, digests)
}
