package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var (
	approval = claim.Form{Verdict: claim.Approve, PayoutCents: 100_000, ReasonCodes: []string{"COVERED_LOSS"}}
	rival    = claim.Form{Verdict: claim.Approve, PayoutCents: 50_000, ReasonCodes: []string{"COVERED_LOSS"}}
)

func setRulesVersion5(decided *claim.Decision) { decided.RulesVersion = 5 }

// setWaiting makes a commit await replicas 2 and 3.
func setWaiting(decided *claim.Decision) {
	decided.RulesVersion, decided.Hold = 5, claim.AwaitingBallots
	decided.Ballots = &claim.Ballots{Answers: []claim.ReplicaAnswer{{Replica: 0, First: approval}, {Replica: 1, First: approval}}, Missing: []int{2, 3}}
}

func (f *fixture) recordEntry(entry record.Entry) *verify.Event {
	event := &verify.Event{Record: entry, Certificate: f.certifyRecord(entry)}
	f.RecordEvent(event)
	return event
}

func (f *fixture) voteLate(commit *Decision, answer claim.Form, replicas ...int) {
	late := &record.LateBallots{}
	for _, replica := range replicas {
		late.Ballots = append(late.Ballots, record.LateBallot{DecisionIndex: commit.Position.Index, Replica: replica, Answer: answer})
	}
	f.recordEntry(record.Entry{Kind: record.KindLateBallots, LateBallots: late})
}

// finalizeCommit completes finalized from commit, and records that it was read at 10 s times its sequence.
func (f *fixture) finalizeCommit(commit *Decision, finalized record.Finalization) {
	finalized.ClaimID, finalized.DecisionSequence, finalized.RulesVersion = commit.ClaimID, commit.Sequence, 5
	if finalized.Verdict, finalized.ReasonCodes = commit.Verdict, commit.ReasonCodes; finalized.PayoutCents == nil {
		finalized.PayoutCents = commit.PayoutCents
	}
	event := f.recordEntry(record.Entry{Kind: record.KindFinalization, Finalization: &finalized})
	f.RecordFinalizationTime(event, time.Duration(finalized.Sequence)*10*time.Second)
}

func TestCheckOfFinalizations(t *testing.T) {
	confirmWithAmendment := func(f *fixture, commit *Decision) {
		amended := f.decideClaim("A~1", 1, 2, 10, setWaiting)
		f.voteLate(commit, approval, 2)
		f.voteLate(amended, approval, 3)
		f.finalizeCommit(commit, record.Finalization{Sequence: 3})
		f.finalizeCommit(amended, record.Finalization{Sequence: 4})
	}
	for _, test := range []struct {
		name, expectedKind string
		record             func(f *fixture, commit *Decision)
	}{
		{"reads during a wait", "", func(f *fixture, commit *Decision) {
			confirmWithAmendment(f, commit)
			f.recordReadAt(20, Read{ClaimID: "A", Decision: commit})
			f.recordReadAt(35, Read{ClaimID: "A", Decision: commit, FinalizationSequence: 3})
			f.recordReadAt(45, Read{ClaimID: "A", Decision: commit, FinalizationSequence: 3, SupersededBy: "A~1"})
		}},
		{"read without the finalization", "stale_read", func(f *fixture, commit *Decision) {
			confirmWithAmendment(f, commit)
			f.recordReadAt(35, Read{ClaimID: "A", Decision: commit})
		}},
		{"read without the finalized successor", "stale_read", func(f *fixture, commit *Decision) {
			confirmWithAmendment(f, commit)
			f.recordReadAt(45, Read{ClaimID: "A", Decision: commit, FinalizationSequence: 3})
		}},
		{"payment despite a late contest", "owed_despite_contest", func(f *fixture, commit *Decision) {
			f.voteLate(commit, rival, 2, 3)
			f.finalizeCommit(commit, record.Finalization{Sequence: 2})
		}},
		{"contest that only the bundle shows", "owed_despite_contest", func(f *fixture, _ *Decision) {
			_, bundle := f.decideWithAudit()
			bundle.Votes[2].Answer.PayoutCents, bundle.Votes[3].Answer.PayoutCents = rival.PayoutCents, rival.PayoutCents
			f.RecordVotes(bundle)
		}},
		{"waived dissent", "", func(f *fixture, commit *Decision) {
			f.voteLate(commit, rival, 2, 3)
			f.finalizeCommit(commit, record.Finalization{Sequence: 2, Hold: claim.LateDissent, Open: true})
			f.finalizeCommit(commit, record.Finalization{Sequence: 3, Waived: []claim.Waiver{{Replica: 3, Cause: claim.WaivedWithDissent}}})
		}},
		{"payment without the ballots", "owed_without_ballots", func(f *fixture, commit *Decision) {
			f.finalizeCommit(commit, record.Finalization{Sequence: 2})
		}},
		{"payment despite abstentions", "owed_without_ballots", func(f *fixture, commit *Decision) {
			commit.RulesVersion = claim.AllBallotsRulesVersion
			f.voteLate(commit, claim.Form{}, 2, 3)
			f.finalizeCommit(commit, record.Finalization{Sequence: 2})
		}},
		{"another payout", "wrong_finalization", func(f *fixture, commit *Decision) {
			f.finalizeCommit(commit, record.Finalization{Sequence: 2, PayoutCents: &rival.PayoutCents})
		}},
		{"amendment ahead of a waiting commit", "wrong_hold", func(f *fixture, _ *Decision) { f.decideClaim("A~1", 1, 2, 10, setRulesVersion5) }},
		{"amendment after a queued finalization", "wrong_hold", func(f *fixture, commit *Decision) {
			f.finalizeCommit(commit, record.Finalization{Sequence: 2, Hold: claim.MissingBallots})
			f.decideClaim("A~1", 1, 3, 30, setRulesVersion5)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			test.record(f, f.decideClaim("A", 1, 1, 0, setWaiting))
			f.completeFeed()
			violations := f.Check(f.timeline)
			require.Equal(t, test.expectedKind == "", len(violations) == 0, violations)
			require.Empty(t, slices.DeleteFunc(violations, func(v Violation) bool { return v.Kind == test.expectedKind }))
		})
	}
}
