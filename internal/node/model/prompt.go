package model

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"strings"
	"text/template"

	"github.com/lorvane/quorate/checker"
)

//go:embed default_prompt.tmpl
var defaultPromptTemplate string

// promptData is the input of a prompt template. It omits the claim on purpose:
// the claim reaches the model only as the JSON of the user message, so no
// template can place a claimant's text among the instructions.
type promptData struct {
	Rules []checker.Rule
	Codes []checker.Code
}

// parsePrompt also renders the template once, so that a reference to an unknown
// field fails when the settings load and not on every claim.
func parsePrompt(text string) (*template.Template, error) {
	prompt, err := template.New("prompt_file").Parse(text)
	if err != nil {
		return nil, err
	}
	_, err = renderPrompt(prompt, checker.GetDefaultPolicy())
	return prompt, err
}

func renderPrompt(prompt *template.Template, policy *checker.Policy) (string, error) {
	var text strings.Builder
	if err := prompt.Execute(&text, promptData{Rules: policy.GetRules(), Codes: policy.GetCodes()}); err != nil {
		return "", err
	}
	if strings.TrimSpace(text.String()) == "" {
		return "", fmt.Errorf("template: %s renders an empty prompt", prompt.Name())
	}
	return text.String(), nil
}

// replySchemaFormat stays within the subset of JSON Schema that strict mode
// accepts: every property is required and no other is allowed. Constrained
// decoding follows the order of the properties, so the rationale is first and
// the verdict is conditioned on it.
const replySchemaFormat = `{"type":"object","additionalProperties":false,
"required":["rationale","verdict","payout","reason_codes"],
"properties":{
"rationale":{"type":"string"},
"verdict":{"type":"string","enum":["approve","deny"]},
"payout":{"type":"number","description":"Dollars, with at most two decimals."},
"reason_codes":{"type":"array","items":{"type":"string","enum":["%s"]}}}}`

// buildReplySchema returns a json.RawMessage, which the SDK serializes with its
// key order intact. A reason code never needs JSON escaping.
func buildReplySchema(policy *checker.Policy) json.RawMessage {
	var codes []string
	for _, code := range policy.GetCodes() {
		codes = append(codes, code.Code)
	}
	return fmt.Appendf(nil, replySchemaFormat, strings.Join(codes, `","`))
}
