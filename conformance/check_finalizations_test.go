package main

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"
)

var (
	testApproval = answer{"approve", 100, []string{"COVERED_LOSS"}}
	testDenial   = answer{Verdict: "deny"}
	// finalizationPromises have no assertion before rules version 5.
	finalizationPromises = []string{promiseConclusive, promiseWaivers, promiseFinalized}
)

// newTally takes one letter for each replica: a approves, h approves a higher amount, d denies, x abstains, and a dot is missing.
func newTally(ballots string) tally {
	parsed := tally{answers: map[int]answer{}}
	for replica, letter := range ballots {
		if cast, isCast := map[rune]answer{'a': testApproval, 'd': testDenial, 'h': {"approve", 500, testApproval.ReasonCodes}}[letter]; isCast {
			parsed.answers[replica] = cast
		} else if letter != 'x' {
			parsed.missing = append(parsed.missing, replica)
		}
	}
	return parsed
}

func newWaitingCommit(t *testing.T, claimID string, sequence int, ballots string) record {
	var answers []map[string]any
	for replica, cast := range newTally(ballots).answers {
		answers = append(answers, map[string]any{"replica": replica, "first": cast})
	}
	return record{Kind: recordDecision, ClaimID: claimID, Attempt: 1, Sequence: sequence, Outcome: semanticCommit, Verdict: "approve",
		PayoutCents: new(int64(100)), ReasonCodes: testApproval.ReasonCodes, RulesVersion: 5, Hold: awaitingBallots,
		Ballots: encodeJSON(t, map[string]any{"answers": answers, "missing": newTally(ballots).missing})}
}

func newFinalization(claimID string, sequence, decisionSequence int) record {
	return record{Kind: recordFinalization, ClaimID: claimID, Sequence: sequence, DecisionSequence: decisionSequence, Verdict: "approve",
		PayoutCents: new(int64(100)), ReasonCodes: testApproval.ReasonCodes, RulesVersion: 5}
}

func newWaiverCommand(action string) record {
	return record{Kind: "admin", Applied: true, Command: fmt.Appendf(nil, `{"action":%q,"replica":6}`, action)}
}

// newFinalizedLog returns two waiting commits of one history. A late ballot finalizes the first, and a waiver the second.
func newFinalizedLog(t *testing.T) []record {
	records := []record{
		newWaitingCommit(t, "A", 1, "aaaaa.."), newWaitingCommit(t, "A~1", 2, "aaaaad."),
		{Kind: recordLateBallots, Ballots: fmt.Appendf(nil, `[{"decision_index":0,"replica":5,"answer":%s}]`, encodeJSON(t, testApproval))},
		newFinalization("A", 3, 1), newWaiverCommand("add_waiver"), newFinalization("A~1", 4, 2),
	}
	records[3].LateVoters, records[5].Waived = []int{5}, []waiver{{6, waivedByAdmin}}
	return records
}

// checkRecords checks a log of seven replicas whose families are a, a, b, b, c, c and d. Its records are a minute apart.
func checkRecords(t *testing.T, records []record) *checker {
	options := newFixture(t).options
	replicas := &options.cluster.Committees[0].Replicas
	*replicas = append(*replicas, (*replicas)[:3]...)
	for replica, family := range "aabbccd" {
		(*replicas)[replica].Family = string(family)
	}
	options.byzantineReplicas = nil
	c, err := newChecker(options)
	if err != nil {
		t.Fatal(err)
	}
	for index, r := range records {
		r.PolicyDigest = c.policies[0].digest
		e := &entry{record: r, index: index}
		c.log, c.observationTimes[index] = append(c.log, e), time.Duration(index)*time.Minute
		if r.ClaimID != "" {
			c.histories["A"], c.decisions[attemptKey{r.ClaimID, r.Attempt}] = append(c.histories["A"], e), e
		}
	}
	c.checkHolds()
	c.checkFinalizations()
	c.checkQueueCauses()
	return c
}

func TestValidFinalizationsPassEveryCheck(t *testing.T) {
	timedOut := []record{newWaitingCommit(t, "A", 1, "aaaaa.."), newFinalization("A", 2, 1)}
	timedOut[1].Time, timedOut[1].Waived = time.Time{}.Add(4*time.Hour), []waiver{{5, waivedByTimeout}, {6, waivedByTimeout}}
	for _, records := range [][]record{newFinalizedLog(t), timedOut} {
		c := checkRecords(t, records)
		if len(c.violations) > 0 || slices.ContainsFunc(finalizationPromises, func(promise string) bool { return c.assertionCounts[promise] == 0 }) {
			t.Errorf("assertions %v, violations %v", c.assertionCounts, c.violations)
		}
	}
}

func TestAlteredFinalizationsViolateTheirPromise(t *testing.T) {
	for _, test := range []struct {
		name, promise string
		apply         func(log []record)
	}{
		{"no hold on an inconclusive tally", promiseConclusive, func(log []record) { log[0].Hold = "" }},
		{"late denial and a missing ballot", promiseConclusive, func(log []record) {
			log[2].Ballots = []byte(`[{"decision_index":0,"replica":5,"answer":{"verdict":"deny"}}]`)
		}},
		{"missing ballot without a waiver", promiseConclusive, func(log []record) { log[5].Waived = nil }},
		{"rival amount that a missing ballot can repeat", promiseConclusive, func(log []record) {
			log[1], log[5].Waived = newWaitingCommit(t, "A~1", 2, "aaaaah."), nil
		}},
		{"contest under a waiver of missing ballots", promiseConclusive, func(log []record) { log[1] = newWaitingCommit(t, "A~1", 2, "aaaaadd") }},
		{"too few supporters", promiseConclusive, func(log []record) { log[1] = newWaitingCommit(t, "A~1", 2, "aaaadd.") }},
		{"timeout despite a rival", promiseConclusive, func(log []record) { log[5].Waived[0].Cause = waivedByTimeout }},
		{"retry against a contest", promiseConclusive, func(log []record) {
			log[0] = newWaitingCommit(t, "A~1", 1, "aaaaadd")
			log[0].Outcome, log[0].AbortReason, log[0].Hold, log[1].Attempt = abort, "contested", "", 2
		}},
		{"early timeout", promiseWaivers, func(log []record) { log[5].Waived[0].Cause, log[5].Time = waivedByTimeout, time.Time{}.Add(time.Hour) }},
		{"refused waiver", promiseWaivers, func(log []record) { log[4].Applied = false }},
		{"removed waiver", promiseWaivers, func(log []record) { log[2], log[4] = log[4], newWaiverCommand("remove_waiver") }},
		{"other kind of waiver", promiseWaivers, func(log []record) { log[5].Waived[0].Cause = waivedWithDissent }},
		{"exclusion without a record", promiseWaivers, func(log []record) { log[0].Waived = []waiver{{6, waivedByExclusion}} }},
		{"finalization out of order", promiseFinalized, func(log []record) { log[3], log[5] = log[5], log[3] }},
		{"repeated finalization", promiseFinalized, func(log []record) { log[4] = log[3] }},
		{"finalization after a resolution", promiseFinalized, func(log []record) { log[4] = record{Kind: recordResolution, ClaimID: "A~1"} }},
		{"commit that overtakes", promiseFinalized, func(log []record) { log[1].Hold = "" }},
		{"changed amount", promiseFinalized, func(log []record) { *log[3].PayoutCents++ }},
		{"ignored late ballot", promiseFinalized, func(log []record) { log[3].LateVoters = nil }},
		{"second ballot of a replica", promiseFinalized, func(log []record) { log[0] = newWaitingCommit(t, "A", 1, "aaaaad.") }},
		{"late dissent without a contest", promiseFinalized, func(log []record) { log[5].Hold = recordLateDissent }},
		{"endless wait", promiseFinalized, func(log []record) { log[5] = log[4] }},
		{"payment behind a disputed commit", promiseHolds, func(log []record) { log[3].Hold = recordLateDissent }},
		{"disputed history outside the queue", promiseQueue, func(log []record) { log[3].Hold = recordLateDissent }},
		{"paid history in the queue", promiseQueue, func(log []record) { log[5].QueueCause = recordLateDissent }},
	} {
		records := newFinalizedLog(t)
		if test.apply(records); len(checkRecords(t, records).violations[test.promise]) == 0 {
			t.Errorf("%s: expected a violation of %s", test.name, test.promise)
		}
	}
}

// newBundle takes ballots as newTally does.
func newBundle(ballots string) *auditBundle {
	bundle, parsed := &auditBundle{}, newTally(ballots)
	bundle.Inputs.Standings = slices.Repeat([]string{"active"}, len(ballots))
	for replica := range len(ballots) {
		if !slices.Contains(parsed.missing, replica) {
			bundle.Votes = append(bundle.Votes, auditVote{Replica: replica, Answer: parsed.answers[replica]})
		}
	}
	return bundle
}

func TestAuditShowsThatACommitWithoutBallotsIsInconclusive(t *testing.T) {
	for ballots, isConclusive := range map[string]bool{"aaaa..a": true, "aaaadda": true, "aaaaa..": false, "aaaaad.": false} {
		commit := newWaitingCommit(t, "A", 1, "")
		commit.Hold, commit.Ballots = "", nil
		c := checkRecords(t, []record{commit})
		if c.checkAuditedBallots(c.log[0], newBundle(ballots)); (len(c.violations[promiseConclusive]) == 0) != isConclusive {
			t.Errorf("%s: violations %v", ballots, c.violations)
		}
	}
}

func TestReadMustHoldTheNewestFinalization(t *testing.T) {
	c := checkRecords(t, newFinalizedLog(t))
	for finalization, isExplained := range map[*entry]bool{c.log[5]: true, c.log[3]: false, nil: false} {
		read := &operation{Kind: kindLatest, ClaimID: "A", Status: http.StatusOK, entries: c.log[1:2], finalization: finalization}
		if isReadExplained(read, c.histories["A"]) != isExplained {
			t.Errorf("finalization %v: expected %t", finalization, isExplained)
		}
	}
}

func TestOnlyAFinalizationWithoutAHoldSupersedes(t *testing.T) {
	for hold, expected := range map[string]string{"": "A~1", earlierDissent: ""} {
		c := checkRecords(t, newFinalizedLog(t))
		c.log[5].Hold = hold
		read := &operation{Kind: kindGet, ClaimID: "A", Status: http.StatusOK, entries: c.log[:1], finalization: c.log[3]}
		for _, successor := range []string{"", "A~1"} {
			if c.log[0].supersededBy = successor; isReadExplained(read, c.histories["A"]) != (successor == expected) {
				t.Errorf("hold %q, superseded_by %q: expected only %q to be explained", hold, successor, expected)
			}
		}
	}
}
