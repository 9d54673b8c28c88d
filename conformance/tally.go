package main

import (
	"encoding/json"
	"maps"
	"slices"
)

// The causes of a waiver.
const (
	waivedByAdmin     = "waiver"
	waivedWithDissent = "dissent_waiver"
	waivedByExclusion = "exclusion"
	waivedByRemoval   = "removal"
	waivedByTimeout   = "timeout"
)

type waiver struct {
	Replica int    `json:"replica"`
	Cause   string `json:"cause"`
}

// tally holds the ballots of one attempt. A replica that is in neither field has abstained.
type tally struct {
	answers map[int]answer
	missing []int
}

// parseTally returns the ballots that a decision embeds.
func parseTally(decision *entry) (tally, error) {
	var embedded struct {
		Answers []struct {
			Replica int
			First   answer
		}
		Missing []int
	}
	err := json.Unmarshal(decision.Ballots, &embedded)
	parsed := tally{map[int]answer{}, embedded.Missing}
	for _, listed := range embedded.Answers {
		parsed.addBallot(listed.Replica, listed.First)
	}
	return parsed, err
}

func (t *tally) addBallot(replica int, cast answer) {
	t.missing = slices.DeleteFunc(t.missing, func(other int) bool { return other == replica })
	if cast.Verdict != "" {
		t.answers[replica] = cast
	}
}

// applyWaivers returns a copy of t without the waived missing ballots, and without the answers whose dissent is waived.
func (t *tally) applyWaivers(waivers []waiver) tally {
	remaining := tally{maps.Clone(t.answers), slices.Clone(t.missing)}
	for _, w := range waivers {
		if remaining.addBallot(w.Replica, answer{}); w.Cause == waivedWithDissent {
			delete(remaining.answers, w.Replica)
		}
	}
	return remaining
}

func (p *policy) areInAgreement(first, second answer) bool {
	lower, higher := min(first.PayoutCents, second.PayoutCents), max(first.PayoutCents, second.PayoutCents)
	return first.Verdict == second.Verdict && slices.Equal(first.ReasonCodes, second.ReasonCodes) &&
		higher-lower <= max(p.Tolerance.MinimumCents, lower*p.Tolerance.BasisPoints/10000)
}

// isSupporter reports whether cast agrees with a commit or a finalization. A denial is judged by its verdict alone.
func (p *policy) isSupporter(cast answer, commit *entry) bool {
	if commit.Verdict == "deny" || commit.PayoutCents == nil {
		return cast.Verdict == commit.Verdict
	}
	return p.areInAgreement(cast, answer{commit.Verdict, *commit.PayoutCents, commit.ReasonCodes})
}

// canBeContested reports whether some values of the missing ballots of t let replicas of two families contest commit.
// It tries both verdicts and every cast answer for each of them.
func (c *checker) canBeContested(commit *entry, t tally, p *policy) bool {
	values := map[int][]answer{}
	for replica, cast := range t.answers {
		values[replica] = []answer{cast}
	}
	for _, replica := range t.missing {
		values[replica] = slices.AppendSeq([]answer{{Verdict: "approve"}, {Verdict: "deny"}}, maps.Values(t.answers))
	}
	type rival struct {
		answer
		family string
	}
	var rivals []rival
	for replica, member := range c.getMembers(commit) {
		for _, value := range values[replica] {
			if p.isSupporter(value, commit) {
				continue
			}
			for _, other := range rivals {
				if other.family != member.Family && (value.Verdict != commit.Verdict && other.Verdict != commit.Verdict || p.areInAgreement(value, other.answer)) {
					return true
				}
			}
			rivals = append(rivals, rival{value, member.Family})
		}
	}
	return false
}

// checkEffect checks a commit or a finalization that sets a total against t, the ballots that it has counted.
func (c *checker) checkEffect(e *entry, t tally, p *policy) {
	cents, isSet := e.getProposedCents()
	if !isSet || e.Hold != "" {
		return
	}
	countSupporters := func(counted tally) int {
		return len(slices.DeleteFunc(slices.Collect(maps.Values(counted.answers)), func(cast answer) bool { return !p.isSupporter(cast, e) }))
	}
	remaining := t.applyWaivers(e.Waived)
	c.assertTrue(promiseConclusive, !c.canBeContested(e, remaining, p) && countSupporters(t) >= p.getThreshold(cents, c.computeThreshold(e)),
		"index %d takes effect, but the ballots %v lack supporters or can contest it", e.index, remaining)
	if slices.ContainsFunc(e.Waived, func(w waiver) bool { return w.Cause == waivedByTimeout }) && c.canBeContested(e, t.applyWaivers(
		slices.DeleteFunc(slices.Clone(e.Waived), func(w waiver) bool { return w.Cause == waivedByTimeout })), p) {
		c.assertTrue(promiseConclusive, countSupporters(remaining) == len(remaining.answers), "a timeout released index %d, whose answers are not unanimous", e.index)
	}
}
