package main

import "slices"

const earlierDissent = "earlier_dissent"

// checkHolds checks that each commit has the hold that its history requires, and that late dissent
// contests a commit which no resolution has followed.
func (c *checker) checkHolds() {
	for _, history := range c.histories {
		// dissentLength is the number of records since the history last had no open dissent.
		dissentLength := 0
		// hasOldDissent follows an abort whose record may omit answers, which counts from version 4.
		hasOldDissent := false
		for position, e := range history {
			switch prefix := history[:position]; {
			case e.Kind == recordLateDissent:
				c.assertTrue(promiseHolds, e.RulesVersion < 4, "index %d is late dissent, which rules version %d prevents", e.index, e.RulesVersion)
				index := e.ContestedSequence - 1
				c.assertTrue(promiseHolds, index >= 0 && index < position && prefix[index].isCommit() && prefix[index].ClaimID == e.ContestedClaimID &&
					!slices.ContainsFunc(prefix[index:], isResolution), "late dissent at index %d contests no commit, or follows a resolution", e.index)
			case !e.isCommit() || e.RulesVersion < 3:
				c.assertTrue(promiseHolds, e.Hold == "", "index %d cannot be held", e.index)
			default:
				expected := findAmountHold(prefix, e)
				if hasOldDissent && e.RulesVersion >= 4 || dissentLength > 0 && (e.Hold == earlierDissent || !mayCloseDissent(prefix[position-dissentLength:], e)) {
					expected = earlierDissent
				}
				c.assertTrue(promiseHolds, e.Hold == expected, "index %d has the hold %q, expected %q", e.index, e.Hold, expected)
			}
			if e.Hold != "" {
				c.counts["hold "+e.Hold]++
			}
			hasOldDissent = hasOldDissent && e.needsPerson() || mayOmitAnswers(e)
			if !e.needsPerson() {
				dissentLength = 0
			} else if dissentLength > 0 || e.Outcome != abort || e.isDisagreement() || e.RulesVersion >= 3 && e.Explanation.Approvals+e.Explanation.Denials > 1 {
				dissentLength++
			}
		}
	}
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
func mayCloseDissent(dissent []*entry, commit *entry) bool {
	return !slices.ContainsFunc(dissent, func(e *entry) bool {
		return e.Outcome != abort || e.ClaimID != commit.ClaimID || e.RulesVersion < 3 || e.Explanation.Abstentions+e.Explanation.Missing == 0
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
