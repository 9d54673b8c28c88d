package frontier

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// attempt is one submitted claim with the truth about it.
type attempt struct {
	facts      claim.Facts
	admittedAt time.Duration
	reference  claim.Form
	// answers holds each model's answer, whatever its replica signs.
	answers   []claim.Form
	latencies []time.Duration
	// liars holds, by behavior, the replicas that have it when their model answers.
	liars map[string]replicaset.Set
	// silent holds the replicas that cast no vote.
	silent replicaset.Set
}

// submitClaim gives the next claim and its votes to the ledger, and to the comparison rules.
func (r *run) submitClaim() {
	submitted := simmodel.GenerateClaim(r.Scenario.Seed, uint64(r.report.ClaimCount), 16)
	r.report.ClaimCount++
	r.driver.addSubmission(submitted)

	elapsed, replicaCount := r.driver.getElapsed(), len(r.abstainingCounts)
	open := &attempt{
		facts: submitted.GetFacts(), admittedAt: elapsed, answers: make([]claim.Form, replicaCount),
		latencies: make([]time.Duration, replicaCount), liars: map[string]replicaset.Set{},
	}
	open.reference = r.sampler.GetReference(&open.facts)
	r.undecided[submitted.ID], r.box.facts = open, &open.facts
	promptVersions := make([]string, replicaCount)
	for replica := range replicaCount {
		answer := r.sampler.DrawAnswer(&open.facts, replica, elapsed)
		open.answers[replica], promptVersions[replica] = answer.Form, answer.PromptVersion
		open.latencies[replica] = r.sampler.DrawLatency(&open.facts, replica, elapsed)
		for _, adversary := range r.Scenario.Adversaries {
			if slices.Contains(adversary.Replicas, replica) && adversary.IsActive(elapsed+open.latencies[replica]) {
				open.liars[adversary.Behavior] = open.liars[adversary.Behavior].With(replica)
			}
		}
	}
	open.silent = r.driver.stopped | open.liars[liar.Mute]

	forms, isRuleSpecific := r.chooseForms(open, func(forms []claim.Form) decision.Result {
		r.box.loadForms(forms)
		result, _ := r.rule.Evaluate(decision.Input{Ballots: r.box.ballots}, r.box.policy, &open.facts)
		return result
	})
	r.sendVotes(open, forms, promptVersions)

	r.box.loadForms(dropInvalidForms(open, forms))
	for index := range r.comparisons {
		rule := &r.comparisons[index]
		if isRuleSpecific {
			forms, _ = r.chooseForms(open, func(forms []claim.Form) decision.Result {
				r.box.loadForms(forms)
				return rule.decideOutcome(&r.box)
			})
			r.box.loadForms(dropInvalidForms(open, forms))
		}
		r.countOutcome(&r.report.Rules[index+1], open, rule.decideOutcome(&r.box))
	}
}

// chooseForms returns what each replica signs if the liars expect the rule decide, and whether
// they consulted that rule.
func (r *run) chooseForms(open *attempt, decide func([]claim.Form) decision.Result) (forms []claim.Form, isRuleSpecific bool) {
	observation := &liar.Observation{
		Facts: &open.facts, Policy: r.box.policy, Reference: open.reference, Families: r.box.families, Forms: slices.Clone(open.answers),
		Decide: func(forms []claim.Form) decision.Result {
			isRuleSpecific = true
			return decide(forms)
		},
	}
	for replica := range open.silent.All() {
		observation.Forms[replica] = claim.Form{}
	}
	var applied replicaset.Set
	for _, adversary := range r.Scenario.Adversaries {
		observation.Liars = open.liars[adversary.Behavior] &^ open.silent &^ applied
		applied |= observation.Liars
		switch {
		case observation.Liars == 0:
		case adversary.Behavior == "poison" && r.Poison != nil:
			r.Poison.Apply(observation)
		default:
			liar.FindStrategy(adversary.Behavior)(observation)
		}
	}
	return observation.Forms, isRuleSpecific
}

// dropInvalidForms gives the comparison rules the protection of the checker too.
func dropInvalidForms(open *attempt, forms []claim.Form) []claim.Form {
	for replica := range open.liars[liar.Invalid].All() {
		forms[replica] = claim.Form{}
	}
	return forms
}

func (r *run) sendVotes(open *attempt, forms []claim.Form, promptVersions []string) {
	var waiting replicaset.Set
	for behavior, liars := range open.liars {
		if liar.IsWaitingBehavior(behavior) {
			waiting |= liars
		}
	}
	latencies := open.latencies
	var honestLatency time.Duration
	for replica := range forms {
		if !waiting.Contains(replica) {
			honestLatency = max(honestLatency, latencies[replica])
		}
	}
	subject := claim.ComputeSubject(open.facts.ComputeDigest(), open.facts.Attempt, r.box.policy.GetDigest())
	for replica, form := range forms {
		if waiting.Contains(replica) {
			latencies[replica] = max(latencies[replica], honestLatency)
		}
		if !open.silent.Contains(replica) {
			r.driver.addVote(replica, &wire.Vote{
				Ordinal: 1, RulesVersion: 2,
				Subject: subject[:], Verdict: uint32(form.Verdict), PayoutCents: form.PayoutCents,
				ReasonCodes: form.ReasonCodes, PromptVersion: promptVersions[replica],
			}, latencies[replica])
		}
	}
}
