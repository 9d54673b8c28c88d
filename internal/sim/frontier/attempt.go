package frontier

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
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
	silent  replicaset.Set
	subject claim.Digest
	// result and hold are those of the newest record.
	result decision.Result
	hold   claim.Hold
}

// submitClaim gives the next claim and its votes to the ledger, and to the comparison rules.
func (r *run) submitClaim() {
	submitted := simmodel.GenerateClaim(r.Scenario.Seed, uint64(r.report.ClaimCount), 16)
	r.report.ClaimCount++
	r.pendingCount++
	r.driver.addSubmission(submitted)

	elapsed, replicaCount := r.driver.getElapsed(), len(r.abstainingCounts)
	open := &attempt{
		facts: submitted.GetFacts(), admittedAt: elapsed, answers: make([]claim.Form, replicaCount),
		latencies: make([]time.Duration, replicaCount), liars: map[string]replicaset.Set{},
	}
	open.reference = r.sampler.GetReference(&open.facts)
	open.subject = open.facts.ComputeSubject(r.box.policy.GetDigest())
	r.unfinished[open.facts.ID], r.box.facts = open, &open.facts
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

	forms, timings, isRuleSpecific := r.chooseForms(open, func(forms []claim.Form) decision.Result {
		return liar.PredictOutcome(r.rule, forms, r.box.policy, &open.facts)
	})
	r.sendBallots(open, forms, timings, promptVersions)

	r.box.loadForms(dropInvalidForms(open, forms))
	for index := range r.comparisons {
		rule := &r.comparisons[index]
		if isRuleSpecific {
			forms, _, _ = r.chooseForms(open, func(forms []claim.Form) decision.Result {
				r.box.loadForms(forms)
				return rule.decideOutcome(&r.box)
			})
			r.box.loadForms(dropInvalidForms(open, forms))
		}
		r.countOutcome(&r.report.Rules[index+1], open, rule.decideOutcome(&r.box), "")
	}
}

// chooseForms returns what each replica signs and when, if the liars expect the rule decide, and
// whether they consulted that rule.
func (r *run) chooseForms(open *attempt, decide func([]claim.Form) decision.Result) (forms []claim.Form, timings []liar.Timing, isRuleSpecific bool) {
	timings = make([]liar.Timing, len(open.answers))
	observation := &liar.Observation{
		Facts: &open.facts, Policy: r.box.policy, Reference: open.reference, Elapsed: open.admittedAt, Families: r.box.families, Forms: slices.Clone(open.answers),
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
		observation.Timing = liar.AfterOwnAnswer
		switch {
		case observation.Liars == 0:
		case adversary.Behavior == "poison" && r.Poison != nil:
			r.Poison.Apply(observation)
		default:
			liar.FindStrategy(adversary.Behavior)(observation)
		}
		for replica := range observation.Liars.All() {
			timings[replica] = observation.Timing
		}
	}
	return observation.Forms, timings, isRuleSpecific
}

// dropInvalidForms gives the comparison rules the protection of the checker too.
func dropInvalidForms(open *attempt, forms []claim.Form) []claim.Form {
	for replica := range open.liars[liar.Invalid].All() {
		forms[replica] = claim.Form{}
	}
	return forms
}

func (r *run) sendBallots(open *attempt, forms []claim.Form, timings []liar.Timing, promptVersions []string) {
	var honestLatency time.Duration
	for replica, latency := range open.latencies {
		if timings[replica] == liar.AfterOwnAnswer {
			honestLatency = max(honestLatency, latency)
		}
	}
	for replica, form := range forms {
		if !open.silent.Contains(replica) {
			vote := open.buildVote(form)
			vote.PromptVersion = promptVersions[replica]
			r.driver.addVote(replica, vote, timings[replica].ComputeDelay(open.latencies[replica], honestLatency, r.box.policy.GetAnswerWindow()))
		}
	}
}

func (a *attempt) buildVote(form claim.Form) *wire.Vote {
	return &wire.Vote{
		Subject: a.subject[:], Ordinal: decision.FirstOrdinal, RulesVersion: rules.LatestVersion,
		Verdict: uint32(form.Verdict), PayoutCents: form.PayoutCents, ReasonCodes: form.ReasonCodes,
	}
}
