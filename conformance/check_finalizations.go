package main

import (
	"encoding/json"
	"reflect"
	"slices"
)

// openCommit is a commit that embeds its ballots, or an abort from version 6, with the late ballots so far.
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
			for _, earlier := range c.getPrefix(e.ClaimID, e.Sequence) {
				if open := c.openCommits[earlier.index]; open != nil {
					open.isClosed = true
				}
			}
			delete(commitsByHistory, originalID)
		case e.Kind == recordDecision && e.RulesVersion >= 5 && p != nil:
			c.checkWaivers(e, func(w waiver) bool { return waivers[w] })
			if e.Ballots != nil && (e.isCommit() || e.RulesVersion >= 6) {
				parsed, err := parseTally(e)
				c.assertTrue(promiseFinalized, err == nil, "index %d: %v", e.index, err)
				c.openCommits[e.index] = &openCommit{entry: e, tally: parsed, policy: p, isWaiting: e.Hold == awaitingBallots}
			}
			if !e.isCommit() {
				c.assertTrue(promiseFinalized, e.Ballots != nil || e.RulesVersion < 6, "the abort at index %d embeds no ballots", e.index)
				continue
			}
			c.checkAbortedAnswers(e, e, p)
			c.earlierBallots[e.index] = c.listEarlierBallots(e)
			isWaiting := e.Hold == awaitingBallots
			c.assertTrue(promiseFinalized, isWaiting && e.Ballots != nil || !isWaiting && !slices.ContainsFunc(commits, isWaitingCommit),
				"index %d waits without ballots, or overtakes a waiting commit", e.index)
			if open := c.openCommits[e.index]; open != nil {
				commitsByHistory[originalID] = append(commits, open)
				c.checkBallots(e, open, parseAbstainers(e))
			} else if e.Hold == "" {
				c.checkRetry(e, e, c.inferOwnBallots(e), c.earlierBallots[e.index], p)
			}
		}
	}
	for _, commits := range commitsByHistory {
		if index := slices.IndexFunc(commits, isWaitingCommit); index >= 0 {
			c.checkRemainingWait(commits[index])
		}
	}
}

// checkBallots checks e, which is commit or its finalization and names abstainers, against the ballots that the log has so far.
func (c *checker) checkBallots(e *entry, commit *openCommit, abstainers []int) {
	own, earlier := c.listBallots(commit.entry, commit.tally), c.listEarlierBallots(commit.entry)
	c.checkEffect(e, own, commit.policy)
	c.checkRetry(e, commit.entry, own, earlier, commit.policy)
	c.checkAbstainers(e, abstainers, own, earlier)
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
		if isAwaited {
			c.counts["late ballot after a "+commit.Outcome]++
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
	c.checkBallots(e, commit, e.Abstainers)
	c.checkAbortedAnswers(e, commit.entry, commit.policy)
	if e.Hold == recordLateDissent || e.Hold == discountedDissent {
		answers := selectBallots(c.listBallots(commit.entry, commit.tally), ballot.isAnswer)
		c.assertTrue(promiseFinalized, commit.policy.canBeContested(e, removeWaivedBallots(answers, e)),
			"index %d is held for %s without a contest", e.index, e.Hold)
	}
	if sent := c.contents[commit.ClaimDigest]; sent != nil && e.PayoutCents != nil {
		err := commit.policy.checkAnswer(c.attachHistory(sent.claim), answer{e.Verdict, *e.PayoutCents, e.ReasonCodes}, false)
		c.assertTrue(promiseChecked, err == nil, "finalization at index %d: %v", e.index, err)
	}
}

// checkRemainingWait checks that the first commit of a history still waits at the end only if it is recent, or if it lacks
// the ballot of a replica that is Byzantine or has recently been unable to vote.
func (c *checker) checkRemainingWait(commit *openCommit) {
	c.counts["history that waits at the end"]++
	endTime := c.observationTimes[c.log[len(c.log)-1].index]
	end := &operation{Start: endTime, End: endTime}
	missing := selectBallots(slices.Concat(c.listBallots(commit.entry, commit.tally), c.listEarlierBallots(commit.entry)), func(b ballot) bool { return b.isMissing })
	c.assertTrue(promiseFinalized, endTime-c.observationTimes[commit.index] < decisionTimeout || end.isAffectedBy(slices.Concat(c.outages, c.overloads)) ||
		slices.ContainsFunc(missing, func(b ballot) bool {
			return slices.Contains(c.byzantineReplicas, b.replica) || end.isAffectedBy(c.replicaOutages[b.replica])
		}), "index %d still waits for the working replicas of %v", commit.index, missing)
}

// checkAuditedBallots checks a decision from rules version 5 against the signed votes of its verified bundle.
func (c *checker) checkAuditedBallots(commit *entry, bundle *auditBundle) {
	p := c.findPolicy(commit.PolicyDigest)
	if !commit.isCommit() && commit.RulesVersion < 6 || commit.RulesVersion < 5 || p == nil {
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
	c.checkEffect(commit, c.listBallots(commit, signed), p)
	c.checkRetry(commit, commit, c.listBallots(commit, signed), c.earlierBallots[commit.index], p)
	if open := c.openCommits[commit.index]; open != nil {
		embedded, _ := parseTally(commit) // checkFinalizations has reported any error.
		c.assertTrue(promiseAudit, reflect.DeepEqual(embedded, signed) && !slices.ContainsFunc(bundle.Votes, func(listed auditVote) bool {
			return slices.Contains(open.lateVoters, listed.Replica) && !reflect.DeepEqual(listed.Answer, open.answers[listed.Replica])
		}), "the ballots that the log has for index %d differ from the signed votes", commit.index)
	}
}
