package auditlog

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A late vote repeats the facts of its claim, so its signed item is stored as an erasable text, like a submission. The
// text starts with the prefix of a Merkle leaf, which makes its digest the leaf hash that the proofs of the other items need.

// AddLateVote passes the item of a counted late vote to the next AppendBlock. Calls must be in payload order.
func (l *Log) AddLateVote(itemIndex uint32, claimID string, item []byte) {
	text := append([]byte{rfc6962.RFC6962LeafHashPrefix}, item...)
	digest := sha256.Sum256(text)
	l.submissions = append(l.submissions, &wire.ArchivedSubmission{ItemIndex: itemIndex, OriginalId: claim.GetOriginalID(claimID), TextDigest: digest[:]})
	l.texts = append(l.texts, text)
}

// findLateVoteText returns the position of the text of the retained item at itemIndex, if that item has one.
func findLateVoteText(archived *wire.ArchivedBlock, itemIndex uint32) (position int, found bool) {
	return slices.BinarySearchFunc(archived.Submissions, itemIndex, func(submission *wire.ArchivedSubmission, itemIndex uint32) int {
		return cmp.Compare(submission.ItemIndex, itemIndex)
	})
}

// redactLateVotes leaves in each item that has a text only the fields that locate its rationale.
func redactLateVotes(archived *wire.ArchivedBlock) {
	for _, submission := range archived.Submissions {
		if position, isRetained := slices.BinarySearch(archived.ItemIndexes, submission.ItemIndex); isRetained {
			vote := new(wire.ItemDecoder).DecodeItem(archived.Items[position]).GetVote()
			archived.Items[position] = wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{
				Subject: vote.GetSubject(), RationaleDigest: vote.GetRationaleDigest(), RationaleSegment: vote.GetRationaleSegment(),
			}}})
		}
	}
}

// findSignedItem is findItem for the bytes that the author has signed.
func (b *openedBlock) findSignedItem(itemIndex uint32) ([]byte, error) {
	item, err := b.findItem(itemIndex)
	if err != nil {
		return nil, err
	}
	switch position, hasText := findLateVoteText(b.archived, itemIndex); {
	case !hasText:
		return item, nil
	case len(b.texts[position]) == 0:
		return nil, ErrErased
	default:
		return b.texts[position][1:], nil
	}
}
