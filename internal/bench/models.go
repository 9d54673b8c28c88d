package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// compareWithModels adds the figures that need the simulator's draws.
func (r *run) compareWithModels(report *Report, decided []*history.Attempt) {
	sampler := simmodel.NewSampler(r.Scenario)
	// The recorder has validated the membership, and init the rule.
	membership, _ := r.target.config.NewMembership(0)
	rule, _ := decision.NewRule(membership.GetFamilyIndexes())
	r.countContestedCommits(report, decided, sampler)
	var overheads []time.Duration
	for _, attempt := range decided {
		policy := r.recorder.GetPolicy(attempt.Decision.PolicyDigest)
		if policy == nil || !attempt.Decision.IsCommit() {
			continue
		}
		effect := attempt.Decision.GetEffect()
		committed, reference := effect.GetForm(), sampler.GetReference(attempt.Facts)
		isMismatch := committed.Verdict != reference.Verdict || effect.Outcome == claim.SemanticCommit && !decision.Agree(&committed, &reference, policy)
		if attempt.Decision.Outcome == claim.SemanticCommit {
			modelLatency := findDecidingLatency(sampler, rule, policy, membership.GetSize(), attempt)
			if !attempt.IsBulk && !r.hasUndrawnSupporter(sampler, attempt) {
				overheads = append(overheads, attempt.DecidedAt-attempt.ScheduledAt-modelLatency)
			}
		}
		if isMismatch {
			report.ReferenceMismatches++
			if attempt.Decision.HasSetTotal() {
				report.OverpaidCents += max(committed.PayoutCents-reference.PayoutCents, 0)
			}
		}
	}
	report.Overhead = computePercentiles(overheads)
}

// hasUndrawnSupporter reports whether a supporter's ballot differs from its draw, as that of a liar can. The
// draws do not determine the model time then.
func (r *run) hasUndrawnSupporter(sampler *simmodel.Sampler, attempt *history.Attempt) bool {
	committed := attempt.Decision.GetForm()
	return slices.ContainsFunc(attempt.Decision.Supporters, func(replica int) bool {
		return !decision.Agree(new(sampler.DrawAnswer(attempt.Facts, replica, attempt.SentAt).Form), &committed, r.target.policy)
	})
}

// findDecidingLatency returns the model latency of the vote that decided a semantic commit. That
// is the slowest supporter's, unless the commit then had to wait for a dissent or an abstention.
// Those are not in the decision, so the rule is replayed on the simulator's draws.
func findDecidingLatency(sampler *simmodel.Sampler, rule *decision.Rule, policy *checker.Policy, replicaCount int, attempt *history.Attempt) time.Duration {
	type vote struct {
		replica int
		latency time.Duration
		form    claim.Form
	}
	var (
		otherVotes       []vote
		supporterLatency time.Duration
		askedAt          = attempt.SentAt
		input            = decision.Input{Ballots: make([]decision.Ballot, replicaCount)}
	)
	for replica := range input.Ballots {
		latency := sampler.DrawLatency(attempt.Facts, replica, askedAt)
		if slices.Contains(attempt.Decision.Supporters, replica) {
			input.Ballots[replica] = decision.Ballot{Cast: true, Form: attempt.Decision.GetForm()}
			supporterLatency = max(supporterLatency, latency)
			continue
		}
		input.Ballots[replica].Awaited = true
		if answer := sampler.DrawAnswer(attempt.Facts, replica, askedAt); (answer.Divergent || answer.Malformed) && latency < attempt.DecidedAt-attempt.SentAt {
			otherVotes = append(otherVotes, vote{replica, latency, answer.Form})
		}
	}
	slices.SortFunc(otherVotes, func(a, b vote) int { return cmp.Compare(a.latency, b.latency) })
	decidingLatency := supporterLatency
	for _, next := range otherVotes {
		if _, isCertain := rule.Evaluate(input, policy, attempt.Facts); isCertain {
			break
		}
		input.Ballots[next.replica] = decision.Ballot{Cast: true, Form: next.form}
		decidingLatency = max(decidingLatency, next.latency)
	}
	return decidingLatency
}
