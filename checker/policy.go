// Package checker decides whether a canonical form is admissible for a claim
// under a policy. The result is a pure function of those three values, so a
// signed vote that fails it is evidence that anyone can verify offline.
package checker

import (
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
)

const (
	// MaxPolicyBytes is the maximum size of a policy document.
	MaxPolicyBytes = 64 << 10

	policyVersion           = 1
	maxRuleCount            = 64
	maxTierCount            = 16
	maxSupporters           = 64
	basisPointsPerUnit      = 10_000
	maxToleranceBasisPoints = 1_000
)

// Tier requires at least Supporters supporters for a payout above AboveCents.
// The decision rule uses the maximum of Supporters and its own threshold, so a
// tier never lowers the threshold.
type Tier struct {
	AboveCents int64 `json:"above_cents"`
	Supporters int   `json:"supporters"`
}

type tolerance struct {
	MinimumCents int64 `json:"minimum_cents"`
	BasisPoints  int64 `json:"basis_points"`
}

// Rule is a CEL expression that every form with the given verdict must satisfy.
type Rule struct {
	Name string `json:"name"`
	// Verdict restricts the rule to one verdict; NoVerdict applies it to both.
	Verdict    claim.Verdict `json:"verdict,omitzero"`
	Expression string        `json:"expression"`
}

type policyDefinition struct {
	Version     int        `json:"version"`
	MaxAttempts int        `json:"max_attempts"`
	Tolerance   *tolerance `json:"tolerance"`
	Tiers       []Tier     `json:"tiers"`
	Rules       []Rule     `json:"rules"`
	Codes       []Code     `json:"codes"`
}

// Policy is a compiled policy document. It is immutable and safe for concurrent
// use; callers must not modify the slices that its methods return.
type Policy struct {
	definition policyDefinition
	document   []byte
	digest     claim.Digest
	rules      []*compiledRule
	// codes maps every code and every alias to its entry.
	codes map[string]*catalogueEntry
}

//go:embed default_policy.json
var defaultDocument []byte

var loadDefaultPolicy = sync.OnceValue(func() *Policy {
	policy, err := ParsePolicy(defaultDocument)
	if err != nil {
		panic(err)
	}
	return policy
})

// GetDefaultPolicy returns the policy that a new cluster starts with.
func GetDefaultPolicy() *Policy { return loadDefaultPolicy() }

// ParsePolicy validates and compiles a JSON policy document.
func ParsePolicy(document []byte) (*Policy, error) {
	policy := &Policy{}
	if err := policy.loadDocument(document); err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	return policy, nil
}

func (p *Policy) loadDocument(document []byte) error {
	if len(document) > MaxPolicyBytes {
		return fmt.Errorf("document has %d bytes; the limit is %d", len(document), MaxPolicyBytes)
	}
	if err := json.Unmarshal(document, &p.definition, json.RejectUnknownMembers(true)); err != nil {
		return convertDecodeError(err)
	}
	if err := p.definition.validateFields(); err != nil {
		return err
	}
	canonical, err := json.Marshal(&p.definition)
	if err != nil {
		return err
	}
	if err := (*jsontext.Value)(&canonical).Canonicalize(); err != nil {
		return err
	}
	if len(canonical) > MaxPolicyBytes {
		return fmt.Errorf("canonical document has %d bytes; the limit is %d", len(canonical), MaxPolicyBytes)
	}
	p.document, p.digest = canonical, sha256.Sum256(canonical)

	compiler := newRuleCompiler()
	for index, definition := range p.definition.Rules {
		compiled, err := compiler.compileRule("rule "+definition.Name, definition.Verdict, definition.Expression)
		if err != nil {
			return fmt.Errorf("rules[%d] (%s): %w", index, definition.Name, err)
		}
		p.rules = append(p.rules, compiled)
	}
	p.codes, err = compileCatalogue(p.definition.Codes, compiler)
	return err
}

func (d *policyDefinition) validateFields() error {
	switch {
	case d.Version != policyVersion:
		return fmt.Errorf("version must be %d, got %d", policyVersion, d.Version)
	case d.MaxAttempts < 1 || d.MaxAttempts > claim.MaxAttempt:
		return fmt.Errorf("max_attempts must be between 1 and %d, got %d", claim.MaxAttempt, d.MaxAttempts)
	case d.Tolerance == nil:
		return errors.New("tolerance is required")
	case d.Tolerance.MinimumCents < 0 || d.Tolerance.MinimumCents > claim.MaxCents:
		return fmt.Errorf("tolerance.minimum_cents must be between 0 and %d, got %d", int64(claim.MaxCents), d.Tolerance.MinimumCents)
	case d.Tolerance.BasisPoints < 0 || d.Tolerance.BasisPoints > maxToleranceBasisPoints:
		return fmt.Errorf("tolerance.basis_points must be between 0 and %d, got %d", maxToleranceBasisPoints, d.Tolerance.BasisPoints)
	case len(d.Tiers) > maxTierCount:
		return fmt.Errorf("tiers must have at most %d entries, got %d", maxTierCount, len(d.Tiers))
	case len(d.Rules) == 0 || len(d.Rules) > maxRuleCount:
		return fmt.Errorf("rules must have 1 to %d entries, got %d", maxRuleCount, len(d.Rules))
	}
	previous := Tier{AboveCents: -1}
	for index, tier := range d.Tiers {
		if tier.AboveCents <= previous.AboveCents || tier.AboveCents > claim.MaxCents {
			return fmt.Errorf("tiers[%d].above_cents must be between %d and %d, got %d", index, previous.AboveCents+1, int64(claim.MaxCents), tier.AboveCents)
		}
		if tier.Supporters <= previous.Supporters || tier.Supporters > maxSupporters {
			return fmt.Errorf("tiers[%d].supporters must be between %d and %d, got %d", index, previous.Supporters+1, maxSupporters, tier.Supporters)
		}
		previous = tier
	}
	for index, definition := range d.Rules {
		if !ruleNamePattern.MatchString(definition.Name) {
			return fmt.Errorf("rules[%d].name must match %s, got %.64q", index, ruleNamePattern, definition.Name)
		}
		if slices.ContainsFunc(d.Rules[:index], func(other Rule) bool { return other.Name == definition.Name }) {
			return fmt.Errorf("rules[%d].name %q is a duplicate", index, definition.Name)
		}
	}
	return nil
}

// GetDocument returns the policy as canonical JSON (RFC 8785).
func (p *Policy) GetDocument() []byte { return p.document }

// GetDigest returns the SHA-256 digest of GetDocument.
func (p *Policy) GetDigest() claim.Digest { return p.digest }

// GetMaxAttempts returns the highest attempt number that the ledger admits.
func (p *Policy) GetMaxAttempts() int { return p.definition.MaxAttempts }

// GetTiers returns the payout tiers. Both of their fields strictly increase.
func (p *Policy) GetTiers() []Tier { return p.definition.Tiers }

// GetWindowWidth returns the maximum difference in cents between agreeing
// payouts, of which the lowest is lowestCents.
func (p *Policy) GetWindowWidth(lowestCents int64) int64 {
	lowestCents = min(max(lowestCents, 0), claim.MaxCents)
	return max(p.definition.Tolerance.MinimumCents, lowestCents*p.definition.Tolerance.BasisPoints/basisPointsPerUnit)
}

// GetRules returns the rules in document order.
func (p *Policy) GetRules() []Rule { return p.definition.Rules }
