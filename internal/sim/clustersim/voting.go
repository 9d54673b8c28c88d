package clustersim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const initialMaxPayoutCents = 1_000_000

// votingStrategy is how a Byzantine replica votes.
type votingStrategy int

const (
	// voteWithDivergent joins the wrong verdict whenever honest replicas may give it too.
	voteWithDivergent votingStrategy = iota
	voteNever
	voteInvalid
)

// buildPolicy returns a policy that caps the payout. Honest votes are near the cap, so a vote
// under one policy fails the checker of a lower one.
func buildPolicy(maxPayoutCents int64) []byte {
	return fmt.Appendf(nil, `{"version": 1, "max_attempts": 3, "tolerance": {"minimum_cents": 100, "basis_points": 200},
		"rules": [{"name": "payout_cap", "verdict": "approve", "expression": "payout_cents <= %d"}],
		"codes": [{"code": "COVERED", "verdict": "approve"}, {"code": "EXCLUDED", "verdict": "deny"}]}`, maxPayoutCents)
}

// computeVerdicts returns the verdict of each replica's model on one attempt, and whether the
// attempt is one on which models diverge. Approve is the right verdict.
func (s *simulation) computeVerdicts(claimDigest claim.Digest) (verdicts []claim.Verdict, isAmbiguous bool) {
	random := rand.New(rand.NewPCG(s.options.Seed, binary.BigEndian.Uint64(claimDigest[:])))
	divergence := drawElement(random, []float64{0, 0, 0, 0, 0.15, 0.4})
	for range s.parameters.replicaCount {
		switch draw := random.Float64(); {
		case draw < divergence:
			verdicts = append(verdicts, claim.Deny)
		case draw > 0.97:
			verdicts = append(verdicts, claim.NoVerdict)
		default:
			verdicts = append(verdicts, claim.Approve)
		}
	}
	return verdicts, divergence > 0
}

// scheduleVote answers after a model latency. The amount differs with each call, so a replica
// that asked twice and signed both answers would equivocate.
func (s *simulation) scheduleVote(p *process, attempt *ledger.Attempt) {
	facts := attempt.Claim.GetFacts()
	verdicts, isAmbiguous := s.computeVerdicts(facts.ComputeDigest())
	verdict := verdicts[p.machine.index]
	payoutCents := s.admin.maxPayoutsByPolicy[attempt.Policy.GetDigest()] - s.random.Int64N(100)
	if a := p.machine.adversary; a != nil {
		switch {
		case a.voting == voteNever:
			return
		case a.voting == voteInvalid && s.drawChance(0.2):
			verdict, payoutCents = claim.Approve, 2*initialMaxPayoutCents
		case isAmbiguous:
			verdict = claim.Deny
		}
	}
	vote := &wire.Vote{Subject: attempt.Subject[:], Verdict: uint32(verdict), PromptVersion: "v1"}
	switch verdict {
	case claim.Approve:
		vote.PayoutCents, vote.ReasonCodes = payoutCents, []string{"COVERED"}
	case claim.Deny:
		vote.ReasonCodes = []string{"EXCLUDED"}
	default:
		vote.AbstentionReason = "malformed"
	}
	latency := s.drawDuration(0, 400*time.Millisecond)
	if s.drawChance(0.02) {
		latency = s.drawDuration(0, 2*s.parameters.expiry)
	}
	s.scheduleOnProcess(p, latency, func() {
		s.signed.answers[modelAnswer{p.machine, string(wire.Encode(vote))}] = true
		p.AddVote(vote)
		s.notifyInput(p)
	})
}
