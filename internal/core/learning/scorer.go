// Package learning scores the answers of a learner against the commits of the voters.
//
// The learner does that itself, so none of its ballots enters a block, and it cannot delay, contest or damage anything.
// Replicated scores would deserve no more trust, because a learner reads the voters' ballots and could copy them.
package learning

import (
	"container/list"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// ReplyTimeout exceeds the latency of the slowest supported model.
	ReplyTimeout = 3 * time.Minute
	// MaxTrialCount and maxNarrativeBytes bound the memory of a learner whose model is slower than the claims arrive.
	MaxTrialCount     = 32768
	maxNarrativeBytes = 256 << 20
	// latencySampleCount is the number of recent replies from which the percentiles follow.
	latencySampleCount = 1024
)

// trial is one attempt from its admission until both its reply and its closed tally have arrived.
type trial struct {
	// subject differs from that of the attempt, so that no reply becomes a vote after a promotion.
	subject        claim.Digest
	startTime      time.Duration
	narrativeBytes int
	policy         *checker.Policy
	answer         *claim.Form
	tally          *ledger.ClosedTally
	element        *list.Element
}

// Scorer holds the trials and the scores of one process. Its zero value is ready. It is not safe for concurrent use.
type Scorer struct {
	trials map[claim.Digest]*trial
	// oldestFirst holds each *trial.
	oldestFirst    list.List
	narrativeBytes int

	answerCount, abstentionCount, missedCount, scoredCount, divergentCount uint32
	sharedErrorCounts                                                      map[string]uint32
	latencies                                                              []time.Duration
}

func deriveSubject(subject claim.Digest) claim.Digest {
	return sha256.Sum256(append([]byte("quorate trial v1\x00"), subject[:]...))
}

// StartTrials returns the attempts about which to ask the model.
func (s *Scorer) StartTrials(now time.Duration, admitted []*ledger.Attempt) (requested []*ledger.Attempt) {
	if s.trials == nil {
		s.trials, s.sharedErrorCounts = map[claim.Digest]*trial{}, map[string]uint32{}
	}
	for _, attempt := range admitted {
		subject := deriveSubject(attempt.Subject)
		if attempt.Claim == nil || s.trials[subject] != nil || len(s.trials) >= MaxTrialCount || s.narrativeBytes >= maxNarrativeBytes {
			s.missedCount++
			continue
		}
		started := &trial{subject: subject, startTime: now, narrativeBytes: len(attempt.Claim.Narrative), policy: attempt.Policy}
		started.element, s.trials[subject] = s.oldestFirst.PushBack(started), started
		s.narrativeBytes += started.narrativeBytes
		request := *attempt
		request.Subject, request.IsTrial = subject, true
		requested = append(requested, &request)
	}
	return requested
}

// AddReply ignores a vote that no trial awaits.
func (s *Scorer) AddReply(now time.Duration, vote *wire.Vote) {
	replied := s.trials[claim.Digest(vote.Subject)]
	if replied == nil || replied.answer != nil {
		return
	}
	s.latencies = append(s.latencies[max(0, len(s.latencies)+1-latencySampleCount):], now-replied.startTime)
	if replied.answer = new(decision.ParseForm(vote)); replied.answer.Verdict == claim.NoVerdict {
		s.abstentionCount++
	} else {
		s.answerCount++
	}
	s.scoreIfComplete(replied)
}

// AddTallies takes the tallies that one commit has closed.
func (s *Scorer) AddTallies(tallies []ledger.ClosedTally) {
	for _, closed := range tallies {
		if decided := s.trials[deriveSubject(closed.Subject)]; decided != nil {
			decided.tally = &closed
			s.scoreIfComplete(decided)
		}
	}
}

func (s *Scorer) scoreIfComplete(t *trial) {
	if t.answer == nil || t.tally == nil {
		return
	}
	s.removeTrial(t)
	result := &t.tally.Result
	if t.answer.Verdict == claim.NoVerdict || result.Outcome == claim.Abort {
		return
	}
	s.scoredCount++
	hasOtherVerdict := t.answer.Verdict != result.Form.Verdict
	if !hasOtherVerdict && (result.Outcome == claim.VerdictCommit || decision.Agree(t.answer, &result.Form, t.policy)) {
		return
	}
	s.divergentCount++
	for family, answers := range t.tally.AnswersByFamily {
		// This is the condition under which two rivals contest a commit.
		if slices.ContainsFunc(answers, func(other claim.Form) bool {
			return hasOtherVerdict && other.Verdict == t.answer.Verdict || decision.Agree(t.answer, &other, t.policy) && !decision.Agree(&other, &result.Form, t.policy)
		}) {
			s.sharedErrorCounts[family]++
		}
	}
}

func (s *Scorer) removeTrial(t *trial) {
	s.oldestFirst.Remove(t.element)
	delete(s.trials, t.subject)
	s.narrativeBytes -= t.narrativeBytes
}

// EndTrials ends the trials that started at or before lastStartTime, and returns the subjects of those without a reply.
func (s *Scorer) EndTrials(lastStartTime time.Duration) (canceled []claim.Digest) {
	for s.oldestFirst.Len() > 0 {
		oldest := s.oldestFirst.Front().Value.(*trial)
		if oldest.startTime > lastStartTime {
			break
		}
		if s.removeTrial(oldest); oldest.answer == nil {
			s.missedCount++
			canceled = append(canceled, oldest.subject)
		}
	}
	return canceled
}

// BuildReport lists the shared errors in the order of the families of membership.
func (s *Scorer) BuildReport(membership *cluster.Membership) *wire.LearnerReport {
	report := &wire.LearnerReport{
		AnswerCount: s.answerCount, AbstentionCount: s.abstentionCount, MissedCount: s.missedCount, ScoredCount: s.scoredCount, DivergentCount: s.divergentCount,
	}
	for _, family := range membership.GetFamilyNames() {
		report.SharedErrorCounts = append(report.SharedErrorCounts, s.sharedErrorCounts[family])
	}
	if sorted := slices.Sorted(slices.Values(s.latencies)); len(sorted) > 0 {
		report.MedianLatencyMs, report.P99LatencyMs = uint32(sorted[len(sorted)/2].Milliseconds()), uint32(sorted[len(sorted)*99/100].Milliseconds())
	}
	return report
}
