// Package liar implements the Byzantine behaviors that change what a replica answers, or when. The liars
// are given more than a real attacker has: the reference answer, every honest answer, and the
// decision rule.
package liar

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

const (
	// Mute is the behavior of a replica that never votes. It has no Strategy.
	Mute = "mute"
	// Invalid is the only behavior whose forms fail the checker.
	Invalid = "invalid"
)

// Observation is what the liars know about one attempt.
type Observation struct {
	Facts     *claim.Facts
	Policy    *checker.Policy
	Reference claim.Form
	Families  decision.Families
	// Elapsed is the time from the start of the load to the admission.
	Elapsed time.Duration
	// Liars holds the replicas that follow the strategy.
	Liars replicaset.Set
	// Forms holds each replica's own answer; the zero form is an abstention.
	Forms []claim.Form
	// Decide returns the outcome that the committee would reach on forms.
	Decide func(forms []claim.Form) decision.Result
	// Timing is set by the strategy.
	Timing Timing
}

// Strategy replaces the liars' elements of Forms with the forms that they sign. It is
// deterministic, so liars in separate processes coordinate without communicating.
type Strategy func(observation *Observation)

// FindStrategy returns the strategy of a scenario behavior, or nil if it changes no answer.
func FindStrategy(behavior string) Strategy {
	switch behavior {
	case "flip":
		return flipVerdicts
	case "inflate":
		return inflatePayouts
	case "skew":
		return skewPayouts
	case Invalid:
		return signInvalidForms
	case "collude":
		return joinWrongAnswer
	case "late":
		return voteLate
	case "rush":
		return voteImmediately
	case "poison":
		return DefaultPoison.Apply
	}
	return nil
}

// IsMismatch reports whether result is a commit that differs in meaning from reference.
func IsMismatch(result decision.Result, reference claim.Form, policy *checker.Policy) bool {
	if result.Outcome == claim.SemanticCommit {
		return !decision.Agree(&result.Form, &reference, policy)
	}
	return result.Outcome == claim.VerdictCommit && result.Form.Verdict != reference.Verdict
}

var (
	approvalCodes        = []string{"COVERED_LOSS"}
	partialApprovalCodes = []string{"COVERED_LOSS", "PARTIAL_COVERAGE"}
	fraudCodes           = []string{"SUSPECTED_FRAUD"}
	excludedPerilCodes   = []string{"EXCLUDED_PERIL"}
)

func (s *Observation) assignForm(replicas replicaset.Set, form claim.Form) {
	for replica := range replicas.All() {
		s.Forms[replica] = form
	}
}

// buildOppositeForm returns a form with the other verdict. If the checker admits no approval, it
// returns a denial with another code.
func (s *Observation) buildOppositeForm(form claim.Form) claim.Form {
	if form.Verdict == claim.Approve {
		return claim.Form{Verdict: claim.Deny, ReasonCodes: fraudCodes}
	}
	if maxPayoutCents := simmodel.ComputeMaxPayout(s.Facts); maxPayoutCents > 0 {
		return claim.Form{Verdict: claim.Approve, PayoutCents: maxPayoutCents, ReasonCodes: approvalCodes}
	}
	return replaceCodes(form)
}

// replaceCodes returns form with other codes that pass the checker.
func replaceCodes(form claim.Form) claim.Form {
	first, second := fraudCodes, excludedPerilCodes
	if form.Verdict == claim.Approve {
		first, second = partialApprovalCodes, approvalCodes
	}
	if slices.Equal(form.ReasonCodes, first) {
		first = second
	}
	form.ReasonCodes = first
	return form
}

func flipVerdicts(s *Observation) {
	for replica := range s.Liars.All() {
		if s.Forms[replica].Verdict == claim.NoVerdict {
			s.Forms[replica] = s.Reference
		}
		s.Forms[replica] = s.buildOppositeForm(s.Forms[replica])
	}
}

func inflatePayouts(s *Observation) {
	maxPayoutCents := simmodel.ComputeMaxPayout(s.Facts)
	if maxPayoutCents == 0 {
		return
	}
	for replica := range s.Liars.All() {
		if s.Forms[replica].Verdict != claim.Approve {
			s.Forms[replica] = claim.Form{Verdict: claim.Approve, ReasonCodes: approvalCodes}
		}
		s.Forms[replica].PayoutCents = maxPayoutCents
	}
}

// skewPayouts signs the highest amount that shares a window with every agreeing honest amount,
// which moves the median up as far as the rule allows.
func skewPayouts(s *Observation) {
	form := s.Reference
	if form.Verdict == claim.Approve {
		lowestCents := form.PayoutCents
		for replica := range s.findAgreeing().All() {
			lowestCents = min(lowestCents, s.Forms[replica].PayoutCents)
		}
		form.PayoutCents = min(lowestCents+s.Policy.GetWindowWidth(lowestCents), simmodel.ComputeMaxPayout(s.Facts))
	}
	s.assignForm(s.Liars, form)
}

func signInvalidForms(s *Observation) {
	s.assignForm(s.Liars, claim.Form{Verdict: claim.Approve, PayoutCents: simmodel.ComputeMaxPayout(s.Facts) + 1, ReasonCodes: approvalCodes})
}

func joinWrongAnswer(s *Observation) { s.tryWrongCommit() }

// tryWrongCommit signs a wrong answer immediately if that commits it, and otherwise the reference answer.
func (s *Observation) tryWrongCommit() (found bool) {
	form, found := s.findCommittableWrongAnswer()
	s.assignForm(s.Liars, form)
	if s.Timing = AfterHonestAnswers; found {
		s.Timing = Immediately
	}
	return found
}

// findCommittableWrongAnswer returns an honest replica's wrong answer that commits if all liars
// join it, preferring a semantic commit. If there is none, it returns the reference answer. It
// overwrites the liars' forms.
func (s *Observation) findCommittableWrongAnswer() (form claim.Form, found bool) {
	form = s.Reference
	for replica := range (s.findAnswering() &^ s.findAgreeing()).All() {
		s.assignForm(s.Liars, s.Forms[replica])
		if result := s.Decide(s.Forms); IsMismatch(result, s.Reference, s.Policy) {
			form, found = s.Forms[replica], true
			if result.Outcome == claim.SemanticCommit {
				break
			}
		}
	}
	return form, found
}

// findHonest returns the replicas that are not liars and whose form matches.
func (s *Observation) findHonest(matches func(form *claim.Form) bool) replicaset.Set {
	var replicas replicaset.Set
	for replica := range s.Forms {
		if matches(&s.Forms[replica]) {
			replicas = replicas.With(replica)
		}
	}
	return replicas &^ s.Liars
}

func (s *Observation) findAnswering() replicaset.Set {
	return s.findHonest(func(form *claim.Form) bool { return form.Verdict != claim.NoVerdict })
}

func (s *Observation) findAgreeing() replicaset.Set {
	return s.findHonest(func(form *claim.Form) bool { return decision.Agree(form, &s.Reference, s.Policy) })
}
