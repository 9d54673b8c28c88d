package main

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// newAttempts returns one decision of rules version 6 for each element of ballots, as newTally takes them. The last is a commit with hold.
func newAttempts(t *testing.T, hold string, ballots ...string) (records []record) {
	for index, attemptBallots := range ballots {
		r := newWaitingCommit(t, "A", index+1, attemptBallots)
		r.Attempt, r.RulesVersion, r.Hold = index+1, 6, hold
		if index < len(ballots)-1 {
			r.Outcome, r.AbortReason, r.Hold, r.Verdict, r.PayoutCents = abort, "expired", "", "", nil
		}
		records = append(records, r)
	}
	return records
}

func newLateBallot(t *testing.T, decisionIndex, replica int, cast answer) record {
	return record{Kind: recordLateBallots, Ballots: fmt.Appendf(nil, `[{"decision_index":%d,"replica":%d,"answer":%s}]`, decisionIndex, replica, encodeJSON(t, cast))}
}

func assertOnlyViolation(t *testing.T, name string, c *checker, promise string) {
	t.Helper()
	if promise == "" && len(c.violations) > 0 || promise != "" && (len(c.violations) != 1 || c.violations[promise] == nil) {
		t.Errorf("%s: expected only a violation of %q, found %v", name, promise, c.violations)
	}
}

func TestCommitIsJudgedByTheBallotsOfAllItsAttempts(t *testing.T) {
	for _, test := range []struct {
		name, promise, hold string
		ballots             []string
		waivers             []waiver
	}{
		{"abstentions of one family", "", "", []string{"aaaaxxa"}, nil},
		{"abstentions of two families", promiseConclusive, "", []string{"aaaaaxx"}, nil},
		{"abstention beside a rival", promiseConclusive, "", []string{"aaaaadx"}, nil},
		{"waived abstention", "", "", []string{"aaaaadx"}, []waiver{{6, waivedByAdmin}}},
		{"hold that names no abstainer", promiseHolds, heldByAbstentions, []string{"aaaaaxx"}, nil},
		{"dissent of one family in two attempts", "", "", []string{"aaaad.a", "aaaaada"}, nil},
		{"dissent that a retry replaces", promiseFirstAnswers, "", []string{"aaaaadd", "aaaaaaa"}, nil},
		{"waived dissent", "", "", []string{"aaaaadd", "aaaaaaa"}, []waiver{{6, waivedWithDissent}}},
		{"dissent under a waiver of missing ballots", promiseFirstAnswers, "", []string{"aaaaadd", "aaaaaaa"}, []waiver{{6, waivedByAdmin}}},
		{"contest of two aborts", promiseFirstAnswers, "", []string{"aaaaada", "aaaaaad", "aaaaaaa"}, nil},
		{"contest of an abort and the retry", promiseFirstAnswers, "", []string{"aaaaada", "aaaaaad"}, nil},
		{"abstentions that a retry replaces", promiseFirstAnswers, "", []string{"aaaaaxx", "aaaaaaa"}, nil},
		{"ballots that the abort still lacks", promiseFirstAnswers, "", []string{"aaaaa..", "aaaaaaa"}, nil},
		{"support of replicas with a rival answer", promiseFirstAnswers, "", []string{"aaaahdx", "aaaaaa."}, []waiver{{6, waivedByAdmin}}},
		{"lone denial", "", earlierDissent, []string{"xxxxxxd", "aaaaada"}, nil},
		{"hold without a rival", promiseHolds, earlierDissent, []string{"aaaaaa.", "aaaaaaa"}, nil},
	} {
		records := newAttempts(t, test.hold, test.ballots...)
		records[len(records)-1].Waived = test.waivers
		for _, w := range test.waivers {
			records = slices.Insert(records, 0, newWaiverCommand("add_"+w.Cause))
		}
		assertOnlyViolation(t, test.name, checkRecords(t, records), test.promise)
	}
}

func TestRetryIsFinalizedByTheLateBallotsOfItsAbort(t *testing.T) {
	for _, test := range []struct {
		name, promise string
		lateAnswers   []answer
		hasTimedOut   bool
	}{
		{"late approval", "", []answer{testApproval}, false},
		{"no late ballot", promiseFirstAnswers, nil, false},
		{"late denials", promiseFirstAnswers, []answer{testDenial, testDenial}, false},
		{"late abstentions", promiseFirstAnswers, []answer{{}, {}}, false},
		{"timeout", "", nil, true},
		{"timeout after a late denial", promiseFirstAnswers, []answer{testDenial}, true},
		{"timeout after a late abstention", promiseFirstAnswers, []answer{{}}, true},
	} {
		records, finalization := newAttempts(t, awaitingBallots, "aaaaa..", "aaaaaaa"), newFinalization("A", 3, 2)
		records[1].QueueCause, finalization.RulesVersion = "expired", 6
		for position, cast := range test.lateAnswers {
			records = append(records, newLateBallot(t, 0, 5+position, cast))
		}
		if test.hasTimedOut {
			finalization.Time, finalization.Waived = time.Time{}.Add(4*time.Hour), []waiver{{5, waivedByTimeout}, {6, waivedByTimeout}}
		}
		assertOnlyViolation(t, test.name, checkRecords(t, append(records, finalization)), test.promise)
	}
}

func TestAuditShowsThatARetryWithoutBallotsIsContested(t *testing.T) {
	for ballots, promise := range map[string]string{"aaaaaaa": "", "aaaaaad": promiseFirstAnswers, "aaaaaax": promiseFirstAnswers} {
		records := newAttempts(t, "", "aaaaada", "")
		records[1].Ballots = nil
		c := checkRecords(t, records)
		c.checkAuditedBallots(c.log[1], newBundle(ballots))
		assertOnlyViolation(t, ballots, c, promise)
	}
}

func TestOwnAnswerMustConfirmThatItCancelsTheWaitingPayoutOfARetry(t *testing.T) {
	c := checkRecords(t, newAttempts(t, awaitingBallots, "aaaaa..", "aaaaaaa"))
	for _, test := range []struct {
		request     resolutionRequest
		isForbidden bool
	}{
		{resolutionRequest{answer: answer{PayoutCents: 99}}, true},
		{resolutionRequest{answer: answer{PayoutCents: 99}, AllowDecrease: true}, false},
		{resolutionRequest{answer: answer{PayoutCents: 100}}, false},
	} {
		if test.request.ExpectedSequence = 2; c.cancelsWaitingPayout(&operation{ClaimID: "A", Resolution: &test.request}) != test.isForbidden {
			t.Errorf("%+v: expected %t", test.request, test.isForbidden)
		}
	}
}

func TestOverturnHasAnEarlierPolicyOnlyIfTheCurrentOneRefusesItsFacts(t *testing.T) {
	for _, test := range []struct {
		currentPolicy string
		claimedCents  int64
		isAllowed     bool
	}{
		{`{"facts":[{"name":"currency","required":true}]}`, 1000, true},
		{`{"facts":[{"name":"currency","required":true}]}`, 1001, false},
		{`{"facts":[{"name":"currency"}]}`, 1000, false},
	} {
		c := checkRecords(t, append(newAttempts(t, "", "aaaaaaa"), newWaiverCommand("set_policy"),
			record{Kind: recordResolution, ClaimID: "A~1", Sequence: 2, RulesVersion: 6}))
		current, err := parsePolicy([]byte(test.currentPolicy))
		if err != nil {
			t.Fatal(err)
		}
		c.policies, c.contents[""] = append(c.policies, current), &content{claim: &claim{ClaimedCents: 1000}}
		if c.isOverturnPolicy(c.log[2], &claim{ClaimedCents: test.claimedCents}) != test.isAllowed {
			t.Errorf("%+v: expected %t", test, test.isAllowed)
		}
	}
}
