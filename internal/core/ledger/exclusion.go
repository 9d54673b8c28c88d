package ledger

import (
	"errors"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// executeAccusation excludes the accused if the evidence holds.
func (e *execution) executeAccusation(encoded []byte) {
	limits := &e.GetRules().Voting
	if len(encoded) > limits.MaxAccusationBytes {
		return
	}
	accusation := &record.Evidence{}
	if e.decodeDocument(encoded, accusation) != nil || accusation.Replica < 0 || accusation.Replica >= e.membership.GetSize() || e.IsExcluded(accusation.Replica) ||
		e.hasUnsupportedContext(encoded) {
		return
	}
	e.state.ReplayMicroseconds += limits.AccusationMicroseconds
	offense, err := evidence.Check(accusation, e.membership, func(document []byte) (*checker.Policy, error) {
		// A replica could otherwise sign votes under policies of its own, for every node to compile.
		if !slices.Equal(document, e.policy.GetDocument()) {
			return nil, errors.New("the policy of the evidence is not the current policy")
		}
		return e.policy, nil
	})
	if err == nil && limits.RequiresOneGeneration {
		err = evidence.CheckGenerations(accusation)
	}
	if err == nil && e.isAccountable(offense) {
		e.excludeReplica(offense, accusation)
	}
}

// excludeForFailedCheck needs no accusation, because every node holds the vote, facts and policy.
func (e *execution) excludeForFailedCheck(facts *claim.Facts, policy *checker.Policy, position itemPosition) {
	delivered := position.block
	if offense := (evidence.Offense{Replica: delivered.Author, Round: delivered.Round}); e.isAccountable(offense) {
		vote := evidence.NewVoteProof(delivered.Header, delivered.Items, position.index)
		e.excludeReplica(offense, record.NewFailedCheck(vote, *facts, policy.GetDocument()))
	}
}

// isAccountable reports whether offense follows the last reinstatement and has not been used. The
// second condition is needed because a replica can sign blocks of rounds that are yet to come.
func (l *Ledger) isAccountable(offense evidence.Offense) bool {
	replica := l.state.Replicas[offense.Replica]
	return offense.Round >= replica.FirstAccountableRound && !slices.Contains(replica.UsedEvidenceRounds, offense.Round)
}

func (e *execution) excludeReplica(offense evidence.Offense, accusation *record.Evidence) {
	replica := e.state.Replicas[offense.Replica]
	replica.Excluded = true
	replica.UsedEvidenceRounds = append(replica.UsedEvidenceRounds, offense.Round)
	recordIndex := e.appendRecord(record.Entry{
		Kind: record.KindExclusion, Exclusion: &record.Exclusion{Replica: offense.Replica, Evidence: *accusation},
	})
	e.state.ExclusionRecords = append(e.state.ExclusionRecords, recordIndex)
	e.discardVotes(offense.Replica)
	e.scheduleReviews(0)
}

// discardVotes makes the open tallies neither count nor await a vote of replica, even after a
// reinstatement or replacement.
func (e *execution) discardVotes(replica int) {
	for open := range e.iterateTallies {
		open.DiscardedMask |= 1 << replica
	}
	e.isReevaluationDue = true
}

// voteConflict is a vote that differs from its author's earlier vote of the same subject and ordinal.
type voteConflict struct {
	first     *wire.TallyVote
	second    *block.Block
	itemIndex int
}

// addConflict keeps one conflict for each author and commit, since each costs an audit log read.
func (e *execution) addConflict(first *countedVote, second *block.Block, itemIndex int) {
	if !slices.ContainsFunc(e.conflicts, func(other voteConflict) bool { return other.second.Author == second.Author }) {
		location := first.getLocation()
		e.conflicts = append(e.conflicts, voteConflict{first: &location, second: second, itemIndex: itemIndex})
	}
}

// assembleAccusations turns the conflicts into evidence. The ledger cannot exclude for them
// directly, because a node that joined from a snapshot may lack the proof of the first vote.
func (e *execution) assembleAccusations() error {
	for _, conflict := range e.conflicts {
		second := conflict.second
		first, err := e.auditLog.ProveVote(conflict.first)
		switch {
		case errors.Is(err, auditlog.ErrNotStored):
		case err != nil:
			return err
		case first.Header.Epoch != e.membership.Epoch || e.IsExcluded(second.Author):
		case first.Header.Incarnation != second.Incarnation:
			e.effects.ConflictCount++
		case e.isAccountable(evidence.Offense{Replica: second.Author, Round: min(first.Header.Round, second.Round)}):
			accusation := record.NewVoteEquivocation(first, evidence.NewVoteProof(second.Header, second.Items, conflict.itemIndex))
			if evidence.CheckGenerations(accusation) == nil {
				e.effects.Accusations = append(e.effects.Accusations, accusation.Encode())
			}
		}
	}
	return nil
}
