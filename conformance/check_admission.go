package main

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// recoveryTimeout is the time within which capacity and readiness return after a fault has ended.
const recoveryTimeout = 30 * time.Second

// isAffectedBy reports whether o overlaps one of faults, or the recoveryTimeout after it.
func (o *operation) isAffectedBy(faults []interval) bool {
	return slices.ContainsFunc(faults, func(fault interval) bool { return fault.start <= o.End && o.Start <= fault.end+recoveryTimeout })
}

// checkRefusals checks that a refused submission never takes effect, that no admitted claim gets 429,
// and that only a declared fault causes a 429.
func (c *checker) checkRefusals() {
	for _, sent := range c.contents {
		if !sent.mayTakeEffect {
			c.assertTrue(promiseRefused, sent.decision == nil, "%s attempt %d was decided although each of its submissions was refused", sent.claim.ID, sent.claim.Attempt)
		}
		if sent.firstStart == sent.acceptedStart {
			continue
		}
		c.counts["attempt refused with 429"]++
		if sent.acceptedStart == never {
			c.counts["attempt refused with 429 and not repeated"]++
		}
		c.assertTrue(promiseRefused, sent.decision == nil || sent.acceptedStart < c.observationTimes[sent.decision.index],
			"%s attempt %d was decided although each of its submissions had got 429", sent.claim.ID, sent.claim.Attempt)
	}
	for _, o := range c.operations {
		if o.Kind == kindSubmit && o.Status == http.StatusTooManyRequests {
			c.assertTrue(promiseRefused, c.contents[o.Claim.computeDigest()].admissionTime > o.Start, "%v refused a claim that was already admitted", o)
		}
	}
	faults := slices.Concat(c.outages, c.overloads)
	for _, o := range c.submissions {
		if !o.isAffectedBy(faults) {
			c.assertTrue(promiseCapacity, o.Status != http.StatusTooManyRequests, "%v follows no outage or overload within %v", o, recoveryTimeout)
		}
	}
}

// lacksBallots reports whether r needs a person, and the ballots that were missing or abstained for
// a cause other than the policy could have made it a semantic commit.
func (r *record) lacksBallots() bool {
	tally := r.Explanation
	if tally == nil || !r.needsPerson() || tally.Obstacle != "below_threshold" {
		return false
	}
	possibleCount := tally.LargestAgreement + tally.Missing
	for _, reason := range tally.AbstentionReasons {
		if reason.Name != "failed_check" {
			possibleCount += reason.Count
		}
	}
	return possibleCount >= tally.Threshold
}

// countAdjusterWork counts the first attempts of original claims that need a person. Those that lack
// ballots are an upper bound on the work that the infrastructure has caused.
func (c *checker) countAdjusterWork() {
	for _, history := range c.histories {
		c.counts["original"]++
		if history[0].needsPerson() {
			c.counts["original that needs a person"]++
		}
		if first := history[0]; first.lacksBallots() {
			c.counts[strings.TrimSpace("original that needs a person and lacks ballots: "+first.Outcome+" "+first.AbortReason)]++
		}
	}
}
