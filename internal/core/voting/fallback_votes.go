package voting

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// fallbackStep is the step of the reported ages at seven eighths of the expiry. The last eighth covers
// the interval of the status messages and the ordering of a vote.
const fallbackStep = expiryStepCount*7/8 - 1

// A vote that names no rationale loses it for good. It is released only after rounds have continued for minOrderingDuration
// without its dispersal, so that a partition or a pause, which stops both, releases none.
const minOrderingDuration = 3 * time.Second

// AddFallbackVote takes a first ballot whose rationale no quorum has stored yet, and replaces an earlier one of its subject.
// It is cast instead of the ballot of AddVote only if it is a dissent that would otherwise miss the expiry.
func (p *Participant) AddFallbackVote(vote *wire.Vote) {
	subject := claim.Digest(vote.Subject)
	ballots := p.ballots[subject]
	if ballots == nil || ballots.first.request == nil || vote.Ordinal != decision.FirstOrdinal {
		return
	}
	if ballots.fallbackVote == nil {
		p.fallbackSubjects, ballots.fallbackTime = append(p.fallbackSubjects, subject), p.clock.GetLastReading()
	}
	ballots.fallbackVote = vote
}

// releaseFallbackVotes takes the result of listHonestWatermarks for the expiry, because a stall of dispersal stops the
// replica's own timer. It releases no vote that could support a semantic commit.
func (p *Participant) releaseFallbackVotes(ageWatermarks []uint64) {
	p.fallbackSubjects = slices.DeleteFunc(p.fallbackSubjects, func(subject claim.Digest) bool {
		ballots := p.ballots[subject]
		if ballots == nil || ballots.first.request == nil || ballots.fallbackVote == nil {
			return true
		}
		if len(ballots.fallbackVote.RationaleDigest) == 0 && p.roundTime < max(ballots.fallbackTime, p.interruptionTime)+minOrderingDuration {
			return false
		}
		// The timers of the peers include the holds that their reported ages omit.
		step := fallbackStep - int((p.omittedDuration-ballots.omittedDuration)*expiryStepCount/p.config.Expiry)
		isDue := step < 0 || len(ageWatermarks) > step && ballots.first.admissionIndex < ageWatermarks[step]
		if isDue && p.ledger.IsMinorityAnswer(subject, decision.ParseForm(ballots.fallbackVote)) {
			p.AddVote(ballots.fallbackVote)
			ballots.isFallbackCast = true
		}
		return ballots.isFallbackCast
	})
}
