package history

import (
	"errors"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
)

// checkPositions reports a fork: two certified records at one position of a log.
func (r *Recorder) checkPositions() {
	byPosition := make(map[Position]historyRecord, len(r.decisions))
	for _, decision := range r.decisions {
		for _, current := range listRecords([]*Decision{decision}) {
			if other, isTaken := byPosition[current.position]; isTaken {
				r.addViolation(1, "forked_log", "%s and %s have the same log index", other, current)
			}
			byPosition[current.position] = current
		}
	}
}

// buildHistoryContext derives what the rules saw from the submitted claims behind the earlier
// decisions of a history. It leaves OwedCents at 0, because a simulated decision owes nothing.
func (r *Recorder) buildHistoryContext(claimID string, earlier []*Decision) (context claim.HistoryContext) {
	for _, decision := range earlier {
		if attempt := r.attempts[decision.ClaimDigest]; attempt != nil && decision.ClaimID != claimID {
			context.Previous = attempt.Facts.GetSummary()
			if !attempt.Facts.IsAmendment() {
				context.Original = context.Previous
			}
		}
	}
	return context
}

// checkDecision takes the earlier decisions of the same history, sorted by sequence.
func (r *Recorder) checkDecision(decision *Decision, earlier []*Decision) {
	if r.isFeedComplete && !decision.isInFeed {
		r.addViolation(1, "lost_decision", "%s was saved, but the feed lacks it after the run", decision)
	}
	attempt := r.attempts[decision.ClaimDigest]
	if attempt == nil || attempt.Facts.ID != decision.ClaimID || attempt.Facts.Attempt != decision.Attempt {
		r.addViolation(1, "unsubmitted_content", "%s has digest %s, which was refused or never submitted", decision, decision.ClaimDigest)
		return
	}
	facts := *attempt.Facts
	facts.History = r.buildHistoryContext(decision.ClaimID, earlier)
	if err := checkForm(decision.GetEffect(), &facts, r.policies[decision.PolicyDigest]); err != nil {
		r.addViolation(2, "failed_check", "%s: %v", decision, err)
	} else {
		r.checkBallots(decision, &facts, r.policies[decision.PolicyDigest])
	}
	if threshold := r.thresholds[decision.Position.Committee]; decision.IsCommit() && countDistinct(decision.Supporters) < threshold {
		r.addViolation(2, "insufficient_support", "%s has supporters %v; the threshold is %d", decision, decision.Supporters, threshold)
	}
}

func checkForm(decision *claim.Decision, facts *claim.Facts, policy *checker.Policy) error {
	switch {
	case policy == nil:
		return errors.New("policy_digest names no policy of this cluster")
	case (decision.Outcome == claim.SemanticCommit) != (decision.PayoutCents != nil):
		return errors.New("payout_cents must be present exactly in a semantic commit")
	case decision.Outcome == claim.SemanticCommit:
		return policy.Check(facts, decision.GetForm())
	case decision.Outcome == claim.VerdictCommit:
		return policy.CheckVerdict(facts, decision.Verdict)
	case decision.Outcome != claim.Abort || decision.Verdict != claim.NoVerdict:
		return errors.New("the decision is neither a commit nor an abort without a verdict")
	}
	return nil
}

// computeThreshold repeats the definition of the support threshold on purpose: a fault in
// package decision must not change what the checker expects.
func computeThreshold(membership *cluster.Membership) int {
	familySizes := make([]int, membership.GetSize())
	for _, family := range membership.GetFamilyIndexes() {
		familySizes[family]++
	}
	faultLimit := (membership.GetSize() - 1) / 3
	return max((membership.GetSize()+faultLimit)/2+1, faultLimit+slices.Max(familySizes)+1)
}

func countDistinct(values []int) int {
	return len(slices.Compact(slices.Sorted(slices.Values(values))))
}

// checkSequence reports whether the records of history form one valid sequence.
func (r *Recorder) checkSequence(history *claimHistory) bool {
	isValid := true
	reject := func(promise int, kind, format string, arguments ...any) {
		r.addViolation(promise, kind, format, arguments...)
		isValid = false
	}
	latestByID := map[string]*Decision{}
	previous := &Decision{}
	for _, decision := range history.decisions {
		earlier := latestByID[decision.ClaimID]
		switch {
		case earlier != nil && earlier.IsCommit():
			reject(1, "conflicting_decisions", "%s follows %s", decision, earlier)
		case earlier != nil && earlier.Attempt >= decision.Attempt:
			reject(1, "conflicting_decisions", "%s does not have a higher attempt than %s", decision, earlier)
		case earlier != nil && earlier != previous:
			reject(3, "broken_sequence", "%s was admitted although the history already held %s", decision, previous)
		}
		latestByID[decision.ClaimID], previous = decision, decision
	}
	var preceding historyRecord
	for _, current := range history.records {
		switch {
		case !isValid:
		case current.sequence == preceding.sequence || current.position.Index < preceding.position.Index:
			reject(3, "broken_sequence", "%s follows %s", current, preceding)
		case r.isFeedComplete && current.sequence != preceding.sequence+1+history.countLateDissents(preceding.sequence, current.sequence):
			reject(3, "broken_sequence", "%s has no predecessor in the feed", current)
		}
		preceding = current
	}
	return isValid
}

// checkRefusals reports each conflict for which the history offers no possible cause.
func (r *Recorder) checkRefusals(history *claimHistory) {
	for _, refused := range history.submissions {
		if refused.Refusal != nil && refused.Refusal.IsConflict && !isConflictPossible(refused, history.submissions) {
			r.addViolation(3, "unjustified_conflict", "%s attempt %d was refused with %s, but no submission conflicts with it",
				refused.Facts.ID, refused.Facts.Attempt, refused.Refusal.Code)
		}
	}
}

func isConflictPossible(refused *Submission, submissions []*Submission) bool {
	isPredecessorKnown := refused.Facts.Attempt == 1 && claim.GetOriginalID(refused.Facts.ID) == refused.Facts.ID
	for _, other := range submissions {
		if other.Refusal != nil || other.SentAt > refused.EndedAt {
			continue
		}
		isSameID := other.Facts.ID == refused.Facts.ID
		switch {
		case isSameID && other.Facts.Attempt == refused.Facts.Attempt && other.Facts != refused.Facts:
			return true // Other content has the idempotency key.
		case refused.Facts.Attempt > 1 && !isSameID:
			return true // An amendment can have superseded the claim ID.
		case refused.Facts.Attempt > 1:
			isPredecessorKnown = isPredecessorKnown || other.Facts.Attempt == refused.Facts.Attempt-1 &&
				other.EndedAt < refused.SentAt && other.Decision != nil && !other.Decision.IsCommit()
		default:
			isPredecessorKnown = isPredecessorKnown || other.AdmittedAt < refused.SentAt
		}
	}
	return !isPredecessorKnown
}

func (r *Recorder) checkExclusions() {
	proven := map[Replica]bool{}
	for _, event := range r.events {
		if event.Exclusion == nil {
			continue
		}
		replica := Replica{event.Position.Committee, event.Exclusion.Replica}
		if !proven[replica] && !r.assumptions.Byzantine[replica] {
			r.addViolation(4, "honest_replica_excluded", "replica %d of committee %d was excluded for %s",
				replica.Index, replica.Committee, event.Exclusion.Evidence.Kind)
		}
		proven[replica] = true
	}
	for _, replica := range r.excluded {
		if !proven[replica] {
			r.addViolation(4, "exclusion_without_evidence", "the status of committee %d shows replica %d as excluded, but no valid evidence was served",
				replica.Committee, replica.Index)
		}
	}
}
