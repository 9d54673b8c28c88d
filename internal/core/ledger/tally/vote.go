package tally

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Vote is a wire.TallyVote in a compact form. At capacity the open tallies hold about a
// million votes, and their cache misses dominate the execution of a vote.
type Vote struct {
	Labels       *voteLabels
	PayoutCents  int64
	ArchiveIndex uint64
	Incarnation  uint64
	itemIndex    uint32
	IsSecond     bool
	Replica      uint8
	verdict      claim.Verdict
	ItemDigest   [sha256.Size]byte
}

// GetForm returns the answer of the vote, whose reason codes are shared.
func (v *Vote) GetForm() claim.Form {
	return claim.Form{Verdict: v.verdict, PayoutCents: v.PayoutCents, ReasonCodes: v.Labels.reasonCodes}
}

// GetLocation returns the fields that locate the vote in the audit log.
func (v *Vote) GetLocation() wire.TallyVote {
	return wire.TallyVote{Replica: uint32(v.Replica), ArchiveIndex: v.ArchiveIndex, ItemIndex: v.itemIndex, IsSecond: v.IsSecond}
}

// AppendVote allocates the votes of all replicas at the first call.
func (t *Tally) AppendVote(vote Vote, replicaCount int) {
	t.CountedVotes = append(slices.Grow(t.CountedVotes, max(replicaCount-len(t.CountedVotes), 0)), vote)
	t.VotedMask |= 1 << vote.Replica
	if vote.IsSecond {
		t.RevotedMask |= 1 << vote.Replica
	}
	switch vote.verdict {
	case claim.Approve:
		t.ApprovingMask |= 1 << vote.Replica
	case claim.Deny:
		t.DenyingMask |= 1 << vote.Replica
	}
}

// FindVote returns the first or the second ballot of replica, or nil.
func (t *Tally) FindVote(replica int, isSecond bool) *Vote {
	for index := range t.CountedVotes {
		if vote := &t.CountedVotes[index]; int(vote.Replica) == replica && vote.IsSecond == isSecond {
			return vote
		}
	}
	return nil
}

// RestoreVotes moves the votes of a decoded tally into restored.CountedVotes.
func (s *Set) RestoreVotes(restored *Tally, replicaCount int) {
	for _, stored := range restored.Votes {
		labels := s.interner.internLabels(&wire.Vote{
			Verdict: stored.Verdict, ReasonCodes: stored.ReasonCodes, PromptVersion: stored.PromptVersion, RulesVersion: restored.RulesVersion,
			AbstentionReason: stored.AbstentionReason, FailedRule: stored.FailedRule, FailedRuleError: stored.FailedRuleError,
		}, rules.GetNearestDefinition(restored.RulesVersion).Calibration.MaxPromptVersionBytes)
		vote := Vote{
			Labels: labels, PayoutCents: stored.PayoutCents, Incarnation: stored.Incarnation, IsSecond: stored.IsSecond,
			ArchiveIndex: stored.ArchiveIndex, itemIndex: stored.ItemIndex, Replica: uint8(stored.Replica), verdict: claim.Verdict(stored.Verdict),
		}
		copy(vote.ItemDigest[:], stored.ItemDigest)
		restored.AppendVote(vote, replicaCount)
	}
	restored.Votes = nil
}

// VoteBuffer converts votes to their stored form without allocating. Each call overwrites the
// result of the previous one.
type VoteBuffer []*wire.TallyVote

// ConvertLocations fills only the fields that locate each vote in the audit log.
func (b *VoteBuffer) ConvertLocations(votes []Vote) []*wire.TallyVote {
	for len(*b) < len(votes) {
		*b = append(*b, &wire.TallyVote{})
	}
	for index := range votes {
		*(*b)[index] = votes[index].GetLocation()
	}
	return (*b)[:len(votes)]
}

func (b *VoteBuffer) convertVotes(votes []Vote) []*wire.TallyVote {
	converted := b.ConvertLocations(votes)
	for index, stored := range converted {
		vote := &votes[index]
		stored.Verdict, stored.PayoutCents, stored.ItemDigest = uint32(vote.verdict), vote.PayoutCents, vote.ItemDigest[:]
		stored.ReasonCodes, stored.PromptVersion = vote.Labels.reasonCodes, vote.Labels.PromptVersion
		stored.Incarnation = vote.Incarnation
		if cause := vote.Labels.Abstention; cause != nil {
			stored.AbstentionReason, stored.FailedRule, stored.FailedRuleError = cause.Reason, cause.FailedRule, cause.FailedRuleError
		}
	}
	return converted
}

// CountAgreeingBallots counts the first ballots that agree with form.
func (t *Tally) CountAgreeingBallots(form claim.Form) (count int) {
	for index := range t.CountedVotes {
		if vote := &t.CountedVotes[index]; !vote.IsSecond && form.Verdict != claim.NoVerdict && decision.Agree(&form, new(vote.GetForm()), t.Policy) {
			count++
		}
	}
	return count
}

// GetSequence orders the votes of one replica as the ledger has executed them.
func (v *Vote) GetSequence() uint64 {
	return v.ArchiveIndex*block.MaxItemCount + uint64(v.itemIndex)
}

// HasDifferingAnswers reports whether any answer disagrees with the first one.
func (t *Tally) HasDifferingAnswers() bool {
	for index := range t.CountedVotes {
		if form := t.CountedVotes[index].GetForm(); form.Verdict != claim.NoVerdict {
			return t.CountAgreeingBallots(form) < bits.OnesCount64(t.ApprovingMask|t.DenyingMask)
		}
	}
	return false
}

// IsValidForm runs the checker, except for the rules that an earlier vote has passed with the same input.
func (t *Tally) IsValidForm(form claim.Form) bool {
	differsOnlyInPayout := false
	for index := len(t.CountedVotes) - 1; index >= 0; index-- {
		if other := &t.CountedVotes[index]; other.verdict == form.Verdict && slices.Equal(other.Labels.reasonCodes, form.ReasonCodes) {
			if other.PayoutCents == form.PayoutCents {
				return true
			}
			differsOnlyInPayout = true
		}
	}
	if differsOnlyInPayout {
		return t.Policy.CheckPayout(&t.Facts, form) == nil
	}
	return form.Verdict == claim.NoVerdict || t.Policy.Check(&t.Facts, form) == nil
}
