package main

import (
	"cmp"
	"slices"
)

const (
	awaitingBallots   = "awaiting_ballots"
	discountedDissent = "discounted_dissent"
	earlierDissent    = "earlier_dissent"
	heldByAbstentions = "abstentions"
)

// checkHolds checks that each commit and finalization has the hold that its history requires, and that late dissent
// contests a commit which no resolution has followed.
func (c *checker) checkHolds() {
	for _, history := range c.histories {
		for position, e := range history {
			switch prefix := history[:position]; {
			case e.Kind == recordLateDissent:
				c.assertTrue(promiseHolds, e.RulesVersion < 4, "index %d is late dissent, which rules version %d prevents", e.index, e.RulesVersion)
				index := e.ContestedSequence - 1
				c.assertTrue(promiseHolds, index >= 0 && index < position && prefix[index].isCommit() && prefix[index].ClaimID == e.ContestedClaimID &&
					!slices.ContainsFunc(prefix[index:], isResolution), "late dissent at index %d contests no commit, or follows a resolution", e.index)
			case !e.isCommit() && e.Kind != recordFinalization || e.RulesVersion < 3:
				c.assertTrue(promiseHolds, e.Hold == "", "index %d cannot be held", e.index)
			case e.RulesVersion >= 5 && slices.Contains([]string{awaitingBallots, "missing_ballots", recordLateDissent, discountedDissent, heldByAbstentions}, e.Hold):
				// These holds follow from the ballots, and precede those of the history.
			case e.RulesVersion >= 6 && e.Hold == earlierDissent && c.isRetryOrItsFinalization(e):
				// checkRetry judges this hold, which even a lone answer of an abort can cause.
			default:
				effective := applyFinalizations(history[:position+1])
				if index := slices.IndexFunc(effective, func(commit *entry) bool { return commit.Sequence == cmp.Or(e.DecisionSequence, e.Sequence) }); index >= 0 {
					expected := findHistoryHold(effective[:index], effective[index])
					c.assertTrue(promiseHolds, e.Hold == expected, "index %d has the hold %q, expected %q", e.index, e.Hold, expected)
				}
			}
			if e.Hold != "" {
				c.counts["hold of a "+e.Kind+" "+e.Hold]++
			}
		}
	}
}

// applyFinalizations returns history without its finalizations, and with their answers and holds in the commits.
func applyFinalizations(history []*entry) []*entry {
	effective := slices.Clone(history)
	for position, e := range history {
		if index := e.DecisionSequence - 1; e.Kind == recordFinalization && index >= 0 && index < position {
			effective[index] = &entry{record: history[index].applyFinalization(&e.record), index: history[index].index}
		}
	}
	return slices.DeleteFunc(effective, func(e *entry) bool { return e.Kind == recordFinalization })
}

func (r *record) applyFinalization(finalization *record) record {
	effective := *r
	effective.PayoutCents, effective.ReasonCodes, effective.Hold = finalization.PayoutCents, finalization.ReasonCodes, finalization.Hold
	if effective.PayoutCents != nil {
		effective.Outcome = semanticCommit
	}
	return effective
}

// findOpenDissent returns the records since history, which has no finalization, last had no open dissent.
// hasOldDissent follows an abort whose record may omit answers, which counts from version 4.
func findOpenDissent(history []*entry) (dissent []*entry, hasOldDissent bool) {
	for _, e := range history {
		if e.Hold == awaitingBallots {
			continue
		}
		hasOldDissent = hasOldDissent && e.needsPerson() || mayOmitAnswers(e)
		if !e.needsPerson() {
			dissent = nil
		} else if dissent != nil || e.Outcome != abort || e.opensDissent() {
			dissent = append(dissent, e)
		}
	}
	return dissent, hasOldDissent
}

// opensDissent takes an abort.
func (e *entry) opensDissent() bool {
	if e.RulesVersion >= 6 {
		embedded, _ := parseTally(e) // checkFinalizations reports malformed ballots.
		return len(embedded.answers)+len(embedded.missing) > 1
	}
	return e.isDisagreement() || e.RulesVersion >= 3 && e.Explanation.Approvals+e.Explanation.Denials > 1
}

func findHistoryHold(prefix []*entry, commit *entry) string {
	dissent, hasOldDissent := findOpenDissent(prefix)
	if hasOldDissent && commit.RulesVersion >= 4 || dissent != nil && (commit.Hold == earlierDissent || !mayCloseDissent(dissent, commit)) {
		return earlierDissent
	}
	return findAmountHold(prefix, commit)
}

func (r *record) isCommit() bool { return r.Outcome == semanticCommit || r.Outcome == verdictCommit }

func mayOmitAnswers(e *entry) bool {
	if e.Outcome != abort || e.Explanation == nil || e.RulesVersion >= 4 {
		return false
	}
	return e.Explanation.Missing > 0 && e.AbortReason != "expired" ||
		e.RulesVersion == 2 && !e.isDisagreement() && e.Explanation.Approvals+e.Explanation.Denials > 1
}

func isResolution(e *entry) bool { return e.Kind == recordResolution }

// mayCloseDissent reports whether all records of the dissent are attempts of commit's claim ID that lacked an answer.
// From version 5 a waiver can also close the dissent of a complete tally, which checkAbortedAnswers judges.
func mayCloseDissent(dissent []*entry, commit *entry) bool {
	return !slices.ContainsFunc(dissent, func(e *entry) bool {
		return e.Outcome != abort || e.ClaimID != commit.ClaimID || e.RulesVersion < 3 || commit.RulesVersion < 5 && e.Explanation.Abstentions+e.Explanation.Missing == 0
	})
}

// findAmountHold returns the hold of commit after prefix, if prefix has no open dissent.
func findAmountHold(prefix []*entry, commit *entry) string {
	switch cents, isSet := commit.getProposedCents(); {
	case !isSet || cents == computeAwardedCents(prefix):
	case cents < computeAwardedCents(prefix):
		return "payout_decrease"
	case slices.ContainsFunc(prefix, isResolution):
		return "follows_resolution"
	case commit.Submitter.MaxPayoutCents != nil && cents > *commit.Submitter.MaxPayoutCents:
		return "payout_limit"
	}
	return ""
}
