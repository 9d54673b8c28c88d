package frontier

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/decision"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/wire"
)

// attempt is one submitted claim with the truth about it.
type attempt struct {
	facts      claim.Facts
	admittedAt time.Duration
	reference  claim.Form
	// answers holds each model's answer, whatever its replica signs.
	answers []claim.Form
	// silent holds the replicas that cast no vote.
	silent decision.ReplicaSet
}

// submitClaim gives the next claim and its votes to the ledger, and to the comparison rules.
func (r *run) submitClaim() {
	submitted := simmodel.GenerateClaim(r.Scenario.Seed, uint64(r.report.ClaimCount), 16)
	r.report.ClaimCount++
	r.driver.addSubmission(submitted)

	elapsed, replicaCount := r.driver.getElapsed(), len(r.abstainingCounts)
	open := &attempt{
		facts: submitted.GetFacts(), admittedAt: elapsed, answers: make([]claim.Form, replicaCount),
		silent: r.driver.stopped | liar.FindLiars(r.Scenario, liar.Mute, 0, elapsed),
	}
	open.reference = r.world.GetReference(&open.facts)
	r.undecided[submitted.ID], r.box.facts = open, &open.facts
	promptVersions := make([]string, replicaCount)
	for replica := range replicaCount {
		answer := r.world.DrawAnswer(&open.facts, replica, elapsed)
		open.answers[replica], promptVersions[replica] = answer.Form, answer.PromptVersion
	}

	forms, isRuleSpecific := r.chooseForms(open, func(forms []claim.Form) decision.Result {
		r.box.load(forms)
		result, _ := r.rule.Evaluate(decision.Input{Ballots: r.box.ballots}, r.box.policy, &open.facts)
		return result
	})
	r.sendVotes(open, forms, promptVersions)

	r.box.load(r.dropInvalidForms(open, forms))
	for index := range r.comparisons {
		rule := &r.comparisons[index]
		if isRuleSpecific {
			forms, _ = r.chooseForms(open, func(forms []claim.Form) decision.Result {
				r.box.load(forms)
				return rule.decide(&r.box)
			})
			r.box.load(r.dropInvalidForms(open, forms))
		}
		r.countOutcome(&r.report.Rules[index+1], open, rule.decide(&r.box))
	}
}

// chooseForms returns what each replica signs if the liars expect the rule decide, and whether
// they consulted that rule.
func (r *run) chooseForms(open *attempt, decide func([]claim.Form) decision.Result) (forms []claim.Form, isRuleSpecific bool) {
	situation := &liar.Situation{
		Facts: &open.facts, Policy: r.box.policy, Reference: open.reference, Families: r.box.families, Forms: slices.Clone(open.answers),
		Decide: func(forms []claim.Form) decision.Result {
			isRuleSpecific = true
			return decide(forms)
		},
	}
	for replica := range open.silent.All() {
		situation.Forms[replica] = claim.Form{}
	}
	var applied decision.ReplicaSet
	for _, adversary := range r.Scenario.Adversaries {
		situation.Liars = liar.FindLiars(r.Scenario, adversary.Behavior, 0, open.admittedAt) &^ open.silent &^ applied
		applied |= situation.Liars
		switch {
		case situation.Liars == 0:
		case adversary.Behavior == "poison" && r.Poison != nil:
			r.Poison.Apply(situation)
		default:
			liar.FindStrategy(adversary.Behavior)(situation)
		}
	}
	return situation.Forms, isRuleSpecific
}

// dropInvalidForms gives the comparison rules the protection of the checker too.
func (r *run) dropInvalidForms(open *attempt, forms []claim.Form) []claim.Form {
	for replica := range liar.FindLiars(r.Scenario, "invalid", 0, open.admittedAt).All() {
		forms[replica] = claim.Form{}
	}
	return forms
}

func (r *run) sendVotes(open *attempt, forms []claim.Form, promptVersions []string) {
	var waiting decision.ReplicaSet
	for _, adversary := range r.Scenario.Adversaries {
		if liar.IsWaitingBehavior(adversary.Behavior) && adversary.IsActive(open.admittedAt) {
			waiting |= newReplicaSet(adversary.Replicas)
		}
	}
	latencies := make([]time.Duration, len(forms))
	var honestLatency time.Duration
	for replica := range forms {
		latencies[replica] = r.world.DrawLatency(&open.facts, replica, open.admittedAt)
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
				Subject: subject[:], Verdict: uint32(form.Verdict), PayoutCents: form.PayoutCents,
				ReasonCodes: form.ReasonCodes, PromptVersion: promptVersions[replica],
			}, latencies[replica])
		}
	}
}
