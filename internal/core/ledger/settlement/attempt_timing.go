package settlement

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// StampTallies gives the current time to the admissions and the ballots of the running commit. It must follow the
// commit's reports, because the time of an idle committee lags by up to a second before them.
func (s *Settler) StampTallies(attempts []*tally.Attempt) {
	for _, admitted := range attempts {
		if timing := s.tallies.FindBySubject(admitted.Subject).Timing; timing != nil {
			timing.AdmissionTimeMs = s.state.TimeMs
		}
	}
	for _, open := range s.tallies.GetTouched() {
		if timing := open.Timing; timing != nil {
			for replica := range replicaset.Set(open.VotedMask &^ timing.StampedMask).All() {
				timing.BallotMs = append(timing.BallotMs, make([]int64, max(0, replica+1-len(timing.BallotMs)))...)
				timing.BallotMs[replica] = s.state.TimeMs - timing.AdmissionTimeMs
			}
			timing.StampedMask = open.VotedMask
		}
	}
}

// findTrigger returns the event that lets open be decided now. awaitedMask is empty unless the decision holds for every missing ballot.
func (e *evaluation) findTrigger(open *tally.Tally, awaitedMask uint64) claim.Trigger {
	switch missingMask := open.GetMissingMask() & e.state.GetIncludedMask(e.state.Conditions.ExcludedMask); {
	case missingMask == 0:
		return claim.AllBallots
	case awaitedMask != 0:
		return claim.ConclusiveTally
	case e.state.IsExpired(open):
		return claim.Expiry
	case missingMask&e.state.Conditions.ExpectedMask == 0:
		return claim.ExpectedBallots
	}
	return claim.AnswerWindow
}

// buildTiming returns nil if open has no timing, or was admitted before the committee had a time.
func buildTiming(open *tally.Tally, ballots []decision.Ballot) *claim.Timing {
	stored := open.Timing
	if stored.GetAdmissionTimeMs() == 0 {
		return nil
	}
	timing := &claim.Timing{
		AdmissionTime: replicated.ConvertMilliseconds(stored.AdmissionTimeMs), BallotMilliseconds: make([]int64, len(ballots)), Trigger: claim.Trigger(stored.Trigger),
	}
	if stored.AdmissionQueueTimeMs != 0 {
		timing.LineMilliseconds = stored.AdmissionTimeMs - stored.AdmissionQueueTimeMs
	}
	for replica := range ballots {
		switch {
		case ballots[replica].Status == decision.NonVoting:
			timing.BallotMilliseconds[replica] = claim.NoVoter
		case replicaset.Set(open.Input.CastMask).Contains(replica):
			timing.BallotMilliseconds[replica] = stored.BallotMs[replica]
		default:
			timing.BallotMilliseconds[replica] = claim.NoBallot
		}
	}
	return timing
}
