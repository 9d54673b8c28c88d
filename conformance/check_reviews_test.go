package main

import "testing"

func TestReviewsAreCheckedAgainstTheirCommit(t *testing.T) {
	commit := record{Kind: recordDecision, ClaimID: "A", Attempt: 1, Outcome: semanticCommit, Verdict: "approve"}
	review := record{Kind: recordReview, ClaimID: "A", Attempt: 1, Verdict: "deny"}
	agreeing, misplaced := review, review
	agreeing.Agrees, misplaced.DecisionIndex = true, 1
	for name, test := range map[string]struct {
		reviews []record
		isValid bool
	}{
		"valid": {[]record{review}, true}, "repeated": {[]record{review, review}, false},
		"agrees with another verdict": {[]record{agreeing}, false}, "names another record": {[]record{misplaced}, false},
	} {
		c, err := newChecker(newFixture(t).options)
		if err != nil {
			t.Fatal(err)
		}
		for index, r := range append([]record{commit}, test.reviews...) {
			c.log = append(c.log, &entry{record: r, index: index})
		}
		c.decisions[attemptKey{"A", 1}] = c.log[0]
		if c.checkReviews(); c.assertionCounts[promiseReviews] == 0 || (len(c.violations) == 0) != test.isValid {
			t.Errorf("%s: assertions %v, violations %v", name, c.assertionCounts, c.violations)
		}
	}
}
