package evidence

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// ComputeLateVotesDigest returns a digest of the signed items of a tally's late votes, which does not depend on their order.
// No certificate covers those items, so their author could replace one if f+1 nodes did not agree on this digest.
func ComputeLateVotesDigest(itemsByAuthor map[int][][]byte) claim.Digest {
	var leaves [][]byte
	for author, items := range itemsByAuthor {
		for _, item := range items {
			digest := sha256.Sum256(item)
			leaves = append(leaves, append([]byte{byte(author)}, digest[:]...))
		}
	}
	slices.SortFunc(leaves, bytes.Compare)
	return sha256.Sum256(append([]byte("quorate late votes v1\x00"), bytes.Join(leaves, nil)...))
}

// HashLateVotes is ComputeLateVotesDigest for those of votes and secondVotes that are late and in ballots.
func HashLateVotes(votes, secondVotes []record.AuditVote, ballots record.BallotSet) claim.Digest {
	itemsByAuthor := map[int][][]byte{}
	addItems := func(votes []record.AuditVote, replicaMask uint64) {
		for _, vote := range votes {
			if vote.Late && replicaMask>>uint(vote.Replica)&1 != 0 {
				itemsByAuthor[vote.Replica] = append(itemsByAuthor[vote.Replica], vote.Proof.Item)
			}
		}
	}
	addItems(votes, ballots.First|ballots.AfterClose)
	addItems(secondVotes, ballots.Second)
	return ComputeLateVotesDigest(itemsByAuthor)
}
