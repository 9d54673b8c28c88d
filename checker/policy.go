// Package checker decides whether a canonical form is admissible for a claim
// under a policy. The result is a pure function of those three values, so a
// signed vote that fails it is evidence that anyone can verify offline.
package checker

import (
	"cmp"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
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

	defaultAnswerWindowMilliseconds = 8_500
	minAnswerWindowMilliseconds     = 100
	maxAnswerWindowMilliseconds     = 600_000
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
	// These members are omitted when absent, so that a policy without them keeps its digest.
	AnswerWindowMilliseconds int64  `json:"answer_window_ms,omitzero"`
	Facts                    []Fact `json:"facts,omitempty"`
	// ReleaseTimeout is a number of milliseconds, or the string "never".
	ReleaseTimeout jsontext.Value `json:"release_timeout_ms,omitzero"`
}

// Policy is a compiled policy document. It is immutable and safe for concurrent
// use; callers must not modify the slices that its methods return.
type Policy struct {
	releaseTimeout time.Duration
	definition     policyDefinition
	document       []byte
	digest         claim.Digest
	rules          []*compiledRule
	variables      variableSet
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

// ParsePolicy validates and compiles a JSON policy document, which may start with a byte-order mark.
func ParsePolicy(document []byte) (*Policy, error) {
	return parsePolicy(document, policyChecks{limitsCost: true, refusesMessageLiterals: true})
}

// ParsePolicyWithMessageLiterals is ParsePolicy as rules versions 2 and 3 apply it.
func ParsePolicyWithMessageLiterals(document []byte) (*Policy, error) {
	return parsePolicy(document, policyChecks{limitsCost: true})
}

// ParseAdoptedPolicy is ParsePolicy for a document that a committee has already adopted, such as
// the one in a snapshot or behind a certified decision. It does not estimate the cost again, because
// the estimate of an earlier release accepted some documents that the current one refuses.
func ParseAdoptedPolicy(document []byte) (*Policy, error) {
	return parsePolicy(document, policyChecks{})
}

// policyChecks selects the checks that an adopted policy may fail.
type policyChecks struct{ limitsCost, refusesMessageLiterals bool }

func parsePolicy(document []byte, checks policyChecks) (*Policy, error) {
	document = textdecoding.DecodeBytes(document)
	policy := &Policy{}
	if err := policy.loadDocument(document, checks); err != nil {
		return nil, fmt.Errorf("policy: %w", locateError(document, err))
	}
	return policy, nil
}

func (p *Policy) loadDocument(document []byte, checks policyChecks) error {
	// The file around an adopted policy may have been indented since, so only its canonical size counts.
	if isAdopted := checks == (policyChecks{}); !isAdopted && len(document) > MaxPolicyBytes {
		return fmt.Errorf("document has %d bytes; the limit is %d", len(document), MaxPolicyBytes)
	}
	if err := json.Unmarshal(document, &p.definition, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if err := p.definition.validateFields(); err != nil {
		return err
	}
	var err error
	if p.releaseTimeout, err = parseReleaseTimeout(p.definition.ReleaseTimeout); err != nil {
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

	p.variables = newVariableSet(p.definition.Facts)
	compiler, err := newRuleCompiler(p.variables, checks)
	if err != nil {
		return err
	}
	for index, definition := range p.definition.Rules {
		compiled, err := compiler.compileRule(definition.Name, definition.Verdict, definition.Expression)
		if err != nil {
			return newKeyError(fmt.Sprintf("rules[%d]", index), " (%s): %v", definition.Name, err)
		}
		p.rules = append(p.rules, compiled)
	}
	p.codes, err = compileCatalogue(p.definition.Codes, compiler)
	return err
}

func (d *policyDefinition) validateFields() error {
	switch {
	case d.Version != policyVersion:
		return newKeyError("version", " must be %d, got %d", policyVersion, d.Version)
	case d.MaxAttempts < 1 || d.MaxAttempts > claim.MaxAttempt:
		return newKeyError("max_attempts", " must be between 1 and %d, got %d", claim.MaxAttempt, d.MaxAttempts)
	case d.AnswerWindowMilliseconds != 0 && (d.AnswerWindowMilliseconds < minAnswerWindowMilliseconds || d.AnswerWindowMilliseconds > maxAnswerWindowMilliseconds):
		return newKeyError("answer_window_ms", " must be between %d and %d, got %d", minAnswerWindowMilliseconds, maxAnswerWindowMilliseconds, d.AnswerWindowMilliseconds)
	case d.Tolerance == nil:
		return newKeyError("tolerance", " is required")
	case d.Tolerance.MinimumCents < 0 || d.Tolerance.MinimumCents > claim.MaxCents:
		return newKeyError("tolerance.minimum_cents", " must be between 0 and %d, got %d", int64(claim.MaxCents), d.Tolerance.MinimumCents)
	case d.Tolerance.BasisPoints < 0 || d.Tolerance.BasisPoints > maxToleranceBasisPoints:
		return newKeyError("tolerance.basis_points", " must be between 0 and %d, got %d", maxToleranceBasisPoints, d.Tolerance.BasisPoints)
	case len(d.Tiers) > maxTierCount:
		return newKeyError("tiers", " must have at most %d entries, got %d", maxTierCount, len(d.Tiers))
	case len(d.Rules) == 0 || len(d.Rules) > maxRuleCount:
		return newKeyError("rules", " must have 1 to %d entries, got %d", maxRuleCount, len(d.Rules))
	}
	previous := Tier{AboveCents: -1}
	for index, tier := range d.Tiers {
		if tier.AboveCents <= previous.AboveCents || tier.AboveCents > claim.MaxCents {
			return newKeyError(fmt.Sprintf("tiers[%d].above_cents", index), " must be between %d and %d, got %d", previous.AboveCents+1, int64(claim.MaxCents), tier.AboveCents)
		}
		if tier.Supporters <= previous.Supporters || tier.Supporters > maxSupporters {
			return newKeyError(fmt.Sprintf("tiers[%d].supporters", index), " must be between %d and %d, got %d", previous.Supporters+1, maxSupporters, tier.Supporters)
		}
		previous = tier
	}
	for index, definition := range d.Rules {
		if !ruleNamePattern.MatchString(definition.Name) {
			return newKeyError(fmt.Sprintf("rules[%d].name", index), " must match %s, got %.64q", ruleNamePattern, definition.Name)
		}
		if slices.ContainsFunc(d.Rules[:index], func(other Rule) bool { return other.Name == definition.Name }) {
			return newKeyError(fmt.Sprintf("rules[%d].name", index), " %q is a duplicate", definition.Name)
		}
	}
	return validateDeclarations("facts", d.Facts, false)
}

// GetDocument returns the policy as canonical JSON (RFC 8785).
func (p *Policy) GetDocument() []byte { return p.document }

// GetDigest returns the SHA-256 digest of GetDocument.
func (p *Policy) GetDigest() claim.Digest { return p.digest }

// GetMaxAttempts returns the number of aborts by disagreement after which a claim ID gets no further attempt.
func (p *Policy) GetMaxAttempts() int { return p.definition.MaxAttempts }

// GetAnswerWindow returns the time from admission within which every honest vote counts.
func (p *Policy) GetAnswerWindow() time.Duration {
	return time.Duration(cmp.Or(p.definition.AnswerWindowMilliseconds, defaultAnswerWindowMilliseconds)) * time.Millisecond
}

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
