package main

import "slices"

const earlierDissent = "earlier_dissent"

// checkHolds checks that each commit has the hold that its history requires, and that late dissent
// contests a commit which no resolution has followed.
func (c *checker) checkHolds() {
	for _, history := range c.histories {
		// dissentLength is the number of records since the history last had no open dissent.
		dissentLength := 0
		for position, e := range history {
			switch prefix := history[:position]; {
			case e.Kind == recordLateDissent:
				index := e.ContestedSequence - 1
				c.assertTrue(promiseHolds, index >= 0 && index < position && prefix[index].isCommit() && prefix[index].ClaimID == e.ContestedClaimID &&
					!slices.ContainsFunc(prefix[index:], isResolution), "late dissent at index %d contests no commit, or follows a resolution", e.index)
			case !e.isCommit() || e.RulesVersion < 3:
				c.assertTrue(promiseHolds, e.Hold == "", "index %d cannot be held", e.index)
			default:
				expected := findAmountHold(prefix, e)
				if dissentLength > 1 || dissentLength == 1 && (e.Hold == earlierDissent || !mayCloseDissent(prefix[position-1], e)) {
					expected = earlierDissent
				}
				c.assertTrue(promiseHolds, e.Hold == expected, "index %d has the hold %q, expected %q", e.index, e.Hold, expected)
			}
			if e.Hold != "" {
				c.counts["hold "+e.Hold]++
			}
			if !e.needsPerson() {
				dissentLength = 0
			} else if dissentLength > 0 || e.Outcome != abort || e.isDisagreement() {
				dissentLength++
			}
		}
	}
}

func (r *record) isCommit() bool { return r.Outcome == semanticCommit || r.Outcome == verdictCommit }

func isResolution(e *entry) bool { return e.Kind == recordResolution }

// mayCloseDissent reports whether commit is the next attempt after an abort that lacked an answer.
func mayCloseDissent(previous, commit *entry) bool {
	return previous.Outcome == abort && previous.ClaimID == commit.ClaimID && previous.RulesVersion >= 3 &&
		previous.Explanation != nil && previous.Explanation.Abstentions+previous.Explanation.Missing > 0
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
