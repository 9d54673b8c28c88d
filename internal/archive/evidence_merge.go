package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Copy is the evidence of a record as one source has it.
type Copy struct {
	Bundle *verify.AuditBundle
	// Slot is what the source states about Bundle.
	Slot *Slot
}

// Clone returns a copy whose votes can be changed. The Bundle may be nil.
func (c Copy) Clone() Copy {
	if c.Bundle != nil {
		c.Bundle = new(*c.Bundle)
		c.Bundle.Votes, c.Bundle.SecondVotes = slices.Clone(c.Bundle.Votes), slices.Clone(c.Bundle.SecondVotes)
	}
	return c
}

// rankVote orders the different first votes that one replica has signed for a tally.
func (c Copy) rankVote(vote *verify.AuditVote, expected ExpectedEvidence) int {
	switch bit := uint64(1) << uint(vote.Replica); {
	case expected.LateVotesDigest != claim.Digest{} && c.Slot.LateVotesDigest == expected.LateVotesDigest:
		return 4
	case expected.IsContradictedBy(vote) || c.Slot.GetLostVoters()&bit != 0:
		return 0
	case c.Slot.Ballots.AfterClose&bit != 0:
		return 3
	case !c.Slot.IsOpen:
		return 2
	}
	return 1
}

// MergeCopies returns the verified union of first, which must be verified, and second, which need not be. It changes neither.
// Of two different votes of one replica it keeps that of first, unless the other has a higher rank.
func MergeCopies(verifier *verify.Verifier, event *verify.Event, expected ExpectedEvidence, first, second Copy) Copy {
	merged, stated := *first.Clone().Bundle, *first.Slot
	stated.IsOpen, stated.LostVoters = stated.IsOpen && second.Slot.IsOpen, stated.GetLostVoters()
	stated.MissingRationales = new(first.Slot.getMissingRationales())
	isChanged := false
	for _, vote := range second.Bundle.Votes {
		bit := uint64(1) << uint(vote.Replica)
		switch position, isHeld := findVote(merged.Votes, vote.Replica); {
		case !isHeld:
			merged.Votes = slices.Insert(merged.Votes, position, vote)
		case hasSameItem(&merged.Votes[position], &vote):
			stated.Ballots.AfterClose |= second.Slot.Ballots.AfterClose & bit
			continue
		case second.rankVote(&vote, expected) > first.rankVote(&merged.Votes[position], expected):
			merged.Votes[position] = vote
		default:
			continue
		}
		isChanged, stated.LostVoters = true, stated.LostVoters&^bit|second.Slot.GetLostVoters()&bit
		stated.Ballots.AfterClose |= second.Slot.Ballots.AfterClose & bit
	}
	for _, vote := range second.Bundle.SecondVotes {
		if position, isHeld := findVote(merged.SecondVotes, vote.Replica); !isHeld {
			merged.SecondVotes, isChanged = slices.Insert(merged.SecondVotes, position, vote), true
		}
	}
	// A bundle without votes has no history context, because only a vote signs it.
	if isChanged && len(first.Bundle.Votes) == 0 {
		merged.History = second.Bundle.History
	}
	if isChanged && verifier.VerifyRecordAudit(event, &merged) != nil {
		merged, stated.Ballots, stated.LostVoters = *first.Clone().Bundle, first.Slot.Ballots, first.Slot.GetLostVoters()
	}
	sourceVotes := slices.Concat(first.Bundle.ListBallots(), second.Bundle.ListBallots())
	for _, vote := range merged.ListBallots() {
		for _, other := range sourceVotes {
			copyRationale(vote, other)
		}
	}
	stated.LostVoters |= second.Slot.GetLostVoters() &^ record.NewBallotSet(merged.Votes, nil).First
	return Copy{&merged, &stated}
}

func findVote(votes []verify.AuditVote, replica int) (position int, found bool) {
	return slices.BinarySearchFunc(votes, replica, func(vote verify.AuditVote, replica int) int { return cmp.Compare(vote.Replica, replica) })
}

func hasSameItem(left, right *verify.AuditVote) bool {
	return left.Replica == right.Replica && bytes.Equal(left.Proof.Item, right.Proof.Item)
}

// copyRationale gives target the rationale of source, if it has none and has signed the digest of that text.
func copyRationale(target, source *verify.AuditVote) {
	if target.Rationale != nil || target.RationaleBytes != nil || target.Answer.RationaleDigest != source.Answer.RationaleDigest {
		return
	}
	text, isPresent := source.GetRationale()
	if digest := sha256.Sum256(text); isPresent && hex.EncodeToString(digest[:]) == target.Answer.RationaleDigest {
		target.Rationale, target.RationaleBytes, target.RationaleUnreachable = source.Rationale, source.RationaleBytes, false
	} else if source.RationaleUnreachable {
		target.RationaleUnreachable = true
	}
}

// AddLateVotes adds to an archived bundle the votes that a ledger has counted after the close of its tally, which the archiver may not have copied yet.
func AddLateVotes(bundle *verify.AuditBundle, lateVotes []verify.AuditVote) {
	bundle.Votes = overlayVotes(bundle.Votes, lateVotes)
}

// overlayBundle adds the votes of a later extent to bundle, which is nil before the first one.
func overlayBundle(bundle, later *verify.AuditBundle) *verify.AuditBundle {
	if bundle == nil {
		return later
	}
	bundle.Votes, bundle.SecondVotes = overlayVotes(bundle.Votes, later.Votes), overlayVotes(bundle.SecondVotes, later.SecondVotes)
	return bundle
}

// overlayVotes returns the union of the votes of two extents in replica order. A later vote replaces an earlier one of its replica.
func overlayVotes(earlier, later []verify.AuditVote) []verify.AuditVote {
	for index := range later {
		if position, isHeld := findVote(earlier, later[index].Replica); isHeld {
			copyRationale(&later[index], &earlier[position])
		}
	}
	merged := slices.Concat(later, earlier)
	slices.SortStableFunc(merged, func(left, right verify.AuditVote) int { return cmp.Compare(left.Replica, right.Replica) })
	return slices.CompactFunc(merged, func(left, right verify.AuditVote) bool { return left.Replica == right.Replica })
}

// SubtractBundle returns the extent that turns stored into merged, or nil if they are equal. isSuperset is false if no extent can.
func SubtractBundle(merged, stored *verify.AuditBundle) (added *verify.AuditBundle, isSuperset bool) {
	subtractVotes := func(merged, stored []verify.AuditVote) []verify.AuditVote {
		return slices.DeleteFunc(slices.Clone(merged), func(vote verify.AuditVote) bool {
			position, isHeld := findVote(stored, vote.Replica)
			return isHeld && hasSameItem(&stored[position], &vote) && (lacksRationale(&vote) || !lacksRationale(&stored[position]))
		})
	}
	added = &verify.AuditBundle{Votes: subtractVotes(merged.Votes, stored.Votes), SecondVotes: subtractVotes(merged.SecondVotes, stored.SecondVotes)}
	if len(added.Votes)+len(added.SecondVotes) == 0 {
		added = nil
	}
	omitted := record.NewBallotSet(stored.Votes, stored.SecondVotes).Subtract(record.NewBallotSet(merged.Votes, merged.SecondVotes))
	return added, omitted == record.BallotSet{} && (len(stored.Votes) > 0 || merged.History == claim.HistoryContext{})
}
