package model

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"text/template"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

//go:embed default_prompt.tmpl
var defaultPromptTemplate string

// briefInstruction is the prompt of a Call with IsBrief.
const briefInstruction = "This is a health check. Reply with OK, and with nothing else."

// briefReplyPattern also matches an answer to a claim, which a model that is tuned for those may give to any prompt.
var briefReplyPattern = regexp.MustCompile(`(?i)\bok(?:ay)?\b|"verdict"`)

var errUnexpectedBriefReply = errors.New("model did not reply to a health check with OK")

// promptData is the input of a prompt template. It omits the claim on purpose:
// the claim reaches the model only as the JSON of the user message, so no
// template can place a claimant's text among the instructions.
type promptData struct {
	Rules []checker.Rule
	Codes []checker.Code
	// Facts holds the policy's declarations, and none of a claim's values.
	Facts []checker.Fact
}

// prompt is the part of a request that depends only on the policy.
type prompt struct {
	policy *checker.Policy
	// text is the system message, and digest its SHA-256.
	text        string
	digest      [sha256.Size]byte
	replySchema jsontext.Value
}

func renderPrompt(source *template.Template, policy *checker.Policy) (*prompt, error) {
	var text bytes.Buffer
	if err := source.Execute(&text, promptData{Rules: policy.GetRules(), Codes: policy.GetCodes(), Facts: policy.GetFacts()}); err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(text.Bytes())) == 0 {
		return nil, fmt.Errorf("template: %s renders an empty prompt", source.Name())
	}
	return &prompt{policy: policy, text: text.String(), digest: sha256.Sum256(text.Bytes()), replySchema: buildReplySchema(policy)}, nil
}

// quoteClaim returns the user message: the claim as one JSON object, with the
// additional member "history" for an amendment.
func quoteClaim(subject *claim.Claim) string {
	encoded := subject.Encode()
	if subject.History != (claim.HistoryContext{}) {
		history, _ := json.Marshal(subject.History, jsontext.AllowInvalidUTF8(true)) // Strings and integers always encode.
		encoded = fmt.Appendf(encoded[:len(encoded)-1], `,"history":%s}`, history)
	}
	return escapeMarkup(encoded)
}

// escapeMarkup applies JSON escapes, within the strings of document, to the characters that delimit a chat
// template's control tokens, such as <|im_start|>, [INST], ]~b] and ◁think▷.
func escapeMarkup(document []byte) string {
	const triangle = "◁"
	// Most claims have no such character, and five vectorized searches cost less than the loop.
	if !slices.ContainsFunc([]byte{'<', '[', ']', '|', triangle[0]}, func(first byte) bool { return bytes.IndexByte(document, first) >= 0 }) {
		return string(document)
	}
	var escaped strings.Builder
	escaped.Grow(len(document))
	copiedBytes, isInString := 0, false
	for index := 0; index < len(document); index++ {
		switch document[index] {
		case '"':
			isInString = !isInString
		case '\\':
			index++
		case '<', '[', ']', '|', triangle[0]:
			if character, size := utf8.DecodeRune(document[index:]); isInString && (document[index] != triangle[0] || character == '◁') {
				escaped.Write(document[copiedBytes:index])
				fmt.Fprintf(&escaped, `\u%04x`, character)
				copiedBytes = index + size
			}
		}
	}
	escaped.Write(document[copiedBytes:])
	return escaped.String()
}

const nonceBytes = 24

// insertNonce adds random whitespace to a quoted claim, so that a response cache cannot replay the reply
// to another call or replica. Caches ignore headers and unknown parameters, and some servers refuse the latter.
func insertNonce(quotedClaim string, randomBits uint32) string {
	var nonce [nonceBytes]byte
	for index := range nonce {
		nonce[index] = " \t"[randomBits>>index&1]
	}
	return strings.TrimSuffix(quotedClaim, "}") + string(nonce[:]) + "}"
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

// buildReplySchema returns raw JSON, which is serialized with its
// key order intact. A reason code never needs JSON escaping.
func buildReplySchema(policy *checker.Policy) jsontext.Value {
	var codes []string
	for _, code := range policy.GetCodes() {
		codes = append(codes, code.Code)
	}
	return fmt.Appendf(nil, replySchemaFormat, strings.Join(codes, `","`))
}
