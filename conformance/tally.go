package main

import (
	"encoding/json"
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

// parseAbstainers returns the abstainers that a decision names. Its caller has reported any error of parseTally.
func parseAbstainers(decision *entry) []int {
	var embedded struct{ Abstainers []int }
	_ = json.Unmarshal(decision.Ballots, &embedded)
	return embedded.Abstainers
}

func (t *tally) addBallot(replica int, cast answer) {
	t.missing = slices.DeleteFunc(t.missing, func(other int) bool { return other == replica })
	if cast.Verdict != "" {
		t.answers[replica] = cast
	}
}

// ballot is the part of one voter in one attempt, with its family in that attempt.
type ballot struct {
	answer
	replica   int
	family    string
	isMissing bool
}

func (b ballot) isCast() bool { return !b.isMissing }

func (b ballot) isAnswer() bool { return b.Verdict != "" }

func (b ballot) isAbstention() bool { return b.isCast() && !b.isAnswer() }

func selectBallots(ballots []ballot, isSelected func(ballot) bool) []ballot {
	return slices.DeleteFunc(slices.Clone(ballots), func(b ballot) bool { return !isSelected(b) })
}

// listBallots returns the ballots of t for each voter of decision that was not excluded.
func (c *checker) listBallots(decision *entry, t tally) (ballots []ballot) {
	for replica, m := range c.getMembers(decision) {
		if m.Role == "" && !slices.Contains(decision.Waived, waiver{replica, waivedByExclusion}) {
			ballots = append(ballots, ballot{t.answers[replica], replica, m.Family, slices.Contains(t.missing, replica)})
		}
	}
	return ballots
}

// hasLastingWaiver reports whether r names a waiver of replica other than the timeout.
func (r *record) hasLastingWaiver(replica int) bool {
	return slices.ContainsFunc(r.Waived, func(w waiver) bool { return w.Replica == replica && w.Cause != waivedByTimeout })
}

// removeWaivedBallots omits what the waivers of e cover, except its timeout. Before version 6 an abstention needs no waiver.
func removeWaivedBallots(ballots []ballot, e *entry) []ballot {
	return selectBallots(ballots, func(b ballot) bool {
		if b.isAnswer() {
			return !slices.Contains(e.Waived, waiver{b.replica, waivedWithDissent})
		}
		return !e.hasLastingWaiver(b.replica) && (b.isMissing || e.RulesVersion >= 6)
	})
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

func (p *policy) isRival(b ballot, commit *entry) bool {
	return b.isAnswer() && !p.isSupporter(b.answer, commit)
}

// canBeContested reports whether some answers in place of the ballots that have none let replicas of two families contest commit.
// It tries both verdicts and every cast answer for each of them.
func (p *policy) canBeContested(commit *entry, ballots []ballot) bool {
	candidates := []answer{{Verdict: "approve"}, {Verdict: "deny"}}
	for _, b := range selectBallots(ballots, ballot.isAnswer) {
		candidates = append(candidates, b.answer)
	}
	var rivals []ballot
	for _, b := range ballots {
		values := candidates
		if b.isAnswer() {
			values = []answer{b.answer}
		}
		for _, b.answer = range values {
			if !p.isRival(b, commit) {
				continue
			}
			for _, other := range rivals {
				if other.family != b.family && other.replica != b.replica &&
					(b.Verdict != commit.Verdict && other.Verdict != commit.Verdict || p.areInAgreement(b.answer, other.answer)) {
					return true
				}
			}
			rivals = append(rivals, b)
		}
	}
	return false
}

// isConclusive takes the result of removeWaivedBallots. The timeout waives the missing ballots only if all others support e.
func (p *policy) isConclusive(e *entry, ballots []ballot) bool {
	return !p.canBeContested(e, ballots) || !slices.ContainsFunc(ballots, func(b ballot) bool {
		return !p.isSupporter(b.answer, e) && (b.isCast() || !slices.Contains(e.Waived, waiver{b.replica, waivedByTimeout}))
	})
}

// checkEffect checks a commit or a finalization that sets a total against the ballots of its attempt.
func (c *checker) checkEffect(e *entry, ballots []ballot, p *policy) {
	cents, isSet := e.getProposedCents()
	if !isSet || e.Hold != "" {
		return
	}
	supporters := selectBallots(ballots, func(b ballot) bool { return p.isSupporter(b.answer, e) })
	remaining := removeWaivedBallots(ballots, e)
	c.assertTrue(promiseConclusive, p.isConclusive(e, remaining) && len(supporters) >= p.getThreshold(cents, c.computeThreshold(e)),
		"index %d takes effect, but the ballots %v lack supporters or can contest it", e.index, remaining)
}

// checkAbstainers checks that a record with the hold abstentions names exactly the unwaived abstainers of its attempt, or of all its attempts.
func (c *checker) checkAbstainers(e *entry, named []int, own, earlier []ballot) {
	if e.Hold != heldByAbstentions {
		return
	}
	namesAbstainersOf := func(ballots []ballot) bool {
		var abstainers []int
		for _, b := range selectBallots(removeWaivedBallots(ballots, e), ballot.isAbstention) {
			abstainers = append(abstainers, b.replica)
		}
		slices.Sort(abstainers)
		return slices.Equal(named, slices.Compact(abstainers))
	}
	c.assertTrue(promiseHolds, e.RulesVersion >= 6 && len(named) > 0 && (namesAbstainersOf(own) || namesAbstainersOf(slices.Concat(own, earlier))),
		"index %d is held for the abstentions of %v, but has the ballots %v after %v", e.index, named, own, earlier)
}
