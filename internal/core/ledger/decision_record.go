package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// decisionRecord is a decision with its encoding in the log.
type decisionRecord struct {
	entry   record.Entry
	encoded []byte
}

// buildRecord returns the record of a decided tally that follows prior in its history. It changes no state.
func (l *Ledger) buildRecord(open *tally, prior priorHistory, ballots *ballotBuffer) *decisionRecord {
	entry := record.Entry{Kind: record.KindDecision, Decision: l.buildDecision(open, prior, ballots)}
	return &decisionRecord{entry, record.Encode(entry)}
}

func (l *Ledger) buildDecision(open *tally, prior priorHistory, ballots *ballotBuffer) *claim.Decision {
	var digests [cluster.MaxReplicaCount]decision.BallotDigests
	for index := range open.votes {
		if vote := &open.votes[index]; vote.isSecond {
			digests[vote.replica].Second = vote.itemDigest
		} else {
			digests[vote.replica].First = vote.itemDigest
		}
	}
	pending, input := open.Pending, l.buildRuleInput(open.Input, open, ballots)
	decided := &claim.Decision{
		Kind: record.KindDecision, ClaimID: open.facts.ID, Attempt: open.facts.Attempt, Sequence: prior.recordCount + 1,
		Outcome: claim.Outcome(pending.Outcome), Verdict: claim.Verdict(pending.Verdict),
		ReasonCodes: pending.ReasonCodes, AbortReason: claim.AbortReason(pending.AbortReason),
		Supporters:  make([]int, len(pending.Supporters)),
		ClaimDigest: open.claimDigest, PolicyDigest: open.policy.GetDigest(),
		VotesDigest: decision.ComputeVotesDigest(input, digests[:]),
		Simulated:   l.config.Simulated, RulesVersion: open.RulesVersion, Terms: open.facts.GetSummary(),
		Submitter: open.getSubmitter(), Time: l.GetTime(), MembershipEpoch: open.Input.MembershipEpoch,
		Timing: buildTiming(open, input.Ballots),
	}
	decided.Explanation = l.selectRule(open).Explain(input, decision.Result{Outcome: decided.Outcome, AbortReason: decided.AbortReason}, open.policy)
	if decided.Outcome == claim.SemanticCommit {
		decided.PayoutCents = &pending.PayoutCents
	}
	for index, replica := range pending.Supporters {
		decided.Supporters[index] = int(replica)
	}
	if open.hasHolds() {
		l.applyHoldRules(decided, open, input, prior)
	}
	return decided
}

// appendDecision appends the record of open, which is the first pending tally of its history, to the
// log and returns its index.
func (l *Ledger) appendDecision(open *tally) (uint64, error) {
	built := open.record
	open.record = nil
	if built == nil {
		prior, err := l.readPriorHistory(open)
		if err != nil {
			return 0, err
		}
		built = l.buildRecord(open, prior, &l.ballots)
	}
	open.ClientKey, open.TokenName, open.FollowsDissent = nil, "", built.entry.Decision.FollowsDissent
	open.IsOpenCommit, open.Timing = built.entry.Decision.IsOpen(), nil
	recordIndex := l.log.AppendRecord(built.encoded)
	l.publisher.recordEmittedTally(open)
	return recordIndex, l.indexRecord(built.entry, recordIndex)
}
