package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// stampTallies gives the current time to the admissions and the ballots of the running commit. It must follow the
// commit's reports, because the time of an idle committee lags by up to a second before them.
func (e *execution) stampTallies() {
	for _, admitted := range e.effects.Admitted {
		if timing := e.talliesBySubject[admitted.Subject].Timing; timing != nil {
			timing.AdmissionTimeMs = e.state.TimeMs
		}
	}
	for _, open := range e.touched {
		if timing := open.Timing; timing != nil {
			for replica := range replicaset.Set(open.votedMask &^ timing.StampedMask).All() {
				timing.BallotMs = append(timing.BallotMs, make([]int64, max(0, replica+1-len(timing.BallotMs)))...)
				timing.BallotMs[replica] = e.state.TimeMs - timing.AdmissionTimeMs
			}
			timing.StampedMask = open.votedMask
		}
	}
}

// newTallyTiming returns nil if the active rules record no timing.
func (l *Ledger) newTallyTiming() *wire.TallyTiming {
	if !l.GetRules().Ledger.RecordsTiming {
		return nil
	}
	return &wire.TallyTiming{}
}

// findTrigger returns the event that lets open be decided now. awaitedMask is empty unless the decision holds for every missing ballot.
func (e *evaluation) findTrigger(open *tally, awaitedMask uint64) claim.Trigger {
	switch missingMask := open.getMissingMask() & e.getIncludedMask(e.conditions.excludedMask); {
	case missingMask == 0:
		return claim.AllBallots
	case awaitedMask != 0:
		return claim.ConclusiveTally
	case e.isExpired(open):
		return claim.Expiry
	case missingMask&e.conditions.expectedMask == 0:
		return claim.ExpectedBallots
	}
	return claim.AnswerWindow
}

// buildTiming returns nil if open has no timing, or was admitted before the committee had a time.
func buildTiming(open *tally, ballots []decision.Ballot) *claim.Timing {
	stored := open.Timing
	if stored.GetAdmissionTimeMs() == 0 {
		return nil
	}
	timing := &claim.Timing{
		AdmissionTime: convertMilliseconds(stored.AdmissionTimeMs), BallotMilliseconds: make([]int64, len(ballots)), Trigger: claim.Trigger(stored.Trigger),
	}
	if stored.AdmissionQueueTimeMs != 0 {
		timing.LineMilliseconds = stored.AdmissionTimeMs - stored.AdmissionQueueTimeMs
	}
	for replica := range ballots {
		switch {
		case ballots[replica].Status == decision.NonVoting:
			timing.BallotMilliseconds[replica] = claim.NoVoter
		case hasReplica(open.Input.CastMask, replica):
			timing.BallotMilliseconds[replica] = stored.BallotMs[replica]
		default:
			timing.BallotMilliseconds[replica] = claim.NoBallot
		}
	}
	return timing
}
