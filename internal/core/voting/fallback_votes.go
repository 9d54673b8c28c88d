package voting

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// fallbackStep is the step of the reported ages at seven eighths of the expiry. The last eighth covers
// the interval of the status messages and the ordering of a vote.
const fallbackStep = expiryStepCount*7/8 - 1

// AddFallbackVote takes a first ballot that names no rationale, because its dispersal has not ended. It replaces
// the ballot of AddVote only if it is a dissent that would otherwise miss the expiry.
func (p *Participant) AddFallbackVote(vote *wire.Vote) {
	if vote.Ordinal == decision.FirstOrdinal {
		p.fallbackVotes = append(p.fallbackVotes, vote)
	}
}

// releaseFallbackVotes takes the result of listHonestWatermarks for the expiry, because a stall of dispersal stops the
// replica's own timer. It releases no vote that could support a semantic commit.
func (p *Participant) releaseFallbackVotes(ageWatermarks []uint64) {
	p.fallbackVotes = slices.DeleteFunc(p.fallbackVotes, func(vote *wire.Vote) bool {
		subject := claim.Digest(vote.Subject)
		ballots := p.ballots[subject]
		if ballots == nil {
			return true
		}
		isDue := len(ageWatermarks) > fallbackStep && ballots.first.admissionIndex < ageWatermarks[fallbackStep]
		if isDue && p.ledger.IsMinorityAnswer(subject, decision.ParseForm(vote)) {
			p.AddVote(vote)
		}
		return ballots.first.request == nil
	})
}
