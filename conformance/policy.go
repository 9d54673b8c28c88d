package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// answer is the canonical form of a vote or a commit.
type answer struct {
	Verdict     string   `json:"verdict"`
	PayoutCents int64    `json:"payout_cents"`
	ReasonCodes []string `json:"reason_codes"`
}

type reasonCode struct {
	Code          string `json:"code"`
	Verdict       string `json:"verdict"`
	Requires      string `json:"requires"`
	Informational bool   `json:"informational"`
}

type policy struct {
	digest         string
	MaxAttempts    int `json:"max_attempts"`
	ReleaseTimeout any `json:"release_timeout_ms"`
	Tolerance      struct {
		MinimumCents int64 `json:"minimum_cents"`
		BasisPoints  int64 `json:"basis_points"`
	} `json:"tolerance"`
	Tiers []struct {
		AboveCents int64 `json:"above_cents"`
		Supporters int   `json:"supporters"`
	} `json:"tiers"`
	Rules []struct {
		Name       string `json:"name"`
		Verdict    string `json:"verdict"`
		Expression string `json:"expression"`
	} `json:"rules"`
	Codes []reasonCode `json:"codes"`
	Facts []struct {
		Name     string `json:"name"`
		Required bool   `json:"required"`
	} `json:"facts"`
}

// acceptsFacts reports whether p declares each of facts, and requires no other.
func (p *policy) acceptsFacts(facts map[string]string) bool {
	declaredCount := 0
	for _, declared := range p.Facts {
		if _, isSet := facts[declared.Name]; isSet {
			declaredCount++
		} else if declared.Required {
			return false
		}
	}
	return declaredCount == len(facts)
}

type predicate struct {
	usesPayout bool
	evaluate   func(c *claim, payoutCents int64) bool
}

func (c *claim) isInsideCoveragePeriod() bool {
	return c.Coverage.EffectiveFrom <= c.LossDate && c.LossDate <= c.Coverage.EffectiveTo
}

func (c *claim) computeMaxPayout() int64 {
	return min(c.ClaimedCents, c.Coverage.LimitCents) - c.Coverage.DeductibleCents
}

// predicates restates in Go the CEL expressions of the built-in policy and of docs/reference/policy.md.
var predicates = map[string]predicate{
	"":                  {false, func(*claim, int64) bool { return true }},
	"payout_cents == 0": {true, func(_ *claim, payoutCents int64) bool { return payoutCents == 0 }},
	"coverage.effective_from <= loss_date && loss_date <= coverage.effective_to": {
		false, func(c *claim, _ int64) bool { return c.isInsideCoveragePeriod() }},
	"payout_cents > 0 && payout_cents <= math.least(claimed_cents, coverage.limit_cents) - coverage.deductible_cents": {
		true, func(c *claim, payoutCents int64) bool { return payoutCents > 0 && payoutCents <= c.computeMaxPayout() }},
	"!is_amendment || loss_date == original.loss_date && coverage.type == original.coverage.type": {
		false, func(c *claim, _ int64) bool {
			return c.ID == getOriginalID(c.ID) || c.LossDate == c.History.Original.LossDate && c.Coverage.Type == c.History.Original.Coverage.Type
		}},
	"facts.currency == 'USD'": {false, func(c *claim, _ int64) bool { return c.Facts["currency"] == "USD" }},
	"claimed_cents > coverage.limit_cents": {
		false, func(c *claim, _ int64) bool { return c.ClaimedCents > c.Coverage.LimitCents }},
	"loss_date < coverage.effective_from || loss_date > coverage.effective_to": {
		false, func(c *claim, _ int64) bool { return !c.isInsideCoveragePeriod() }},
	"math.least(claimed_cents, coverage.limit_cents) <= coverage.deductible_cents": {
		false, func(c *claim, _ int64) bool { return c.computeMaxPayout() <= 0 }},
	"coverage.type != 'renters' || payout_cents <= 2000000": {
		true, func(c *claim, payoutCents int64) bool { return c.Coverage.Type != "renters" || payoutCents <= 2000000 }},
}

func parsePolicy(text []byte) (*policy, error) {
	canonicalText, err := canonicalizeJSON(text)
	if err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	p := &policy{digest: formatDigest(hashParts(canonicalText))}
	if err := json.Unmarshal(text, p); err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	var expressions []string
	for _, rule := range p.Rules {
		expressions = append(expressions, rule.Expression)
	}
	for _, code := range p.Codes {
		expressions = append(expressions, code.Requires)
	}
	for _, expression := range expressions {
		if _, isKnown := predicates[expression]; !isKnown {
			return nil, fmt.Errorf("policy expression %q has no Go predicate", expression)
		}
	}
	return p, nil
}

// checkAnswer applies the policy. With isVerdictOnly it skips the payout and the reason codes.
func (p *policy) checkAnswer(c *claim, a answer, isVerdictOnly bool) error {
	if a.Verdict != "approve" && a.Verdict != "deny" {
		return fmt.Errorf("invalid verdict %q", a.Verdict)
	}
	for _, rule := range p.Rules {
		condition := predicates[rule.Expression]
		isSkipped := rule.Verdict != "" && rule.Verdict != a.Verdict || isVerdictOnly && condition.usesPayout
		if !isSkipped && !condition.evaluate(c, a.PayoutCents) {
			return fmt.Errorf("answer %+v fails rule %s", a, rule.Name)
		}
	}
	if isVerdictOnly {
		return nil
	}
	if len(a.ReasonCodes) < 1 || len(a.ReasonCodes) > 16 {
		return fmt.Errorf("answer has %d reason codes, expected 1 to 16", len(a.ReasonCodes))
	}
	for _, name := range a.ReasonCodes {
		if !slices.ContainsFunc(p.Codes, func(code reasonCode) bool {
			return code.Code == name && !code.Informational && (code.Verdict == "" || code.Verdict == a.Verdict) &&
				predicates[code.Requires].evaluate(c, a.PayoutCents)
		}) {
			return fmt.Errorf("reason code %s is not admissible with verdict %s", name, a.Verdict)
		}
	}
	return nil
}

func (p *policy) getThreshold(payoutCents int64, threshold int) int {
	for _, tier := range p.Tiers {
		if payoutCents > tier.AboveCents {
			threshold = max(threshold, tier.Supporters)
		}
	}
	return threshold
}

func (p *policy) getReleaseTimeout() time.Duration {
	switch milliseconds := p.ReleaseTimeout.(type) {
	case nil:
		return 4 * time.Hour
	case float64:
		return time.Duration(milliseconds) * time.Millisecond
	}
	return never
}

// checkDecision checks the members that each outcome must have, the policy and the supporter count.
func (p *policy) checkDecision(c *claim, r *record, quorum int) error {
	committed := answer{Verdict: r.Verdict, ReasonCodes: r.ReasonCodes}
	switch {
	case r.Outcome == abort && r.AbortReason != "" && r.Verdict == "" && r.PayoutCents == nil:
		return nil
	case r.Outcome == verdictCommit && r.PayoutCents == nil:
	case r.Outcome == semanticCommit && r.PayoutCents != nil:
		committed.PayoutCents = *r.PayoutCents
	default:
		return fmt.Errorf("members do not match outcome %q", r.Outcome)
	}
	threshold := p.getThreshold(committed.PayoutCents, quorum)
	if supporterCount := len(slices.Compact(slices.Sorted(slices.Values(r.Supporters)))); supporterCount < threshold {
		return fmt.Errorf("commit has %d supporters, expected at least %d", supporterCount, threshold)
	}
	return p.checkAnswer(c, committed, r.Outcome == verdictCommit)
}
