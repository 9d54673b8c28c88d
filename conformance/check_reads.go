package main

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"sort"
	"time"
)

// lowerBound states that a history had at least length decisions at a time.
type lowerBound struct {
	time   time.Duration
	length int
}

// checkReads checks linearizability. The state of a history is a prefix of its certified sequence
// and only grows, so no search is needed: in order of completion, each read takes the shortest
// prefix that explains it and contains everything observed before the read began.
func (c *checker) checkReads() {
	lowerBounds := map[string][]lowerBound{}
	raiseBound := func(originalID string, bound lowerBound) {
		if bounds := lowerBounds[originalID]; len(bounds) == 0 || bounds[len(bounds)-1].length < bound.length {
			lowerBounds[originalID] = append(bounds, bound)
		}
	}
	pendingTimes := map[string]time.Duration{}
	for _, o := range c.operations {
		for _, e := range o.entries {
			raiseBound(getOriginalID(e.ClaimID), lowerBound{o.End, e.Sequence})
		}
		if e := o.finalization; e != nil {
			raiseBound(getOriginalID(e.ClaimID), lowerBound{o.End, e.Sequence})
		}
		if !slices.Contains([]string{kindGet, kindLatest, kindHistory}, o.Kind) || o.isRetryable() {
			continue
		}
		originalID := getOriginalID(o.ClaimID)
		history, bounds := c.histories[originalID], lowerBounds[originalID]
		minLength := 0
		if boundCount := sort.Search(len(bounds), func(index int) bool { return bounds[index].time >= o.Start }); boundCount > 0 {
			minLength = bounds[boundCount-1].length
		}
		length := minLength
		for length <= len(history) && !isReadExplained(o, history[:length]) {
			length++
		}
		c.assertTrue(promiseFresh, length <= len(history), "%v matches no history prefix of %d or more decisions", o, minLength)
		if length <= len(history) {
			raiseBound(originalID, lowerBound{o.End, length})
		}
		pendingTime, wasPending := pendingTimes[o.ClaimID]
		switch o.Status {
		case http.StatusNotFound:
			c.assertTrue(promiseFresh, c.getAdmissionTime(o.ClaimID) > o.Start && (!wasPending || pendingTime > o.Start),
				"%v does not know an admitted claim", o)
		case http.StatusAccepted:
			c.assertTrue(promiseDecided, slices.ContainsFunc(history, func(e *entry) bool { return e.ClaimID == o.ClaimID }),
				"%v reported a pending claim that has no decision", o)
			if !wasPending {
				pendingTimes[o.ClaimID] = o.End
			}
		}
	}
}

// isReadExplained reports whether the response of o is correct for a history that holds prefix.
func isReadExplained(o *operation, prefix []*entry) bool {
	var expected, newestCommit, newestResolution *entry
	for _, e := range prefix {
		if e.Kind == recordLateDissent || e.Kind == recordFinalization {
			continue
		}
		if e.Kind == recordResolution {
			if o.Kind != kindGet || e.ClaimID == o.ClaimID {
				newestResolution = e
			}
			continue
		}
		if e.Outcome != abort {
			newestCommit = e
		}
		if o.Kind != kindGet || e.ClaimID == o.ClaimID {
			expected = e
		}
	}
	if o.Kind == kindLatest && newestCommit != nil {
		expected = newestCommit
	}
	switch {
	case o.Status != http.StatusOK || expected == nil:
		return o.Status != http.StatusOK && expected == nil
	case o.summary.Sequence != 0 && (o.summary.Sequence != len(prefix) || o.summary.OwedCents != computeOwedCents(prefix)):
		return false
	case o.Kind == kindHistory:
		return haveSameIndexes(o.entries, prefix)
	}
	expectedEntries := []*entry{expected}
	if newestResolution != nil && (o.Kind == kindGet || newestCommit == nil || newestResolution.index > newestCommit.index) {
		expectedEntries = append(expectedEntries, newestResolution)
	}
	contestsExpected := func(e *entry) bool {
		return e.ContestedClaimID == expected.ClaimID && e.ContestedSequence == expected.Sequence
	}
	if !haveSameIndexes(o.entries, expectedEntries) || o.lateDissent == nil && slices.ContainsFunc(prefix, contestsExpected) ||
		o.lateDissent != nil && !contestsExpected(o.lateDissent) {
		return false
	}
	finalizesExpected := func(e *entry) bool { return e.ClaimID == expected.ClaimID && e.DecisionSequence == expected.Sequence }
	if o.finalization != nil && !finalizesExpected(o.finalization) ||
		slices.ContainsFunc(prefix, func(e *entry) bool {
			return finalizesExpected(e) && (o.finalization == nil || o.finalization.index < e.index)
		}) {
		return false
	}
	isSuperseded := false
	// A verdict commit that was without a hold still supersedes if a later finalization gives it an amount and a hold.
	for _, e := range prefix {
		if cmp.Or(e.DecisionSequence, e.Sequence) > expected.Sequence && e.Outcome != abort && e.Hold == "" && e.Kind != recordLateDissent {
			if e.ClaimID == o.entries[0].supersededBy {
				return true
			}
			isSuperseded = isSuperseded || e.ClaimID != expected.ClaimID
		}
	}
	return !isSuperseded && o.entries[0].supersededBy == ""
}

func haveSameIndexes(first, second []*entry) bool {
	return slices.EqualFunc(first, second, func(a, b *entry) bool { return a.index == b.index })
}

// listKeysByEpoch returns the voters' keys in each epoch that a certificate of the log proves.
func (c *checker) listKeysByEpoch() [][]string {
	keysByEpoch := [][]string{listVoterKeys(c.initialMembers)}
	for _, e := range c.log {
		if len(e.keysByEpoch) > len(keysByEpoch) {
			keysByEpoch = e.keysByEpoch
		}
	}
	return keysByEpoch
}

// checkAudits verifies every bundle, which must hold the rationale of every honest vote. After the
// faults have ended, each bundle must also be available.
func (c *checker) checkAudits() {
	keysByEpoch := c.listKeysByEpoch()
	for _, o := range c.operations {
		if o.Kind != kindAudit {
			continue
		}
		if o.Status != http.StatusOK {
			if o.IsFinal {
				c.assertTrue(promiseRationales, c.getAdmissionTime(o.ClaimID) == never || c.isRefusedForErasure(o), "%v returned no bundle", o)
			}
			continue
		}
		var bundle auditBundle
		if err := json.Unmarshal(o.Body, &bundle); err != nil || len(o.entries) != 1 || o.entries[0].ClaimID != o.ClaimID {
			c.assertTrue(promiseAudit, false, "%v has no valid result for the claim: %v", o, err)
			continue
		}
		missingRationales, err := c.verifyAudit(&bundle, o.entries[0], keysByEpoch)
		c.assertTrue(promiseAudit, err == nil, "%v: %v", o, err)
		if err == nil {
			c.checkAuditedBallots(o.entries[0], &bundle)
		}
		c.checkPayoutRange(o, &bundle)
		c.counts["audited second ballot"] += len(bundle.SecondVotes)
		missingRationales = slices.DeleteFunc(missingRationales, func(replica int) bool { return slices.Contains(c.byzantineReplicas, replica) })
		if slices.ContainsFunc(c.archiveOutages, func(outage interval) bool { return outage.start <= o.End && o.Start <= outage.end }) {
			// The bundle must then tell the caller to repeat the audit.
			missingRationales = slices.DeleteFunc(missingRationales, func(replica int) bool {
				return slices.ContainsFunc(bundle.Votes, func(listed auditVote) bool { return listed.Replica == replica && listed.IsUnreachable })
			})
		}
		c.assertTrue(promiseRationales, len(missingRationales) == 0, "%v lacks the rationales of replicas %v", o, missingRationales)
	}
}

// checkPayoutRange checks that the payouts of honest supporters bracket the committed payout.
func (c *checker) checkPayoutRange(o *operation, bundle *auditBundle) {
	decision := o.entries[0]
	if decision.PayoutCents == nil {
		return
	}
	var payouts []int64
	for _, replica := range decision.Supporters {
		if !slices.Contains(c.byzantineReplicas, replica) {
			payouts = append(payouts, bundle.getLastAnswer(replica).PayoutCents)
		}
	}
	c.assertTrue(promiseChecked, len(payouts) > 0 && slices.Min(payouts) <= *decision.PayoutCents && *decision.PayoutCents <= slices.Max(payouts),
		"%v: payout %d is outside the honest supporters' payouts %v", o, *decision.PayoutCents, payouts)
}
