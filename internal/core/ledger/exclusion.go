package ledger

import (
	"errors"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// maxAccusationBytes bounds an exclusion record. Evidence is two votes, or one vote and a policy
// of at most 64 KiB.
const maxAccusationBytes = 128 << 10

// executeAccusation excludes the accused if the evidence holds. It returns false if the accusation
// was invalid, as opposed to redundant: honest nodes often accuse the same replica at once.
func (e *execution) executeAccusation(encoded []byte) bool {
	if len(encoded) > maxAccusationBytes {
		return false
	}
	evidence, err := record.DecodeEvidence(encoded)
	if err != nil || evidence.Replica < 0 || evidence.Replica >= e.membership.GetSize() {
		return false
	}
	if e.IsExcluded(evidence.Replica) {
		return true
	}
	// A replica could otherwise sign votes under policies of its own, for every node to compile.
	if evidence.Policy != nil && !slices.Equal(evidence.Policy, e.policy.GetDocument()) {
		return false
	}
	e.state.ReplayMicroseconds += 2 * signatureMicroseconds
	offense, err := verify.CheckEvidence(evidence, e.membership)
	if err != nil || !e.isAccountable(offense) {
		return false
	}
	e.excludeReplica(offense, evidence)
	return true
}

// excludeForFailedCheck needs no accusation, because every node holds the vote, facts and policy.
func (e *execution) excludeForFailedCheck(open *tally, delivered *block.Block, itemIndex int) {
	if offense := (verify.Offense{Replica: delivered.Author, Round: delivered.Round}); e.isAccountable(offense) {
		vote := record.NewVoteProof(delivered.Header, delivered.Items, itemIndex)
		e.excludeReplica(offense, record.NewFailedCheck(vote, open.facts, open.policy.GetDocument()))
	}
}

// isAccountable reports whether offense follows the last reinstatement and has not been used. The
// second condition is needed because a replica can sign blocks of rounds that are yet to come.
func (l *Ledger) isAccountable(offense verify.Offense) bool {
	replica := l.state.Replicas[offense.Replica]
	return offense.Round >= replica.FirstAccountableRound && !slices.Contains(replica.UsedEvidenceRounds, offense.Round)
}

func (e *execution) excludeReplica(offense verify.Offense, evidence *record.Evidence) {
	replica := e.state.Replicas[offense.Replica]
	replica.Excluded = true
	replica.UsedEvidenceRounds = append(replica.UsedEvidenceRounds, offense.Round)
	recordIndex := e.appendRecord(record.Entry{
		Kind: record.KindExclusion, Exclusion: &record.Exclusion{Replica: offense.Replica, Evidence: *evidence},
	})
	e.state.ExclusionRecords = append(e.state.ExclusionRecords, recordIndex)
	e.discardVotes(offense.Replica)
}

// discardVotes makes the open tallies neither count nor await a vote of replica, even after a
// reinstatement or replacement.
func (e *execution) discardVotes(replica int) {
	for open := range e.iterateTallies {
		open.DiscardedMask |= 1 << replica
	}
	e.isReevaluationDue = true
}

// voteConflict is a vote that differs from its author's first vote on the same subject.
type voteConflict struct {
	first     *wire.TallyVote
	second    *block.Block
	itemIndex int
}

// addConflict keeps one conflict for each author and commit, since each costs an archive read.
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
		first, err := e.proveArchivedVote(conflict.first)
		switch {
		case errors.Is(err, ErrNotArchived):
		case err != nil:
			return err
		case first.Header.Epoch != e.membership.Epoch || e.IsExcluded(second.Author):
		case first.Header.Incarnation != second.Incarnation:
			e.effects.ConflictCount++
		case e.isAccountable(verify.Offense{Replica: second.Author, Round: min(first.Header.Round, second.Round)}):
			evidence := record.NewVoteEquivocation(first, record.NewVoteProof(second.Header, second.Items, conflict.itemIndex))
			e.effects.Accusations = append(e.effects.Accusations, evidence.Encode())
		}
	}
	return nil
}
