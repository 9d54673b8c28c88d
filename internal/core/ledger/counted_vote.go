package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// countedVote is a wire.TallyVote in a compact form. At capacity the open tallies hold about a
// million votes, and their cache misses dominate the execution of a vote.
type countedVote struct {
	labels       *voteLabels
	payoutCents  int64
	archiveIndex uint64
	incarnation  uint64
	itemIndex    uint32
	isSecond     bool
	replica      uint8
	verdict      claim.Verdict
	itemDigest   [sha256.Size]byte
}

func (v *countedVote) getForm() claim.Form {
	return claim.Form{Verdict: v.verdict, PayoutCents: v.payoutCents, ReasonCodes: v.labels.reasonCodes}
}

// getLocation returns the fields that locate the vote in the audit log.
func (v *countedVote) getLocation() wire.TallyVote {
	return wire.TallyVote{Replica: uint32(v.replica), ArchiveIndex: v.archiveIndex, ItemIndex: v.itemIndex, IsSecond: v.isSecond}
}

// appendVote allocates the votes of all replicas at the first call.
func (t *tally) appendVote(vote countedVote, replicaCount int) {
	t.votes = append(slices.Grow(t.votes, max(replicaCount-len(t.votes), 0)), vote)
	t.votedMask |= 1 << vote.replica
	if vote.isSecond {
		t.revotedMask |= 1 << vote.replica
	}
	switch vote.verdict {
	case claim.Approve:
		t.approvingMask |= 1 << vote.replica
	case claim.Deny:
		t.denyingMask |= 1 << vote.replica
	}
}

// findVote returns the first or the second ballot of replica, or nil.
func (t *tally) findVote(replica int, isSecond bool) *countedVote {
	for index := range t.votes {
		if vote := &t.votes[index]; int(vote.replica) == replica && vote.isSecond == isSecond {
			return vote
		}
	}
	return nil
}

// restoreVotes moves the votes of a decoded tally into restored.votes.
func (l *Ledger) restoreVotes(restored *tally) {
	for _, stored := range restored.Votes {
		labels := l.interner.internLabels(&wire.Vote{
			Verdict: stored.Verdict, ReasonCodes: stored.ReasonCodes, PromptVersion: stored.PromptVersion, RulesVersion: restored.RulesVersion,
			AbstentionReason: stored.AbstentionReason, FailedRule: stored.FailedRule, FailedRuleError: stored.FailedRuleError,
		}, rules.GetNearestDefinition(restored.RulesVersion).Calibration.MaxPromptVersionBytes)
		vote := countedVote{
			labels: labels, payoutCents: stored.PayoutCents, incarnation: stored.Incarnation, isSecond: stored.IsSecond,
			archiveIndex: stored.ArchiveIndex, itemIndex: stored.ItemIndex, replica: uint8(stored.Replica), verdict: claim.Verdict(stored.Verdict),
		}
		copy(vote.itemDigest[:], stored.ItemDigest)
		restored.appendVote(vote, l.membership.GetSize())
	}
	restored.Votes = nil
}

// voteBuffer converts votes to their stored form without allocating. Each call overwrites the
// result of the previous one.
type voteBuffer []*wire.TallyVote

func (b *voteBuffer) convertLocations(votes []countedVote) []*wire.TallyVote {
	for len(*b) < len(votes) {
		*b = append(*b, &wire.TallyVote{})
	}
	for index := range votes {
		*(*b)[index] = votes[index].getLocation()
	}
	return (*b)[:len(votes)]
}

func (b *voteBuffer) convertVotes(votes []countedVote) []*wire.TallyVote {
	converted := b.convertLocations(votes)
	for index, stored := range converted {
		vote := &votes[index]
		stored.Verdict, stored.PayoutCents, stored.ItemDigest = uint32(vote.verdict), vote.payoutCents, vote.itemDigest[:]
		stored.ReasonCodes, stored.PromptVersion = vote.labels.reasonCodes, vote.labels.promptVersion
		stored.Incarnation = vote.incarnation
		if cause := vote.labels.abstention; cause != nil {
			stored.AbstentionReason, stored.FailedRule, stored.FailedRuleError = cause.Reason, cause.FailedRule, cause.FailedRuleError
		}
	}
	return converted
}
