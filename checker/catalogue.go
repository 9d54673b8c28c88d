package checker

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/lorvane/quorate/claim"
)

const (
	maxCodeCount  = 256
	maxCodeLength = 64
)

var codePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Z][A-Z0-9_]{0,%d}$`, maxCodeLength-1))

// Code is one reason code of a policy's catalogue.
type Code struct {
	Code string `json:"code"`
	// Verdict is the verdict that a material code applies to; NoVerdict means both.
	Verdict claim.Verdict `json:"verdict,omitzero"`
	// Informational codes are omitted from the canonical form.
	Informational bool     `json:"informational,omitzero"`
	Aliases       []string `json:"aliases,omitempty"`
	// Requires is a CEL expression that must be true of every form that has the code.
	Requires string `json:"requires,omitzero"`
	// Description is the definition that the prompt gives to the model.
	Description string `json:"description,omitzero"`
}

type catalogueEntry struct {
	Code
	// requirement is nil if Requires is empty.
	requirement *compiledRule
}

func compileCatalogue(codes []Code, compiler *ruleCompiler) (map[string]*catalogueEntry, error) {
	if len(codes) > maxCodeCount {
		return nil, newKeyError("codes", " must have at most %d entries, got %d", maxCodeCount, len(codes))
	}
	entries := make(map[string]*catalogueEntry)
	hasMaterialCode := make(map[claim.Verdict]bool)
	for index, code := range codes {
		entry, path := &catalogueEntry{Code: code}, fmt.Sprintf("codes[%d]", index)
		for _, name := range append([]string{code.Code}, code.Aliases...) {
			if !codePattern.MatchString(name) {
				return nil, newKeyError(path, ": code or alias %.80q must match %s", name, codePattern)
			}
			if entries[name] != nil {
				return nil, newKeyError(path, ": code or alias %s is a duplicate", name)
			}
			entries[name] = entry
		}
		if code.Informational {
			if code.Requires != "" || code.Verdict != claim.NoVerdict {
				return nil, newKeyError(path, " (%s): an informational code is never checked, so it cannot have verdict or requires", code.Code)
			}
			continue
		}
		hasMaterialCode[code.Verdict] = true
		if code.Requires != "" {
			var err error
			if entry.requirement, err = compiler.compileRule(code.Code, claim.NoVerdict, code.Requires); err != nil {
				return nil, newKeyError(path, " (%s): requires: %v", code.Code, err)
			}
		}
	}
	for _, verdict := range []claim.Verdict{claim.Approve, claim.Deny} {
		if !hasMaterialCode[verdict] && !hasMaterialCode[claim.NoVerdict] {
			return nil, newKeyError("codes", " has no material code for verdict %q", verdict)
		}
	}
	return entries, nil
}

// GetCodes returns the catalogue in document order.
func (p *Policy) GetCodes() []Code { return p.definition.Codes }

// ResolveCode implements claim.CodeCatalogue. It ignores ASCII letter case and
// surrounding whitespace, and reads a space or a hyphen as an underscore.
func (p *Policy) ResolveCode(text string) (code string, material, known bool) {
	entry := p.codes[strings.Map(normalizeCodeCharacter, strings.TrimSpace(text))]
	if entry == nil {
		return "", false, false
	}
	return entry.Code.Code, !entry.Informational, true
}

func normalizeCodeCharacter(character rune) rune {
	switch {
	case 'a' <= character && character <= 'z':
		return character - 'a' + 'A'
	case character == ' ' || character == '-':
		return '_'
	default:
		return character
	}
}
