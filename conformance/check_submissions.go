package main

import (
	"net/http"
	"slices"
	"time"
)

// checkSubmissions checks that each result belongs to the submitted content, and that each 409 has
// the cause that it names.
func (c *checker) checkSubmissions() {
	for _, o := range c.submissions {
		claimDigest := o.Claim.computeDigest()
		switch o.Status {
		case http.StatusOK:
			c.assertTrue(promiseIdempotent, len(o.entries) > 0 && o.entries[0].Kind == recordDecision && o.entries[0].ClaimDigest == claimDigest &&
				!slices.ContainsFunc(o.entries[1:], func(e *entry) bool { return e.Kind != recordResolution || e.ClaimID != o.ClaimID }),
				"%v returned no decision on the submitted content", o)
		case http.StatusConflict:
			c.assertTrue(promiseIdempotent, c.contents[claimDigest].admissionTime > o.Start && c.isRefusalJustified(o, claimDigest),
				"%v: attempt %d was refused without that cause", o, o.Claim.Attempt)
		}
	}
}

func (c *checker) isRefusalJustified(o *operation, claimDigest string) bool {
	if len(o.entries) > 0 && (o.entries[0].ClaimID != o.ClaimID || o.entries[0].Outcome == abort) {
		return false
	}
	originalID := getOriginalID(o.ClaimID)
	switch o.code {
	case "content_conflict":
		decision := c.decisions[attemptKey{o.ClaimID, o.Claim.Attempt}]
		return decision != nil && decision.ClaimDigest != claimDigest
	case "already_committed":
		return len(o.entries) == 1
	case "previous_attempt_not_aborted":
		previous := c.decisions[attemptKey{o.ClaimID, o.Claim.Attempt - 1}]
		return o.Claim.Attempt > 1 && (previous == nil || c.observationTimes[previous.index] > o.Start)
	case "attempt_limit":
		abortCount := c.countEarlierAborts(attemptKey{o.ClaimID, o.Claim.Attempt}, (*record).countsTowardAttemptLimit)
		return slices.ContainsFunc(c.policies, func(p *policy) bool { return abortCount >= p.MaxAttempts })
	case "resolved":
		return slices.ContainsFunc(c.histories[originalID], func(e *entry) bool { return e.Kind == recordResolution && e.ClaimID == o.ClaimID })
	case "superseded":
		history := c.histories[originalID]
		return o.Claim.Attempt > 1 && len(history) > 0 && findNewestClaim(history).ClaimID != o.ClaimID
	case "rules_inactive":
		// No decision of a version with holds may have been observed before the request.
		for _, decision := range c.decisions {
			if decision.RulesVersion >= 3 && c.observationTimes[decision.index] < o.Start {
				return false
			}
		}
		return originalID != o.ClaimID || o.Claim.Attempt > 1
	case "unknown_predecessor":
		return o.PredecessorID != "" && c.getAdmissionTime(o.PredecessorID) > o.Start
	case "unknown_original":
		return originalID != o.ClaimID && c.getAdmissionTime(originalID) > o.Start
	}
	return false
}

// getAdmissionTime returns the time from which the client knew that claimID was admitted.
func (c *checker) getAdmissionTime(claimID string) time.Duration {
	admissionTime := never
	for _, sent := range c.contentsByID[claimID] {
		admissionTime = min(admissionTime, sent.admissionTime)
		if sent.decision != nil {
			admissionTime = min(admissionTime, c.observationTimes[sent.decision.index])
		}
	}
	return admissionTime
}

// checkOrder checks that no attempt is decided after one that was first submitted later. An attempt
// precedes another once its admission is confirmed, or all its submissions have been answered. It also follows the predecessor that it names.
func (c *checker) checkOrder() {
	for originalID, history := range c.histories {
		var latestStart time.Duration
		previousID := originalID
		for position, e := range history {
			c.assertTrue(promiseOrdered, e.Sequence == position+1 && (e.ClaimID == previousID || position > 0 && e.Attempt <= 1),
				"%s attempt %d has sequence %d at position %d, after %s", e.ClaimID, e.Attempt, e.Sequence, position+1, previousID)
			if e.Kind != recordFinalization {
				previousID = e.ClaimID
			}
			if sent := c.contents[e.ClaimDigest]; sent != nil && e.Kind == recordDecision {
				c.assertTrue(promiseOrdered, latestStart <= min(sent.admissionTime, sent.lastEnd),
					"%s attempt %d is decided after an attempt that was submitted later", e.ClaimID, e.Attempt)
				latestStart = max(latestStart, sent.firstStart)
				if sent.predecessorID != "" {
					c.assertTrue(promiseOrdered, slices.ContainsFunc(history[:position], func(earlier *entry) bool { return earlier.ClaimID == sent.predecessorID }),
						"%s is decided before its named predecessor %s", e.ClaimID, sent.predecessorID)
				}
			}
		}
	}
}

// maxArrivalDelay is the time that a written request may take to reach its gateway.
const maxArrivalDelay = 400 * time.Millisecond

// checkGatewayOrder checks that the attempts which only one gateway has received are decided in the order of
// their arrival, also if their submissions overlap in time. A named predecessor replaces that order.
func (c *checker) checkGatewayOrder() {
	for _, history := range c.histories {
		latestStarts := map[int]time.Duration{}
		for _, e := range history {
			if sent := c.contents[e.ClaimDigest]; sent != nil && e.Kind == recordDecision && !sent.hasSeveralGateways && sent.predecessorID == "" {
				c.assertTrue(promiseOrdered, latestStarts[sent.gateway]-maxArrivalDelay <= sent.lastUploadEnd,
					"%s attempt %d is decided after an attempt that reached gateway %d later", e.ClaimID, e.Attempt, sent.gateway)
				latestStarts[sent.gateway] = max(latestStarts[sent.gateway], sent.firstStart)
			}
		}
	}
}
