package exclusion

import (
	"errors"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/legacy"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/recordwriter"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// maxReasonCodeBytes is part of rules version 6, and is the limit of a code in a policy.
const maxReasonCodeBytes = 64

// Excluder judges the offenses of one commit.
type Excluder struct {
	state    *replicated.State
	policies *policystore.Store
	records  *recordwriter.Writer
	auditLog *auditlog.Log
	legacy   *legacy.Executor

	conflicts []voteConflict
	// Accusations and ConflictCount are the results of AssembleAccusations; see ledger.Effects.
	Accusations   [][]byte
	ConflictCount int
}

// NewExcluder returns an Excluder that works on the given parts of a ledger.
func NewExcluder(
	state *replicated.State, policies *policystore.Store, records *recordwriter.Writer, auditLog *auditlog.Log,
	legacy *legacy.Executor,
) *Excluder {
	return &Excluder{
		state: state, policies: policies, records: records, auditLog: auditLog, legacy: legacy,
	}
}

// ExecuteAccusation excludes the accused if the evidence holds.
func (e *Excluder) ExecuteAccusation(encoded []byte) {
	limits := &e.state.GetRules().Voting
	if len(encoded) > limits.MaxAccusationBytes {
		return
	}
	accusation := &record.Evidence{}
	if e.state.DecodeDocument(encoded, accusation) != nil || accusation.Replica < 0 || accusation.Replica >= e.state.Membership.GetSize() || e.state.IsExcluded(accusation.Replica) ||
		e.legacy.HasUnsupportedContext(encoded) {
		return
	}
	e.state.ReplayMicroseconds += limits.AccusationMicroseconds
	// A replica can sign a vote on any facts and accuse itself. The cost bounds of the policy's rules assume valid ones.
	if accusation.Facts != nil && e.state.GetRules().Ledger.ValidatesAccusedFacts && !areFactsValid(accusation.Facts) {
		return
	}
	if limits.ExceedsUnprovenBytes(countUnprovenBytes(accusation)) {
		return
	}
	offense, err := evidence.Check(accusation, e.state.Membership, func(document []byte) (*checker.Policy, error) {
		// A replica could otherwise sign votes under policies of its own, for every node to compile.
		if !slices.Equal(document, e.policies.Current.GetDocument()) {
			return nil, errors.New("the policy of the evidence is not the current policy")
		}
		return e.policies.Current, nil
	})
	if err == nil && limits.RequiresOneGeneration {
		err = evidence.CheckGenerations(accusation)
	}
	if err == nil && e.isAccountable(offense) {
		e.excludeReplica(offense, accusation)
	}
}

// countUnprovenBytes returns the size of the largest vote of accusation, with its declared facts. Nothing shows that those are of
// a real claim. An honest replica accuses only of equivocations, because the ledger itself notices a failed check.
func countUnprovenBytes(accusation *record.Evidence) (byteCount int) {
	for _, vote := range accusation.Votes {
		byteCount = max(byteCount, len(vote.Item))
	}
	if accusation.Facts != nil {
		byteCount += len(accusation.Facts.DeclaredFacts)
	}
	return byteCount
}

// areFactsValid reports whether every field of facts is within the limits of a submission.
func areFactsValid(facts *claim.Facts) bool {
	for _, summary := range []claim.Summary{facts.History.Original, facts.History.Previous} {
		terms := claim.Terms{ID: facts.ID, Attempt: 1, LossDate: summary.LossDate, ClaimedCents: summary.ClaimedCents, Coverage: summary.Coverage}
		if summary != (claim.Summary{}) && terms.Validate() != nil {
			return false
		}
	}
	if resolution := facts.History.Resolution; resolution != nil && (len(resolution.ReasonCodes) > claim.MaxReasonCodes ||
		slices.ContainsFunc(resolution.ReasonCodes, func(code string) bool { return len(code) > maxReasonCodeBytes })) {
		return false
	}
	return facts.Validate() == nil
}

// ExcludeForFailedCheck needs no accusation, because every node holds the vote, facts and policy.
func (e *Excluder) ExcludeForFailedCheck(facts *claim.Facts, policy *checker.Policy, position replicated.ItemPosition) {
	delivered := position.Block
	if offense := (evidence.Offense{Replica: delivered.Author, Round: delivered.Round}); e.isAccountable(offense) {
		vote := evidence.NewVoteProof(delivered.Header, delivered.Items, position.Index)
		e.excludeReplica(offense, record.NewFailedCheck(vote, *facts, policy.GetDocument()))
	}
}

// isAccountable reports whether offense follows the last reinstatement and has not been used. The
// second condition is needed because a replica can sign blocks of rounds that are yet to come.
func (e *Excluder) isAccountable(offense evidence.Offense) bool {
	replica := e.state.Replicas[offense.Replica]
	return offense.Round >= replica.FirstAccountableRound && !slices.Contains(replica.UsedEvidenceRounds, offense.Round)
}

func (e *Excluder) excludeReplica(offense evidence.Offense, accusation *record.Evidence) {
	replica := e.state.Replicas[offense.Replica]
	replica.Excluded = true
	replica.UsedEvidenceRounds = append(replica.UsedEvidenceRounds, offense.Round)
	recordIndex := e.records.AppendRecord(record.Entry{
		Kind: record.KindExclusion, Exclusion: &record.Exclusion{Replica: offense.Replica, Evidence: *accusation},
	})
	e.state.ExclusionRecords = append(e.state.ExclusionRecords, recordIndex)
	e.state.DiscardVotes(offense.Replica)
	e.state.ScheduleReviews(0)
}

// voteConflict is a vote that differs from its author's earlier vote of the same subject and ordinal.
type voteConflict struct {
	first     *wire.TallyVote
	second    *block.Block
	itemIndex int
}

// AddConflict keeps one conflict for each author and commit, since each costs an audit log read.
func (e *Excluder) AddConflict(first *tally.Vote, second *block.Block, itemIndex int) {
	if !slices.ContainsFunc(e.conflicts, func(other voteConflict) bool { return other.second.Author == second.Author }) {
		location := first.GetLocation()
		e.conflicts = append(e.conflicts, voteConflict{first: &location, second: second, itemIndex: itemIndex})
	}
}

// AssembleAccusations turns the conflicts into evidence. The ledger cannot exclude for them
// directly, because a node that joined from a snapshot may lack the proof of the first vote.
func (e *Excluder) AssembleAccusations() error {
	for _, conflict := range e.conflicts {
		second := conflict.second
		first, err := e.auditLog.ProveVote(conflict.first)
		switch {
		case errors.Is(err, auditlog.ErrNotStored):
		case err != nil:
			return err
		case first.Header.Epoch != e.state.Membership.Epoch || e.state.IsExcluded(second.Author):
		case first.Header.Incarnation != second.Incarnation:
			e.ConflictCount++
		case e.isAccountable(evidence.Offense{Replica: second.Author, Round: min(first.Header.Round, second.Round)}):
			accusation := record.NewVoteEquivocation(first, evidence.NewVoteProof(second.Header, second.Items, conflict.itemIndex))
			if evidence.CheckGenerations(accusation) == nil {
				e.Accusations = append(e.Accusations, accusation.Encode())
			}
		}
	}
	return nil
}
