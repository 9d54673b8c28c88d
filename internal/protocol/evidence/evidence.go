// Package evidence builds and checks proofs of what a replica has signed: the ballots of an audit,
// and the accusations that exclude a replica. The ledger and the offline verifier share it.
package evidence

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// NewBlockEquivocation accuses the author of two different blocks of one round and incarnation.
func NewBlockEquivocation(first, second *wire.BlockHeader) *record.Evidence {
	return &record.Evidence{
		Version: record.EvidenceVersion, Kind: record.EvidenceBlockEquivocation, Replica: int(first.Author),
		Headers: []record.BlockHeader{NewBlockHeader(first), NewBlockHeader(second)},
	}
}

// NewVoteEquivocation accuses the author of two different votes of one subject, ordinal and incarnation.
func NewVoteEquivocation(first, second record.VoteProof) *record.Evidence {
	return &record.Evidence{
		Version: record.EvidenceVersion, Kind: record.EvidenceVoteEquivocation, Replica: int(first.Header.Author),
		Votes: []record.VoteProof{first, second},
	}
}

// NewFailedCheck accuses the author of a vote on facts that the policy rejects. policyDocument
// is the result of checker.Policy.GetDocument.
func NewFailedCheck(vote record.VoteProof, facts claim.Facts, policyDocument []byte) *record.Evidence {
	return &record.Evidence{
		Version: record.EvidenceVersion, Kind: record.EvidenceFailedCheck, Replica: int(vote.Header.Author),
		Votes: []record.VoteProof{vote}, Facts: &facts, Policy: policyDocument,
	}
}
