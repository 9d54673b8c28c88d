package settlement

import (
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// ClosedTally is what a learner compares its own answer with.
type ClosedTally struct {
	Subject         claim.Digest
	Result          decision.Result
	AnswersByFamily map[string][]claim.Form
}

// listClosedTally follows the collection of s.buffers.Observations.
func (s *Settler) listClosedTally(subject claim.Digest, result decision.Result) {
	if !s.ListsClosedTallies {
		return
	}
	closed := ClosedTally{Subject: subject, Result: result, AnswersByFamily: map[string][]claim.Form{}}
	for replica, observed := range s.buffers.Observations {
		if family := s.state.Membership.Replicas[replica].Family; observed.Form.Verdict != claim.NoVerdict {
			closed.AnswersByFamily[family] = append(closed.AnswersByFamily[family], observed.Form)
		}
	}
	s.ClosedTallies = append(s.ClosedTallies, closed)
}

// isComplete reports whether a decided tally has stopped waiting for late first ballots. It waits
// for an unreachable replica as long as a weaker outcome does. The tallies with dissent would otherwise
// close together after all others, which calibration would take for a drift.
func (s *Settler) isComplete(open *tally.Tally) bool {
	awaitedMask := s.state.Conditions.GetPresentMask()
	if open.HasFinalization() {
		awaitedMask = s.state.Conditions.ExpectedMask
	}
	return s.state.IsExpired(open) || open.GetAcceptedMask()&awaitedMask == 0
}

// closeTally judges the late ballots of an emitted tally, gives its votes to calibration and moves it to the audit log.
func (s *Settler) closeTally(open *tally.Tally) error {
	neighbors := &tally.OpenSample{Neighbors: s.tallies.Close(open), Radius: s.state.GetRules().Calibration.OpenSampleRadius, Threshold: s.state.Rule.GetThreshold()}
	s.Closed = append(s.Closed, open.Subject)
	if open.IsOpenCommit {
		if s.OpenCommits == nil {
			s.OpenCommits = map[claim.Digest]uint64{}
		}
		s.OpenCommits[open.Subject] = *open.RecordIndex
	}

	s.observeMissingVotes(open)
	s.recordSupport(open)
	if err := s.legacy.AppendLateDissent(open); err != nil {
		return err
	}
	s.scoreVotes(open, neighbors)
	s.moveTallyToAuditLog(open)
	return nil
}

func (s *Settler) scoreVotes(open *tally.Tally, neighbors *tally.OpenSample) {
	replicaCount := s.state.Membership.GetSize()
	s.buffers.Observations = slices.Grow(s.buffers.Observations[:0], replicaCount)[:replicaCount]
	observations := s.buffers.Observations
	clear(observations)
	decided, _ := s.legacy.SelectRule(open).Evaluate(s.state.BuildRuleInput(open.Input, open, &s.buffers.ballots), open.Policy, &open.Facts)
	for index := range open.CountedVotes {
		switch vote := &open.CountedVotes[index]; {
		case !replicaset.Set(open.GetCastMask()).Contains(int(vote.Replica)):
		case vote.IsSecond:
			observations[vote.Replica].SecondForm = vote.GetForm()
		default:
			observations[vote.Replica] = calibration.Observation{
				Cast: true, Form: vote.GetForm(), PromptVersion: vote.Labels.PromptVersion,
				Sequence:   vote.GetSequence(),
				IsCanceled: vote.Labels.Abstention != nil && vote.Labels.Abstention.Reason == decision.ReasonStoppedAtDecision,
			}
			observed := &observations[vote.Replica]
			observed.AgreesWithCommit = decided.Outcome == claim.SemanticCommit && decision.Agree(&observed.Form, &decided.Form, open.Policy)
		}
	}
	s.listClosedTally(open.Subject, decided)
	if open.FollowsDissent {
		s.state.Calibration.ObserveRepeatedDispute(observations, open.Policy)
		return
	}
	s.records.AppendCalibrationChanges(s.state.Calibration.Observe(observations, open.Policy, neighbors))
}

// observeMissingVotes ignores a tally without a quorum of votes, which says nothing about any one replica.
func (s *Settler) observeMissingVotes(closed *tally.Tally) {
	if bits.OnesCount64(closed.VotedMask) >= s.state.Membership.GetQuorum() {
		for replica := range replicaset.Set(closed.GetMissingMask() & s.state.Conditions.ReachableMask).All() {
			s.state.Replicas[replica].MissedExpiryCount++
		}
	}
}

// moveTallyToAuditLog moves a closed tally from memory to the audit log.
func (s *Settler) moveTallyToAuditLog(closed *tally.Tally) {
	s.state.OpenClaimBytes -= uint64(closed.ClaimBytes)
	s.auditLog.ReleaseClaim(closed.ClaimLocation)
	closed.Votes = s.buffers.votes.ConvertLocations(closed.CountedVotes)
	closed.Tally.Facts, closed.PolicyDigest, closed.ClaimBytes = nil, nil, 0
	s.auditLog.AppendTally(closed.Tally)
}
