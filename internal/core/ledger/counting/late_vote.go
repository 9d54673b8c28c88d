package counting

import (
	"bytes"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ExecuteLateVote counts a vote on an open commit whose tally has left memory, and reports whether it did.
// The vote must pass the checker as a timely one does.
func (c *Counter) ExecuteLateVote(position replicated.ItemPosition, vote *wire.Vote) (bool, error) {
	var context wire.LateVoteContext
	author := position.Block.Author
	if context.UnmarshalVT(vote.Context) != nil || context.Facts == nil || c.tallies.FindByRecordIndex(context.DecisionIndex) != nil ||
		c.Late.VotersByDecision[context.DecisionIndex].Contains(author) {
		return false, nil //nolint:nilerr // A malformed vote is ignored; only a storage failure is an error.
	}
	row, err := c.index.ReadOpenCommit(context.DecisionIndex)
	if !replicaset.Set(row.GetMissingMask()).Contains(author) || !bytes.Equal(vote.Subject, row.Subject) || vote.RulesVersion != row.RulesVersion {
		return false, err
	}
	facts := tally.DecodeFacts(context.Facts)
	if facts.History, err = tally.DecodeHistoryContext(&wire.Tally{HistoryContext: context.HistoryContext}); err != nil ||
		facts.ComputeSubject(claim.Digest(row.PolicyDigest)) != claim.Digest(row.Subject) {
		return false, nil //nolint:nilerr // As above.
	}
	limits, itemBytes := &c.state.GetRules().Voting, len(position.Block.Items[position.Index])
	if limits.ExceedsUnprovenBytes(itemBytes) && limits.ExceedsUnprovenBytes(itemBytes-tally.EncodeFacts(&facts).SizeVT()-len(tally.EncodeHistoryContext(facts.History))) {
		return false, nil
	}
	policy, err := c.policies.Load(claim.Digest(row.PolicyDigest))
	if err != nil {
		return false, err
	}
	form := new(c.tallies.NewVote(position.Block, position.Index, vote, [32]byte{})).GetForm()
	if form.Verdict != claim.NoVerdict && policy.Check(&facts, form) != nil {
		c.excluder.ExcludeForFailedCheck(&facts, policy, position)
		return false, nil //nolint:nilerr // As above.
	}
	c.state.ObserveVote(author)
	c.index.RetainOpenCommit(context.DecisionIndex, row)
	c.auditLog.AddLateVote(uint32(position.Index), facts.ID, position.Block.Items[position.Index])
	c.addUsage(author, decision.ParseUsage(vote))
	if c.Late.VotersByDecision == nil {
		c.Late.VotersByDecision = map[uint64]replicaset.Set{}
	}
	c.Late.VotersByDecision[context.DecisionIndex] |= replicaset.New(author)
	c.Late.Ballots = append(c.Late.Ballots, record.LateBallot{DecisionIndex: context.DecisionIndex, Replica: author, Answer: form})
	c.Late.Locations = append(c.Late.Locations, &wire.LateVoteLocation{
		DecisionIndex: context.DecisionIndex, Vote: &wire.TallyVote{Replica: uint32(author), ArchiveIndex: c.state.ArchiveSize, ItemIndex: uint32(position.Index)},
	})
	// The subject has proven these bytes, so they are no padding.
	c.VoteCosts[author] += len(facts.DeclaredFacts)
	return true, nil
}
