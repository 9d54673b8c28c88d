package main

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// buildLog merges the entries of all responses, and checks that they belong to one Merkle log.
func (c *checker) buildLog() {
	entriesByIndex := map[int]*entry{}
	roots := map[int]digest{}
	for _, o := range c.operations {
		if o.verificationErr != nil {
			c.assertTrue(promiseCertified, false, "%v: %v", o, o.verificationErr)
		}
		for _, e := range o.entries {
			c.assertTrue(promiseCertified, (e.ClaimID == "" || e.Simulated == c.cluster.Simulated) &&
				(!e.checkpoint.hasGeneration || c.acceptedLoss != interval{}),
				"%v: simulated is %t, or the checkpoint names a generation", o, e.Simulated)
			if entriesByIndex[e.index] == nil {
				entriesByIndex[e.index], c.observationTimes[e.index] = e, o.End
			}
			if _, isKnown := roots[e.checkpoint.treeSize]; !isKnown {
				roots[e.checkpoint.treeSize] = e.checkpoint.root
			}
			c.assertTrue(promiseUnique, bytes.Equal(entriesByIndex[e.index].leaf, e.leaf) && roots[e.checkpoint.treeSize] == e.checkpoint.root,
				"%v: second record at index %d, or second root at size %d", o, e.index, e.checkpoint.treeSize)
		}
	}
	var leaves [][]byte
	for _, index := range slices.Sorted(maps.Keys(entriesByIndex)) {
		c.log = append(c.log, entriesByIndex[index])
		if index == len(leaves) {
			leaves = append(leaves, entriesByIndex[index].leaf)
		}
	}
	for treeSize, expectedRoot := range computePrefixRoots(leaves) {
		if root, isKnown := roots[treeSize]; isKnown {
			c.assertTrue(promiseUnique, root == expectedRoot, "checkpoint of size %d is not a prefix of the log", treeSize)
		}
	}
	rulesVersion := 0
	for _, e := range c.log {
		rulesVersion = max(rulesVersion, e.RulesVersion)
		c.counts[strings.TrimSpace(fmt.Sprintf("record %s %s%s %s", e.Kind, e.Outcome, e.Standing, e.AbortReason))]++
		if e.Standing == "abstaining" && !slices.Contains(c.byzantineReplicas, e.Replica) {
			c.counts[fmt.Sprintf("honest replica %d abstaining at Unix time %d, after a decision of rules version %d", e.Replica, e.Time.Unix(), rulesVersion)]++
		}
	}
}

// checkFeeds checks that each follower received its records once and in order, and that the feed
// that was read after all faults still holds every record.
func (c *checker) checkFeeds() {
	delivered := map[string][]int{}
	lastStarts := map[string]int64{}
	for _, o := range c.operations {
		if o.Kind == kindFeed || o.Kind == kindFilteredFeed || o.Kind == kindFinalFeed {
			lastStarts[o.Kind] = int64(o.Start)
			if o.code == codeInvalidCursor {
				delivered[o.Kind] = nil
			}
			for _, e := range o.entries {
				delivered[o.Kind] = append(delivered[o.Kind], e.index)
			}
		}
	}
	for kind, promise := range map[string]string{kindFeed: promiseFeed, kindFilteredFeed: promiseFeed, kindFinalFeed: promiseDurable} {
		remaining := delivered[kind]
		for position, e := range c.log {
			if kind == kindFilteredFeed && e.Outcome != semanticCommit {
				continue
			}
			if lastStart := lastStarts[kind]; len(remaining) == 0 && lastStart > 0 && int64(c.observationTimes[e.index]) > lastStart {
				break
			}
			isDelivered := position == e.index && len(remaining) > 0 && remaining[0] == e.index
			c.assertTrue(promise, isDelivered, "%s: expected index %d, received %v", kind, position, remaining[:min(1, len(remaining))])
			if !isDelivered {
				remaining = nil
				break
			}
			remaining = remaining[1:]
		}
		if len(remaining) > 0 {
			c.assertTrue(promise, false, "%s: index %d is repeated or does not match the filter", kind, remaining[0])
		}
	}
}

// checkDecisions checks each decision against its history, its claim and its policy.
func (c *checker) checkDecisions() {
	committedIDs := map[string]bool{}
	var policyChanges []*entry
	for _, e := range c.log {
		if e.Kind == "admin" && e.Applied && bytes.Contains(e.Command, []byte("set_policy")) {
			policyChanges = append(policyChanges, e)
		}
		key, originalID := attemptKey{e.ClaimID, e.Attempt}, getOriginalID(e.ClaimID)
		if e.Kind == recordResolution || e.Kind == recordLateDissent || e.Kind == recordFinalization {
			c.histories[originalID] = append(c.histories[originalID], e)
			committedIDs[e.ClaimID] = committedIDs[e.ClaimID] || e.Kind == recordResolution
		}
		if e.Kind != recordDecision {
			continue
		}
		c.assertTrue(promiseUnique, !committedIDs[e.ClaimID] && c.decisions[key] == nil, "index %d decides %v again", e.index, key)
		committedIDs[e.ClaimID] = committedIDs[e.ClaimID] || e.Outcome != abort
		c.decisions[key] = e
		c.histories[originalID] = append(c.histories[originalID], e)

		sent := c.contents[e.ClaimDigest]
		isSubmitted := sent != nil && key == attemptKey{sent.claim.ID, sent.claim.Attempt}
		c.assertTrue(promiseIdempotent, isSubmitted, "index %d decides content of %v that was not submitted", e.index, key)
		if !isSubmitted {
			continue
		}
		sent.decision = e
		policyIndex := slices.IndexFunc(c.policies, func(p *policy) bool { return p.digest == e.PolicyDigest })
		isCurrent := policyIndex >= 0 && policyIndex <= len(policyChanges) &&
			(policyIndex == len(policyChanges) || sent.firstStart < c.observationTimes[policyChanges[policyIndex].index])
		c.assertTrue(promisePolicy, isCurrent, "%v names policy %d (%s) after %d changes", key, policyIndex, e.PolicyDigest, len(policyChanges))
		if policyIndex < 0 {
			continue
		}
		c.counts[fmt.Sprintf("decision under policy %d", policyIndex)]++
		err := c.policies[policyIndex].checkDecision(c.attachHistory(sent.claim), &e.record, c.computeThreshold(e))
		c.assertTrue(promiseChecked, err == nil, "%v: %v", key, err)
		if e.RulesVersion > 1 {
			isExplained := e.Explanation != nil && e.Explanation.Disagreement == e.isDisagreement()
			c.assertTrue(promiseChecked, e.Terms == sent.claim.getTerms() && isExplained == (e.Outcome != semanticCommit),
				"%v has wrong terms or a wrong explanation", key)
		}
		previous := c.decisions[attemptKey{e.ClaimID, e.Attempt - 1}]
		c.assertTrue(promiseIdempotent, c.countEarlierAborts(key, (*record).isDisagreement) < c.policies[policyIndex].MaxAttempts && (e.Attempt == 1 || previous != nil),
			"%v exceeds max_attempts or has no previous attempt", key)
	}
	c.assertTrue(promisePolicy, len(policyChanges) == len(c.laterPolicies), "log has %d policy changes, expected %d",
		len(policyChanges), len(c.laterPolicies))
}

// countEarlierAborts counts the attempts before key whose record satisfies isCounted.
func (c *checker) countEarlierAborts(key attemptKey, isCounted func(*record) bool) int {
	abortCount := 0
	for attempt := range key.attempt {
		if e := c.decisions[attemptKey{key.claimID, attempt}]; e != nil && isCounted(&e.record) {
			abortCount++
		}
	}
	return abortCount
}

func (c *checker) checkExclusions() {
	var exclusions []*entry
	for _, e := range c.log {
		if e.Kind == "exclusion" {
			exclusions = append(exclusions, e)
			err := c.verifyEvidence(e.Evidence, e.Replica, e.keysByEpoch)
			c.assertTrue(promiseEvidence, err == nil, "exclusion at index %d: %v", e.index, err)
			c.assertTrue(promiseEvidence, slices.Contains(c.byzantineReplicas, e.Replica), "honest replica %d is excluded", e.Replica)
			if err == nil {
				c.counts[fmt.Sprintf("exclusion of replica %d for %s", e.Replica, e.Evidence.Kind)]++
			}
		}
	}
	for _, o := range c.operations {
		for _, replica := range o.status.Replicas {
			if replica.Standing != "excluded" {
				continue
			}
			c.assertTrue(promiseEvidence, slices.ContainsFunc(exclusions, func(e *entry) bool { return e.Replica == replica.Index }),
				"%v reports replica %d as excluded, and the log has no evidence", o, replica.Index)
		}
	}
}

// checkTimes checks that the record times never decrease, and that only records of format 1 lack one.
// It also measures how far a decision's time precedes the first submission of its claim.
func (c *checker) checkTimes() {
	var previous time.Time
	var maxLag time.Duration
	for _, e := range c.log {
		c.assertTrue(promiseTime, !e.Time.Before(previous) && (!e.Time.IsZero() || c.upgradeTime > 0 && e.RulesVersion == 0),
			"index %d has time %v after %v", e.index, e.Time, previous)
		previous = e.Time
		if sent := c.contents[e.ClaimDigest]; sent != nil && !e.Time.IsZero() {
			maxLag = max(maxLag, sent.firstStart-time.Duration(e.Time.UnixNano()))
		}
	}
	c.measurements = append(c.measurements, fmt.Sprintf("a record's time precedes its submission by at most %.1f s", maxLag.Seconds()))
}
