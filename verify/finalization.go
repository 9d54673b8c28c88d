package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/record"
)

func (v *Verifier) verifyFinalization(result *Result) error {
	if result.Finalization == nil {
		return nil
	}
	if err := v.VerifyEvent(result.Finalization); err != nil {
		return fmt.Errorf("finalization: %w", err)
	}
	decided, finalized := &result.Decision, result.Finalization.Record.Finalization
	if finalized == nil || !decided.IsOpen() || finalized.ClaimID != decided.ClaimID ||
		finalized.DecisionSequence != decided.Sequence || finalized.Sequence <= decided.Sequence {
		return errors.New("finalization is not a finalization of the decision")
	}
	if finalized.RulesVersion < decided.RulesVersion {
		return fmt.Errorf("finalization has rules_version %d, which precedes version %d of the decision", finalized.RulesVersion, decided.RulesVersion)
	}
	if finalized.Verdict != decided.Verdict || finalized.Simulated != decided.Simulated ||
		decided.PayoutCents != nil && (finalized.PayoutCents == nil || !finalized.ApplyTo(*decided).GetForm().Equal(decided.GetForm())) {
		return errors.New("finalization changes the certified answer of the decision")
	}
	return nil
}

// mayRepeatAborts reports whether the review of decided can depend on ballots of earlier attempts, which its bundle lacks.
func mayRepeatAborts(decided *claim.Decision, input *decision.Input) bool {
	return input.KeepsAllBallots && decided.IsCommit() && decided.Attempt > 1
}

// setWaivers gives input the waivers that decided or its finalization lists.
func setWaivers(input *decision.Input, decided *claim.Decision, waivers []claim.Waiver) error {
	if mayRepeatAborts(decided, input) {
		return input.SetRetryWaivers(waivers)
	}
	return input.SetWaivers(waivers)
}

// completeBallots adds the subject to expected, and the stated members that only the log determines, as far as they are possible.
func completeBallots(expected *claim.Ballots, decided *claim.Decision, facts *claim.Facts) {
	expected.Subject = facts.ComputeSubject(decided.PolicyDigest)
	stated := decided.Ballots
	if stated == nil {
		return
	}
	expected.RepeatedAttempts = min(stated.RepeatedAttempts, decided.Attempt-1)
	if decided.KeepsAllBallots() && decided.Sequence > 1 {
		expected.FollowsLastingDissent, expected.OpenPredecessorIndex = stated.FollowsLastingDissent, stated.OpenPredecessorIndex
	}
	if decided.KeepsAllBallots() && decided.IsCommit() && expected.RepeatedAttempts > 0 {
		expected.MissingEarlier = stated.MissingEarlier
	}
}

// commitAudit recomputes what the ballots of a commit of rules version 5 or later mean for its payment.
type commitAudit struct {
	// bundle has verified votes and certificates.
	bundle *AuditBundle
	rule   *decision.Rule
	policy *checker.Policy
	facts  *claim.Facts
}

// checkCommit checks the hold and the ballots of the decision that input has yielded, and then its finalization.
func (a commitAudit) checkCommit(input decision.Input) error {
	decided := &a.bundle.Result.Decision
	if input.Waivers.HasTimedOut {
		return errors.New("waived names a timeout, which cannot precede the decision")
	}
	review := a.rule.ReviewCommit(decided, input, a.policy)
	if decided.Ballots != nil {
		addEarlierAbstainers(&review, decided, &input, decided.Ballots.Abstainers)
	}
	if !a.isPossibleHold(decided.Hold, review) || decided.Hold == claim.MissingBallots {
		return fmt.Errorf("the votes yield the hold %q, but the decision has %q", review.Hold, decided.Hold)
	}
	var expected *claim.Ballots
	if review.IsOpen() || decided.Hold == claim.AwaitingBallots {
		expected = decision.ExtractOpenBallots(input, review)
		completeBallots(expected, decided, a.facts)
	}
	if stated := decided.Ballots; stated != nil && expected != nil && a.policy.GetReleaseTimeout() != 0 && len(expected.ListOwedReplicas()) > 0 {
		// Only the log determines the exact value.
		expected.ReleaseDeadlineMilliseconds = max(stated.ReleaseDeadlineMilliseconds, a.policy.GetReleaseTimeout().Milliseconds())
	}
	if !haveEqualJSON(expected, decided.Ballots) {
		return errors.New("the certified ballots do not follow from the votes and the policy")
	}
	if event := a.bundle.Result.Finalization; event != nil {
		return a.checkFinalization(event.Record.Finalization)
	}
	return nil
}

// addEarlierAbstainers accepts that abstainers hold a retry which its own ballots confirm.
func addEarlierAbstainers(review *decision.Review, decided *claim.Decision, input *decision.Input, abstainers []int) {
	if review.IsConfirmed && len(abstainers) > 0 && slices.Min(abstainers) >= 0 && mayRepeatAborts(decided, input) {
		review.IsConfirmed, review.Hold, review.Abstainers = false, claim.Abstentions, replicaset.New(abstainers...)
	}
}

func (a commitAudit) checkFinalization(finalized *record.Finalization) error {
	decided := &a.bundle.Result.Decision
	lateBallots, err := parseLateBallots(a.bundle, finalized.LateVoters)
	if err != nil {
		return err
	}
	input := a.rule.RestoreInput(decided)
	input.KeepsAllBallots = finalized.RulesVersion >= claim.AllBallotsRulesVersion
	for replica, late := range lateBallots {
		ballot := &input.Ballots[replica]
		if ballot.Cast {
			return fmt.Errorf("late_voters is %v, but the decision lacks only the ballots of %v", finalized.LateVoters, decided.Ballots.Missing)
		}
		ballot.Cast, ballot.Form = true, late.Form
	}
	if err := setWaivers(&input, decided, finalized.Waived); err != nil {
		return fmt.Errorf("finalization: %w", err)
	}
	if input.Waivers.HasTimedOut && a.policy.GetReleaseTimeout() == 0 {
		return errors.New("the finalization names a timeout, but the policy has none")
	}
	review := a.rule.ReviewCommit(decided, input, a.policy)
	addEarlierAbstainers(&review, decided, &input, finalized.Abstainers)
	if !a.isPossibleHold(finalized.Hold, review) || finalized.Hold == claim.AwaitingBallots {
		return fmt.Errorf("the votes and the waivers yield the hold %q, but the finalization has %q", review.Hold, finalized.Hold)
	}
	if review.IsComplete != (finalized.PayoutCents != nil) || !review.Form.Equal(finalized.ApplyTo(*decided).GetForm()) ||
		finalized.Open != (review.IsOpen() || finalized.Hold == claim.MissingBallots) || !haveEqualJSON(review.Dissents, finalized.Dissents) ||
		!slices.Equal(review.Abstainers.ListReplicas(), finalized.Abstainers) {
		return fmt.Errorf("the votes and the waivers yield %+v, which differs from the certified finalization", review)
	}
	if outcome := finalized.ApplyTo(*decided).Outcome; !haveEqualJSON(finalized.SuggestedCents, decision.ComputeSuggestedCents(input, outcome, decided.Verdict)) {
		return errors.New("suggested_cents of the finalization does not follow from the votes")
	}
	if !review.IsComplete {
		return nil
	}
	if err := a.policy.Check(a.facts, review.Form); err != nil {
		return fmt.Errorf("the answer of the finalization fails the checker: %w", err)
	}
	return nil
}

// isPossibleHold reports whether hold follows from review in some history. A bundle holds no earlier record, so only
// the hold of a history's first record is determined.
func (a commitAudit) isPossibleHold(hold claim.Hold, review decision.Review) bool {
	effective := a.bundle.Result.Decision
	switch {
	case hold == claim.AwaitingBallots && effective.Sequence > 1:
		return true
	case review.Hold != "":
		return hold == review.Hold
	case effective.Sequence > 1:
		return hold == claim.MissingBallots && effective.Attempt > 1 ||
			slices.Contains([]claim.Hold{"", claim.EarlierDissent, claim.PayoutDecrease, claim.FollowsResolution, claim.PayoutLimit}, hold)
	case review.IsComplete:
		effective.PayoutCents = &review.Form.PayoutCents
	}
	return hold == new(record.HistoryState).FindHold(&effective)
}

// haveEqualJSON compares two values without distinguishing nil from empty slices.
func haveEqualJSON[T any](left, right T) bool {
	leftJSON, leftErr := json.Marshal(left)
	rightJSON, rightErr := json.Marshal(right)
	return leftErr == nil && rightErr == nil && bytes.Equal(leftJSON, rightJSON)
}
