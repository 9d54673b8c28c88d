package main

import (
	"context"
	"net/http"
)

// reviewCommit denies the claim of s in a review, and then tries to replace that review through another gateway.
func (w *workload) reviewCommit(ctx context.Context, s submission) {
	for offset, body := range []string{`{"verdict":"deny"}`, `{"verdict":"approve","payout_cents":1}`} {
		w.client.sendUntilAnswered(ctx, operation{Kind: kindReview, Gateway: s.gateway + offset, ClaimID: s.claim.ID, Path: "/v1/claims/" + s.claim.ID + "/review", RawRequest: body})
	}
}

// checkReviews checks each review against its commit. The checks of totals and holds ignore reviews, and so prove that they have no effect.
func (c *checker) checkReviews() {
	reviews := map[string]*entry{}
	for _, e := range c.log {
		if e.Kind != recordReview {
			continue
		}
		commit := c.decisions[attemptKey{e.ClaimID, e.Attempt}]
		isFirstOfCommit := reviews[e.ClaimID] == nil && commit != nil && commit.isCommit() && commit.index == e.DecisionIndex && commit.index < e.index
		c.assertTrue(promiseReviews, isFirstOfCommit, "index %d is not the first review of an earlier commit of %s", e.index, e.ClaimID)
		if reviews[e.ClaimID] = e; isFirstOfCommit && (e.Verdict == "deny" || commit.Verdict == "deny") {
			c.assertTrue(promiseReviews, e.Agrees == (e.Verdict == commit.Verdict), "index %d: agrees is %t for the verdicts %s and %s", e.index, e.Agrees, e.Verdict, commit.Verdict)
		}
	}
	for _, o := range c.operations {
		if o.Kind == kindReview && o.Status == http.StatusOK && !o.isVoid {
			c.assertTrue(promiseReviews, len(o.entries) == 1 && reviews[o.ClaimID] != nil && reviews[o.ClaimID].index == o.entries[0].index, "%v does not return the review of its claim", o)
		}
	}
}
