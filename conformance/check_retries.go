package main

import (
	"cmp"
	"reflect"
	"slices"
)

// listRepeatedAborts returns the directly preceding attempts that have the claim and the policy of retry.
func (c *checker) listRepeatedAborts(retry *entry) (aborts []*entry) {
	for _, e := range slices.Backward(c.getPrefix(retry.ClaimID, retry.Sequence-1)) {
		if e.Kind == recordFinalization {
			continue
		}
		if e.Outcome != abort || e.ClaimID != retry.ClaimID || e.PolicyDigest != retry.PolicyDigest || !c.haveSameClaim(e, retry) {
			break
		}
		aborts = append(aborts, e)
	}
	return aborts
}

func (c *checker) isRetryOrItsFinalization(e *entry) bool {
	prefix := c.getPrefix(e.ClaimID, cmp.Or(e.DecisionSequence, e.Sequence))
	return len(prefix) > 0 && len(c.listRepeatedAborts(prefix[len(prefix)-1])) > 0
}

// haveSameClaim ignores the attempt number. checkDecisions reports a decision whose content is unknown.
func (c *checker) haveSameClaim(first, second *entry) bool {
	firstSent, secondSent := c.contents[first.ClaimDigest], c.contents[second.ClaimDigest]
	if firstSent == nil || secondSent == nil {
		return true
	}
	renumbered := *firstSent.claim
	renumbered.Attempt = secondSent.claim.Attempt
	return reflect.DeepEqual(&renumbered, secondSent.claim)
}

// listEarlierBallots returns the ballots that the log has so far for the attempts that retry repeats.
func (c *checker) listEarlierBallots(retry *entry) (ballots []ballot) {
	for _, aborted := range c.listRepeatedAborts(retry) {
		if open := c.openCommits[aborted.index]; open != nil {
			ballots = append(ballots, c.listBallots(aborted, open.tally)...)
			continue
		}
		// An abort before version 6 takes no late ballots. What its record omits counts as an abstention, unless it follows the expiry.
		recorded, _ := parseTally(aborted)
		ballots = append(ballots, slices.DeleteFunc(c.listBallots(aborted, recorded), func(b ballot) bool {
			return b.Verdict == "" && (aborted.RulesVersion < 5 || aborted.Timing.Trigger == "expiry")
		})...)
	}
	return ballots
}

// findRetryHold returns the hold that e, a commit or a finalization, gets from ballots, which are those of all its attempts.
func (c *checker) findRetryHold(e *entry, ballots []ballot, p *policy) string {
	supporters := map[int]bool{}
	for _, b := range ballots {
		if p.isSupporter(b.answer, e) || b.isMissing && !e.hasLastingWaiver(b.replica) {
			supporters[b.replica] = true
		}
	}
	// lacksSupport removes the authors of the matching ballots from supporters.
	lacksSupport := func(isMatch func(ballot) bool) bool {
		for _, b := range ballots {
			if isMatch(b) {
				delete(supporters, b.replica)
			}
		}
		cents, _ := e.getProposedCents()
		return len(supporters) < p.getThreshold(cents, c.computeThreshold(e))
	}
	counted := removeWaivedBallots(ballots, e)
	switch {
	case lacksSupport(func(b ballot) bool { return p.isRival(b, e) }) || p.canBeContested(e, selectBallots(counted, ballot.isAnswer)):
		return earlierDissent
	case lacksSupport(func(b ballot) bool { return b.isAbstention() && !e.hasLastingWaiver(b.replica) }) ||
		p.canBeContested(e, selectBallots(counted, ballot.isCast)):
		return heldByAbstentions
	case lacksSupport(func(b ballot) bool { return b.isMissing && !e.hasLastingWaiver(b.replica) }) || !p.isConclusive(e, counted):
		return awaitingBallots
	}
	return ""
}

// checkRetry checks e, which is commit or its finalization, against its own ballots and those of the attempts that it repeats.
func (c *checker) checkRetry(e, commit *entry, own, earlier []ballot, p *policy) {
	if _, isSet := e.getProposedCents(); !isSet || e.RulesVersion < 6 || len(earlier) == 0 {
		return
	}
	ballots := selectBallots(slices.Concat(own, earlier), func(b ballot) bool { return !slices.Contains(commit.Waived, waiver{b.replica, waivedByExclusion}) })
	expected := c.findRetryHold(e, ballots, p)
	c.counts["retry whose ballots give the hold "+expected]++
	switch e.Hold {
	case "":
		c.assertTrue(promiseFirstAnswers, expected == "", "index %d takes effect, but the ballots %v of its attempts give the hold %q", e.index, ballots, expected)
	case earlierDissent:
		c.assertTrue(promiseHolds, expected == earlierDissent || c.followsLastingDissent(commit, e.Sequence),
			"index %d is held for earlier dissent, but the ballots %v of its attempts give the hold %q", e.index, ballots, expected)
	}
}

// inferOwnBallots returns the most favorable ballots for a commit that embeds none. Only its audit shows the real ones.
func (c *checker) inferOwnBallots(commit *entry) []ballot {
	inferred, form := tally{answers: map[int]answer{}}, answer{Verdict: commit.Verdict, ReasonCodes: commit.ReasonCodes}
	form.PayoutCents, _ = commit.getProposedCents()
	for replica := range c.getMembers(commit) {
		inferred.answers[replica] = form
	}
	return c.listBallots(commit, inferred)
}

// followsLastingDissent reports whether, after sequence, the decisions before commit have dissent that commit cannot close.
func (c *checker) followsLastingDissent(commit *entry, sequence int) bool {
	effective := slices.DeleteFunc(applyFinalizations(c.getPrefix(commit.ClaimID, sequence)), func(e *entry) bool { return e.Sequence >= commit.Sequence })
	dissent, hasOldDissent := findOpenDissent(effective)
	repeated := c.listRepeatedAborts(commit)
	return hasOldDissent || slices.ContainsFunc(dissent, func(e *entry) bool { return !slices.Contains(repeated, e) })
}

// checkAbortedAnswers checks that e, which is commit or its finalization, takes no effect against a contest in an earlier attempt.
func (c *checker) checkAbortedAnswers(e, commit *entry, p *policy) {
	if _, isSet := e.getProposedCents(); !isSet || e.Hold != "" {
		return
	}
	if e.RulesVersion >= 6 {
		c.assertTrue(promiseFirstAnswers, !c.followsLastingDissent(commit, e.Sequence), "index %d takes effect after dissent that it does not repeat", e.index)
		return
	}
	for attempt := range commit.Attempt {
		if aborted := c.decisions[attemptKey{commit.ClaimID, attempt}]; aborted != nil && aborted.Ballots != nil {
			parsed, err := parseTally(aborted)
			// A retry is judged by the voters of its own decision.
			ballots := selectBallots(c.listBallots(commit, tally{answers: parsed.answers}), ballot.isAnswer)
			c.assertTrue(promiseConclusive, err == nil && !p.canBeContested(e, removeWaivedBallots(ballots, e)),
				"index %d takes effect, but the answers of attempt %d contest it", e.index, attempt)
		}
	}
}
