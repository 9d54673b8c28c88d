package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func (f *fixture) completeFeed() {
	for _, decision := range f.decisions {
		decision.isInFeed = true
	}
	f.RecordFeedEnd()
}

func TestCheckAcceptsACorrectRun(t *testing.T) {
	f := newFixture(t)
	aborted := f.decideClaim("A", 1, 1, 1, setAborted)
	committed := f.decideClaim("A", 2, 2, 10)
	amended := f.decideClaim("A~1", 1, 3, 20)
	f.decideClaim("A~2", 1, 4, 21, setAborted)
	f.recordReadAt(0, Read{ClaimID: "A", Status: ReadNotFound})
	f.recordReadAt(3, Read{ClaimID: "A", Status: ReadPending})
	f.recordReadAt(7, Read{ClaimID: "A", IsLatest: true, Decision: aborted})
	f.recordReadAt(22, Read{ClaimID: "A", Decision: committed})
	f.recordReadAt(23, Read{ClaimID: "A", Decision: committed, SupersededBy: "A~1"})
	f.recordReadAt(30, Read{ClaimID: "A", IsLatest: true, Decision: amended})
	f.recordReadAt(31, Read{ClaimID: "A", Status: ReadRefused})

	otherContent := newClaim("A", 1)
	otherContent.ClaimedCents++
	f.recordConflict(otherContent, 2)
	f.recordConflict(newClaim("A~early", 1), 0)
	f.recordConflict(newClaim("A~1", 2), 40)

	f.recordExclusion(byzantineReplica, "first", "second")
	f.RecordExcluded(Replica{Index: byzantineReplica})
	saved, bundle := f.decideWithAudit()
	bundle.Votes[byzantineReplica].Rationale = nil
	f.RecordAudit(saved, bundle)
	require.Empty(t, f.Check(f.timeline))
}

func TestCheckReportsEachKindOfViolation(t *testing.T) {
	editDecision := func(edit func(*claim.Decision)) func(*fixture) {
		return func(f *fixture) { f.decideClaim("A", 1, 1, 0, edit) }
	}
	for _, test := range []struct {
		name, expected string
		record         func(*fixture)
	}{
		{"altered payout", "1 invalid_certificate", func(f *fixture) {
			result := f.certifyDecision(newClaim("A", 1), 1)
			result.Decision.PayoutCents = new(int64(1))
			require.Nil(t, f.RecordResult(result))
		}},
		{"decrease without a hold", "2 wrong_hold", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.decideClaim("A~1", 1, 2, 10, func(d *claim.Decision) { d.RulesVersion, d.PayoutCents = 3, new(int64(1)) })
			f.completeFeed()
		}},
		{"retry of a dispute without a hold", "2 wrong_hold", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0, setAborted)
			f.decideClaim("A", 2, 2, 10, func(d *claim.Decision) { d.RulesVersion = 3 })
			f.completeFeed()
		}},
		{"commit after late dissent without a hold", "2 wrong_hold", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			entry := record.Entry{LateDissent: &record.LateDissent{ClaimID: "A", Sequence: 2, ContestedClaimID: "A", ContestedSequence: 1}}
			f.RecordEvent(&verify.Event{Record: entry, Certificate: f.certifyRecord(entry)})
			f.decideClaim("A~1", 1, 3, 10, func(d *claim.Decision) { d.RulesVersion = 3 })
			f.completeFeed()
		}},
		{"two commits of one attempt", "1 conflicting_decisions", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.decideClaim("A", 1, 2, 10, func(d *claim.Decision) { *d.PayoutCents-- })
		}},
		{"attempt after a commit", "1 conflicting_decisions", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.decideClaim("A", 2, 2, 10)
		}},
		{"commit of an aborted attempt", "1 conflicting_decisions", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0, setAborted)
			f.decideClaim("A", 1, 2, 10)
		}},
		{"two records at one index", "1 forked_log", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.resetLog()
			f.decideClaim("B", 1, 1, 0)
		}},
		{"saved decision absent from the feed", "1 lost_decision", func(f *fixture) {
			subject := newClaim("A", 1)
			result := f.certifyDecision(subject, 1)
			f.recordDecided(subject, 0, result)
			f.decideClaim("B", 1, 1, 0)
			f.RecordFeedResult(result)
			f.RecordFeedEnd()
		}},
		{"refused content decided", "1 unsubmitted_content", func(f *fixture) {
			subject := newClaim("A", 1)
			f.RecordSubmission(&Submission{Facts: subject.GetFacts(), AdmittedAt: Never, Refusal: &Refusal{Code: "overloaded"}})
			f.RecordFeedResult(f.certifyDecision(subject, 1))
		}},
		{"result of another claim", "1 wrong_result", func(f *fixture) {
			f.timeline.End = 0
			result := f.certifyDecision(newClaim("A", 1), 1)
			f.recordDecided(newClaim("A", 1), 0, result)
			f.recordDecided(newClaim("B", 1), 0, result)
		}},
		{"honest rationale missing", "1 lost_rationale", func(f *fixture) {
			saved, bundle := f.decideWithAudit()
			bundle.Votes[0].Rationale = nil
			f.RecordAudit(saved, bundle)
		}},
		{"vote missing from the bundle", "1 invalid_audit", func(f *fixture) {
			saved, bundle := f.decideWithAudit()
			bundle.Votes = bundle.Votes[1:]
			f.RecordAudit(saved, bundle)
		}},
		{"payout above the coverage", "2 failed_check", editDecision(func(d *claim.Decision) { *d.PayoutCents++ })},
		{"verdict commit with a payout", "2 failed_check", editDecision(func(d *claim.Decision) { d.Outcome = claim.VerdictCommit })},
		{"unknown policy", "2 failed_check", editDecision(func(d *claim.Decision) { d.PolicyDigest[0]++ })},
		{"repeated supporter", "2 insufficient_support", editDecision(func(d *claim.Decision) { d.Supporters = []int{0, 1, 1} })},
		{"repeated sequence", "3 broken_sequence", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.decideClaim("A~1", 1, 1, 10)
		}},
		{"amendments reordered", "3 submission_order", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.decideClaim("A~later", 1, 2, 12)
			f.decideClaim("A~earlier", 1, 3, 10)
		}},
		{"latest read misses a saved amendment", "3 stale_read", func(f *fixture) {
			original := f.decideClaim("A", 1, 1, 0)
			f.decideClaim("A~1", 1, 2, 10)
			f.recordReadAt(15, Read{ClaimID: "A", IsLatest: true, Decision: original})
		}},
		{"read goes back in time", "3 stale_read", func(f *fixture) {
			original, amended := f.decideClaim("A", 1, 1, 0), f.decideClaim("A~1", 1, 2, 10)
			f.recordReadAt(12, Read{ClaimID: "A", IsLatest: true, Decision: amended})
			f.recordReadAt(13, Read{ClaimID: "A", IsLatest: true, Decision: original})
		}},
		{"superseded_by omitted", "3 stale_read", func(f *fixture) {
			original := f.decideClaim("A", 1, 1, 0)
			f.decideClaim("A~1", 1, 2, 10)
			f.recordReadAt(15, Read{ClaimID: "A", Decision: original})
		}},
		{"pending after the commit", "3 stale_read", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.recordReadAt(5, Read{ClaimID: "A", Status: ReadPending})
		}},
		{"not found after admission", "3 stale_read", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.recordReadAt(1, Read{ClaimID: "A", Status: ReadNotFound})
		}},
		{"read of another claim", "3 wrong_read", func(f *fixture) {
			f.recordReadAt(9, Read{ClaimID: "B", IsLatest: true, Decision: f.decideClaim("A", 1, 1, 0)})
		}},
		{"new claim refused", "3 unjustified_conflict", func(f *fixture) { f.recordConflict(newClaim("A", 1), 0) }},
		{"amendment of an admitted claim refused", "3 unjustified_conflict", func(f *fixture) {
			f.decideClaim("A", 1, 1, 0)
			f.recordConflict(newClaim("A~1", 1), 2)
		}},
		{"honest replica excluded", "4 honest_replica_excluded", func(f *fixture) { f.recordExclusion(0, "first", "second") }},
		{"evidence of identical blocks", "4 invalid_evidence", func(f *fixture) { f.recordExclusion(byzantineReplica, "same", "same") }},
		{"no evidence", "4 exclusion_without_evidence", func(f *fixture) { f.RecordExcluded(Replica{Index: byzantineReplica}) }},
		{"2 of 100 undecided", "5 late_decisions", func(f *fixture) { recordUndecided(f, 2) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			test.record(f)
			var kinds []string
			for _, violation := range f.Check(f.timeline) {
				kinds = append(kinds, fmt.Sprint(violation.Promise, " ", violation.Kind))
			}
			require.Equal(t, []string{test.expected}, slices.Compact(kinds))
		})
	}
}

// recordUndecided records 100 attempts, of which undecidedCount get no decision.
func recordUndecided(f *fixture, undecidedCount int) {
	for index := range 100 {
		if claimID := fmt.Sprint("claim-", index); index < undecidedCount {
			f.RecordSubmission(&Submission{Facts: newClaim(claimID, 1).GetFacts(), AdmittedAt: Never, EndedAt: Never})
		} else {
			f.decideClaim(claimID, 1, 1, 0)
		}
	}
}

func TestCheckAllowsOnePercentLate(t *testing.T) {
	f := newFixture(t)
	recordUndecided(f, 1)
	require.Empty(t, f.Check(f.timeline))
}

func TestDeadlineRestartsAfterEachOutage(t *testing.T) {
	timeline := Timeline{Outages: []Outage{{40 * time.Second, 50 * time.Second}, {70 * time.Second, 75 * time.Second}, {200 * time.Second, Never}}}
	for sentAt, expected := range map[time.Duration]time.Duration{
		5 * time.Second: 35 * time.Second, 20 * time.Second: 105 * time.Second, 80 * time.Second: 110 * time.Second, 180 * time.Second: Never,
	} {
		require.Equal(t, expected, timeline.ComputeDeadline(sentAt))
	}
}
