package evaluation

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
	"github.com/lorvane/quorate/verify"
)

// attemptReplay decides the attempt of audit again under policy.
type attemptReplay struct {
	audit                  *verify.AuditBundle
	rule                   *decision.Rule
	policy, recordedPolicy *checker.Policy
	// forms holds the answers that policy accepts.
	forms map[*verify.AuditVote]claim.Form
	// aborts holds the attempts that the attempt repeats.
	aborts []abortedBallots
}

// replayVotes returns the outcome that the votes lead to, without the holds that follow from the history.
func (a attemptReplay) replayVotes(facts *claim.Facts) (Outcome, error) {
	if outcome, isReleased := a.replayShorterWindow(facts); isReleased {
		return outcome, nil
	}
	// Without a certain result, the ledger would have waited for the votes that were late under the recorded policy.
	for includesLateVotes := false; ; includesLateVotes = true {
		input := buildInput(a.audit, a.forms, includesLateVotes)
		if err := input.SetCorrelatedPairs(a.audit.Inputs.CorrelatedPairs); err != nil {
			return Outcome{}, err
		}
		input.Waivers = a.convertWaivers(a.audit.Result.Decision.Waived)
		result, isCertain := legacy.SelectRule(a.rule, a.audit.Result.Decision.RulesVersion).Evaluate(input, a.policy, facts)
		outcome := Outcome{Outcome: result.Outcome, Form: result.Form, AbortReason: result.AbortReason}
		switch {
		case !isCertain:
		case result.Outcome != claim.Abort && a.audit.Result.Decision.SupportsFinalization():
			return a.finalizeCommit(outcome, input), nil
		default:
			return outcome, nil
		}
	}
}

// replayShorterWindow returns the commit that the release timeout would have paid before the last ballot that the recorded
// decision or its finalization has counted. The time of a late ballot is taken to be that of the finalization. Only a shorter answer window starts the timeout that early.
func (a attemptReplay) replayShorterWindow(facts *claim.Facts) (_ Outcome, isReleased bool) {
	timing, windowMs, timeoutMs := a.audit.Result.Decision.Timing, a.policy.GetAnswerWindow().Milliseconds(), a.policy.GetReleaseTimeout().Milliseconds()
	if timing == nil || timeoutMs == 0 || a.policy.GetAnswerWindow() >= a.recordedPolicy.GetAnswerWindow() {
		return Outcome{}, false
	}
	buildInputAt := func(timeMs int64) decision.Input {
		input := buildInput(a.audit, a.forms, false)
		_ = input.SetCorrelatedPairs(a.audit.Inputs.CorrelatedPairs) // replayVotes reports this error.
		input.Expired, input.Waivers = false, a.convertWaivers(a.audit.Result.Decision.Waived)
		for replica := range input.Ballots {
			ballot := &input.Ballots[replica]
			if ballot.Awaited = false; replica < len(timing.BallotMilliseconds) && timing.BallotMilliseconds[replica] > timeMs {
				ballot.Cast, ballot.Form = false, claim.Form{}
			}
		}
		return input
	}
	times := slices.Sorted(slices.Values(timing.BallotMilliseconds))
	lastMs := times[len(times)-1]
	if event := a.audit.Result.Finalization; event != nil && len(event.Record.Finalization.LateVoters)+len(a.aborts) > 0 {
		lastMs = max(lastMs, event.Record.Time.Sub(timing.AdmissionTime).Milliseconds())
	}
	for _, ballotMs := range times {
		decisionMs := max(ballotMs, windowMs)
		if decisionMs+timeoutMs >= lastMs {
			break
		}
		if result, _ := a.rule.Evaluate(buildInputAt(decisionMs), a.policy, facts); result.Outcome == claim.SemanticCommit {
			outcome, input := Outcome{Outcome: result.Outcome, Form: result.Form}, buildInputAt(decisionMs+timeoutMs)
			input.Waivers.HasTimedOut, input.Aborts = true, a.listAborts(false)
			if getReviewHold(a.rule.ReviewCommit(outcome.buildDecision(), input, a.policy)) == "" {
				return outcome, true
			}
		}
	}
	return Outcome{}, false
}

// finalizeCommit reviews a commit after each recorded event until it is confirmed: the decision, a timeout that
// only the replayed policy has, the recorded finalization, and the remaining late votes, including those of its aborts.
func (a attemptReplay) finalizeCommit(committed Outcome, input decision.Input) Outcome {
	decided := committed.buildDecision()
	input.Aborts = a.listAborts(false)
	review := a.rule.ReviewCommit(decided, input, a.policy)
	repeatReview := func() {
		if next := a.rule.ReviewCommit(decided, input, a.policy); review.IsOpen() && (review.Hold == claim.AwaitingBallots || next.IsConfirmed) {
			review = next
		}
	}
	if event := a.audit.Result.Finalization; event != nil {
		timeout, recordedTimeout := a.policy.GetReleaseTimeout(), a.recordedPolicy.GetReleaseTimeout()
		if waited := event.Record.Time.Sub(a.audit.Result.Decision.Time); timeout != 0 && timeout < min(waited, cmp.Or(recordedTimeout, waited)) {
			input.Waivers.HasTimedOut = true
			repeatReview()
		}
		finalized := event.Record.Finalization
		a.castLateVotes(input, func(replica int) bool { return slices.Contains(finalized.LateVoters, replica) })
		input.KeepsAllBallots = finalized.RulesVersion >= claim.AllBallotsRulesVersion
		hasTimedOut := input.Waivers.HasTimedOut
		input.Waivers = a.convertWaivers(finalized.Waived)
		input.Waivers.HasTimedOut = input.Waivers.HasTimedOut || hasTimedOut
		repeatReview()
	}
	a.castLateVotes(input, func(int) bool { return true })
	input.Aborts = a.listAborts(true)
	repeatReview()
	if committed.Hold = getReviewHold(review); review.IsComplete {
		committed.Outcome, committed.Form = claim.SemanticCommit, review.Form
	}
	return committed
}

func (a attemptReplay) castLateVotes(input decision.Input, isCounted func(replica int) bool) {
	for _, vote := range a.audit.ListBallots() {
		if ballot := &input.Ballots[vote.Replica]; !ballot.Cast && isCounted(vote.Replica) {
			ballot.Cast, ballot.Form = true, a.forms[vote]
		}
	}
}

func (a attemptReplay) convertWaivers(recorded []claim.Waiver) decision.Waivers {
	waivers := decision.ParseWaivers(recorded)
	waivers.HasTimedOut = waivers.HasTimedOut && a.policy.GetReleaseTimeout() != 0
	return waivers
}
