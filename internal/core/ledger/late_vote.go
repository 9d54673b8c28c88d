package ledger

import (
	"bytes"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// lateVotes collects the ballots that one commit has for open commits.
type lateVotes struct {
	ballots []record.LateBallot
	// locations and votersByDecision cover the votes with decision.LateOrdinal, which no tally in memory has counted.
	locations        []*wire.LateVoteLocation
	votersByDecision map[uint64]replicaset.Set
}

// executeLateVote counts a vote on an open commit whose tally has left memory, and reports whether it did.
// The vote must pass the checker as a timely one does.
func (e *execution) executeLateVote(position itemPosition, vote *wire.Vote) (bool, error) {
	var context wire.LateVoteContext
	author := position.block.Author
	if context.UnmarshalVT(vote.Context) != nil || context.Facts == nil || e.talliesByRecordIndex[context.DecisionIndex] != nil ||
		e.late.votersByDecision[context.DecisionIndex].Contains(author) {
		return false, nil //nolint:nilerr // A malformed vote is ignored; only a storage failure is an error.
	}
	row, err := e.index.ReadOpenCommit(context.DecisionIndex)
	if !hasReplica(row.GetMissingMask(), author) || !bytes.Equal(vote.Subject, row.Subject) || vote.RulesVersion != row.RulesVersion {
		return false, err
	}
	facts := decodeFacts(context.Facts)
	if facts.History, err = decodeHistoryContext(&wire.Tally{HistoryContext: context.HistoryContext}); err != nil ||
		facts.ComputeSubject(claim.Digest(row.PolicyDigest)) != claim.Digest(row.Subject) {
		return false, nil //nolint:nilerr // As above.
	}
	policy, err := e.loadPolicy(claim.Digest(row.PolicyDigest))
	if err != nil {
		return false, err
	}
	form := new(e.newCountedVote(position, vote, [32]byte{})).getForm()
	if form.Verdict != claim.NoVerdict && policy.Check(&facts, form) != nil {
		e.excludeForFailedCheck(&facts, policy, position)
		return false, nil //nolint:nilerr // As above.
	}
	e.observeVote(author)
	e.auditLog.AddLateVote(uint32(position.index), facts.ID, position.block.Items[position.index])
	e.addUsage(author, decision.ParseUsage(vote))
	if e.late.votersByDecision == nil {
		e.late.votersByDecision = map[uint64]replicaset.Set{}
	}
	e.late.votersByDecision[context.DecisionIndex] |= replicaset.New(author)
	e.late.ballots = append(e.late.ballots, record.LateBallot{DecisionIndex: context.DecisionIndex, Replica: author, Answer: form})
	e.late.locations = append(e.late.locations, &wire.LateVoteLocation{
		DecisionIndex: context.DecisionIndex, Vote: &wire.TallyVote{Replica: uint32(author), ArchiveIndex: e.state.ArchiveSize, ItemIndex: uint32(position.index)},
	})
	// The subject has proven these bytes, so they are no padding.
	e.effects.VoteCosts[author] += len(facts.DeclaredFacts)
	return true, nil
}

// appendLateBallots logs the commit's late ballots, and returns the record indexes of their decisions.
func (e *execution) appendLateBallots() (recordIndexes []uint64, err error) {
	if e.late.locations != nil {
		e.auditLog.AppendLateVotes(e.late.locations)
	}
	var ballots []record.LateBallot
	for _, ballot := range e.late.ballots {
		// A tally in memory takes votes after its commit has closed.
		row, err := e.index.ReadOpenCommit(ballot.DecisionIndex)
		if err != nil {
			return nil, err
		}
		if hasReplica(row.GetMissingMask(), ballot.Replica) {
			ballots, recordIndexes = append(ballots, ballot), append(recordIndexes, ballot.DecisionIndex)
		}
	}
	for part := range slices.Chunk(ballots, e.GetRules().Histories.MaxLateBallotsPerRecord) {
		entry := record.Entry{Kind: record.KindLateBallots, LateBallots: &record.LateBallots{Ballots: part}}
		if err := e.indexRecord(entry, e.appendRecord(entry)); err != nil {
			return nil, err
		}
	}
	return recordIndexes, nil
}

// scoreLateBallots gives calibration the answers of this commit that the closed tally of decided has missed.
func (e *execution) scoreLateBallots(recordIndex uint64, decided *claim.Decision, input decision.Input, policy *checker.Policy) {
	for replica := range e.late.votersByDecision[recordIndex].All() {
		if answer := &input.Ballots[replica].Form; answer.Verdict != claim.NoVerdict && !decided.FollowsDissent {
			isDivergent := answer.Verdict != decided.Verdict || decided.PayoutCents != nil && !decision.Agree(answer, new(decided.GetForm()), policy)
			e.appendCalibrationChanges(e.calibration.ObserveLateBallot(replica, isDivergent))
		}
	}
	delete(e.late.votersByDecision, recordIndex)
}
