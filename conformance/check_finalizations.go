package main

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

// openCommit is a commit that embeds its ballots, with the late ones so far.
type openCommit struct {
	*entry
	tally
	policy     *policy
	lateVoters []int
	// isWaiting lasts until the first finalization, and isClosed follows the last one or a resolution.
	isWaiting, isClosed bool
}

// waiverState holds the causes for which each replica is waived at a position of the log.
type waiverState map[waiver]bool

func (s waiverState) applyRecord(e *entry) {
	if e.Kind == "exclusion" {
		s[waiver{e.Replica, waivedByExclusion}] = true
	}
	switch command := e.getAppliedCommand(); command.Action {
	case "add_waiver", "add_dissent_waiver", "remove_waiver":
		s[waiver{command.Replica, waivedByAdmin}] = command.Action == "add_waiver"
		s[waiver{command.Replica, waivedWithDissent}] = command.Action == "add_dissent_waiver"
	case "change_membership":
		for _, change := range command.Changes {
			s[waiver{change.Replica, waivedByRemoval}] = change.Action == "remove"
		}
	case "reinstate_replica", "replace_replica":
		s[waiver{command.Replica, waivedByExclusion}] = false
	}
}

// checkFinalizations follows each open commit through the log, and checks every waiver that a record names.
func (c *checker) checkFinalizations() {
	waivers, commitsByHistory := waiverState{}, map[string][]*openCommit{}
	for _, e := range c.log {
		waivers.applyRecord(e)
		originalID := getOriginalID(e.ClaimID)
		switch commits, p := commitsByHistory[originalID], c.findPolicy(e.PolicyDigest); {
		case e.Kind == recordLateBallots:
			c.addLateBallots(e)
		case e.Kind == recordFinalization:
			c.checkFinalization(e, commits, waivers)
		case e.Kind == recordResolution:
			for _, commit := range commits {
				commit.isWaiting, commit.isClosed = false, true
			}
			delete(commitsByHistory, originalID)
		case e.Kind == recordDecision && e.RulesVersion >= 5 && p != nil:
			c.checkWaivers(e, func(w waiver) bool { return waivers[w] })
			if !e.isCommit() {
				continue
			}
			c.checkAbortedAnswers(e, e, p)
			isWaiting := e.Hold == awaitingBallots
			c.assertTrue(promiseFinalized, isWaiting && e.Ballots != nil || !isWaiting && !slices.ContainsFunc(commits, isWaitingCommit),
				"index %d waits without ballots, or overtakes a waiting commit", e.index)
			if e.Ballots != nil {
				parsed, err := parseTally(e)
				c.assertTrue(promiseFinalized, err == nil, "index %d: %v", e.index, err)
				c.openCommits[e.index] = &openCommit{entry: e, tally: parsed, policy: p, isWaiting: isWaiting}
				commitsByHistory[originalID] = append(commits, c.openCommits[e.index])
				c.checkEffect(e, parsed, p)
			}
		}
	}
	for _, commits := range commitsByHistory {
		if index := slices.IndexFunc(commits, isWaitingCommit); index >= 0 {
			c.checkRemainingWait(commits[index])
		}
	}
}

func isWaitingCommit(commit *openCommit) bool { return commit.isWaiting }

// findPolicy returns nil if no policy of the run has policyDigest.
func (c *checker) findPolicy(policyDigest string) *policy {
	if index := slices.IndexFunc(c.policies, func(p *policy) bool { return p.digest == policyDigest }); index >= 0 {
		return c.policies[index]
	}
	return nil
}

func (c *checker) checkWaivers(e *entry, isInForce func(waiver) bool) {
	adminCount := 0
	for _, w := range e.Waived {
		if w.Cause == waivedByAdmin || w.Cause == waivedWithDissent {
			adminCount++
		}
		c.counts["ballot of a "+e.Kind+" waived by "+w.Cause]++
		c.assertTrue(promiseWaivers, isInForce(w) && adminCount <= computeFaultLimit(listVoterKeys(c.getMembers(e))),
			"index %d names the waiver %+v, which is not in force or exceeds the fault limit", e.index, w)
	}
}

func (c *checker) addLateBallots(e *entry) {
	var ballots []struct {
		DecisionIndex int `json:"decision_index"`
		Replica       int
		Answer        answer
	}
	c.assertTrue(promiseFinalized, json.Unmarshal(e.Ballots, &ballots) == nil, "index %d has malformed ballots", e.index)
	for _, late := range ballots {
		commit := c.openCommits[late.DecisionIndex]
		isAwaited := commit != nil && !commit.isClosed && slices.Contains(commit.missing, late.Replica)
		c.assertTrue(promiseFinalized, isAwaited, "index %d has a ballot of replica %d, which index %d does not lack", e.index, late.Replica, late.DecisionIndex)
		if c.counts["late ballot"]++; isAwaited {
			commit.addBallot(late.Replica, late.Answer)
			commit.lateVoters = append(commit.lateVoters, late.Replica)
		}
	}
}

// checkFinalization takes the open commits of the history of e since its last resolution.
func (c *checker) checkFinalization(e *entry, commits []*openCommit, waivers waiverState) {
	index := slices.IndexFunc(commits, func(commit *openCommit) bool {
		return commit.Sequence == e.DecisionSequence && commit.ClaimID == e.ClaimID
	})
	c.assertTrue(promiseFinalized, index >= 0 && !commits[index].isClosed && !slices.ContainsFunc(commits[:index], isWaitingCommit),
		"index %d finalizes no open commit, or one behind a waiting commit", e.index)
	if index < 0 {
		return
	}
	commit := commits[index]
	commit.isWaiting, commit.isClosed, e.members = false, !e.Open, commit.members
	c.assertTrue(promiseFinalized, e.Hold != awaitingBallots && e.Verdict == commit.Verdict && slices.Equal(e.LateVoters, slices.Sorted(slices.Values(commit.lateVoters))) &&
		(commit.PayoutCents == nil || reflect.DeepEqual(e.PayoutCents, commit.PayoutCents) && slices.Equal(e.ReasonCodes, commit.ReasonCodes)),
		"index %d still waits, changes the answer of index %d, or does not count exactly the late ballots of %v", e.index, commit.index, commit.lateVoters)
	c.checkWaivers(e, func(w waiver) bool {
		return waivers[w] || w.Cause == waivedByExclusion && slices.Contains(commit.Waived, w) ||
			w.Cause == waivedByTimeout && e.Time.Sub(commit.Time) >= commit.policy.getReleaseTimeout()
	})
	c.checkEffect(e, commit.tally, commit.policy)
	c.checkAbortedAnswers(e, commit.entry, commit.policy)
	if e.Hold == recordLateDissent || e.Hold == discountedDissent {
		c.assertTrue(promiseFinalized, c.canBeContested(e, tally{answers: commit.applyWaivers(e.Waived).answers}, commit.policy),
			"index %d is held for %s without a contest", e.index, e.Hold)
	}
	if sent := c.contents[commit.ClaimDigest]; sent != nil && e.PayoutCents != nil {
		err := commit.policy.checkAnswer(c.attachHistory(sent.claim), answer{e.Verdict, *e.PayoutCents, e.ReasonCodes}, false)
		c.assertTrue(promiseChecked, err == nil, "finalization at index %d: %v", e.index, err)
	}
}

// checkAbortedAnswers checks that e, which is commit or its finalization, takes no effect against a contest in an earlier attempt.
func (c *checker) checkAbortedAnswers(e, commit *entry, p *policy) {
	if _, isSet := e.getProposedCents(); !isSet || e.Hold != "" {
		return
	}
	for attempt := range commit.Attempt {
		if aborted := c.decisions[attemptKey{commit.ClaimID, attempt}]; aborted != nil && aborted.Ballots != nil {
			parsed, err := parseTally(aborted)
			for _, w := range commit.Waived {
				if w.Cause == waivedByExclusion {
					delete(parsed.answers, w.Replica)
				}
			}
			// A retry is judged by the voters of its own decision.
			maps.DeleteFunc(parsed.answers, func(replica int, _ answer) bool { return c.getMembers(commit)[replica].Role != "" })
			c.assertTrue(promiseConclusive, err == nil && !c.canBeContested(e, parsed.applyWaivers(e.Waived), p),
				"index %d takes effect, but the answers of attempt %d contest it", e.index, attempt)
		}
	}
}

// checkRemainingWait checks that the first commit of a history still waits at the end only if it is recent, or if it lacks
// the ballot of a replica that is Byzantine or has recently been unable to vote.
func (c *checker) checkRemainingWait(commit *openCommit) {
	c.counts["history that waits at the end"]++
	endTime := c.observationTimes[c.log[len(c.log)-1].index]
	end := &operation{Start: endTime, End: endTime}
	c.assertTrue(promiseFinalized, endTime-c.observationTimes[commit.index] < decisionTimeout || end.isAffectedBy(slices.Concat(c.outages, c.overloads)) ||
		slices.ContainsFunc(commit.missing, func(replica int) bool {
			return slices.Contains(c.byzantineReplicas, replica) || end.isAffectedBy(c.replicaOutages[replica])
		}), "index %d still waits for the working replicas %v", commit.index, commit.missing)
}

// checkAuditedBallots checks a commit of rules version 5 against the signed votes of its verified bundle.
func (c *checker) checkAuditedBallots(commit *entry, bundle *auditBundle) {
	p := c.findPolicy(commit.PolicyDigest)
	if !commit.isCommit() || commit.RulesVersion < 5 || p == nil {
		return
	}
	signed := tally{answers: map[int]answer{}}
	for replica, replicaStatus := range bundle.Inputs.Standings {
		switch {
		case replicaStatus == "non_voting":
			c.assertTrue(promiseAudit, c.getMembers(commit)[replica].Role != "", "index %d takes voter %d for non_voting", commit.index, replica)
		case replicaStatus == "excluded":
			c.assertTrue(promiseWaivers, slices.Contains(commit.Waived, waiver{replica, waivedByExclusion}), "index %d omits the exclusion of replica %d", commit.index, replica)
		case len(bundle.listCountedVotes(replica)) == 0:
			signed.missing = append(signed.missing, replica)
		default:
			signed.addBallot(replica, bundle.getLastAnswer(replica))
		}
	}
	c.checkEffect(commit, signed, p)
	if open := c.openCommits[commit.index]; open != nil {
		embedded, _ := parseTally(commit) // checkFinalizations has reported any error.
		c.assertTrue(promiseAudit, reflect.DeepEqual(embedded, signed) && !slices.ContainsFunc(bundle.Votes, func(listed auditVote) bool {
			return slices.Contains(open.lateVoters, listed.Replica) && !reflect.DeepEqual(listed.Answer, open.answers[listed.Replica])
		}), "the ballots that the log has for index %d differ from the signed votes", commit.index)
	}
}
