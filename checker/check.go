package checker

import (
	"fmt"

	"github.com/lorvane/quorate/claim"
)

// Check returns nil if form is canonical and satisfies every rule of p for facts.
func (p *Policy) Check(facts *claim.Facts, form claim.Form) error {
	return p.checkForm(facts, form, allRules)
}

// CheckPayout is Check for a form that differs only in its payout from one that has passed Check
// with the same facts. It skips the rules that do not reference the payout.
func (p *Policy) CheckPayout(facts *claim.Facts, form claim.Form) error {
	return p.checkForm(facts, form, payoutRules)
}

func (p *Policy) checkForm(facts *claim.Facts, form claim.Form, selection ruleSelection) error {
	if form.PayoutCents < 0 || form.PayoutCents > claim.MaxCents {
		return fmt.Errorf("payout_cents must be between 0 and %d, got %d", int64(claim.MaxCents), form.PayoutCents)
	}
	if len(form.ReasonCodes) == 0 || len(form.ReasonCodes) > claim.MaxReasonCodes {
		return fmt.Errorf("reason_codes must have 1 to %d entries, got %d", claim.MaxReasonCodes, len(form.ReasonCodes))
	}
	input := &ruleInput{policy: p, facts: facts, form: form}
	// The codes are validated before any rule runs, because the cost bound of a
	// rule assumes their maximum length.
	var entries [claim.MaxReasonCodes]*catalogueEntry
	for index, code := range form.ReasonCodes {
		entry := p.codes[code]
		switch {
		case entry == nil || entry.Code.Code != code || entry.Informational:
			return fmt.Errorf("reason code %.*q is not a material code of the policy", maxCodeLength, code)
		case index > 0 && code <= form.ReasonCodes[index-1]:
			return fmt.Errorf("reason code %s is out of order or a duplicate", code)
		case entry.Verdict != claim.NoVerdict && entry.Verdict != form.Verdict:
			return fmt.Errorf("reason code %s does not apply to verdict %q", code, form.Verdict)
		}
		entries[index] = entry
	}
	if err := p.evaluateRules(input, selection); err != nil {
		return err
	}
	for _, entry := range entries[:len(form.ReasonCodes)] {
		if entry.requirement != nil && entry.requirement.isSelected(selection) {
			if err := entry.requirement.evaluateInput(input); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckVerdict returns nil if verdict satisfies the rules of p that reference
// neither the payout nor the reason codes.
func (p *Policy) CheckVerdict(facts *claim.Facts, verdict claim.Verdict) error {
	return p.evaluateRules(&ruleInput{policy: p, facts: facts, form: claim.Form{Verdict: verdict}}, verdictRules)
}

func (p *Policy) evaluateRules(input *ruleInput, selection ruleSelection) error {
	verdict := input.form.Verdict
	if verdict != claim.Approve && verdict != claim.Deny {
		return fmt.Errorf(`verdict must be "approve" or "deny", got %q`, verdict)
	}
	for _, rule := range p.rules {
		if (rule.verdict != claim.NoVerdict && rule.verdict != verdict) || !rule.isSelected(selection) {
			continue
		}
		if err := rule.evaluateInput(input); err != nil {
			return err
		}
	}
	return nil
}
