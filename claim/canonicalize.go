package claim

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// MaxReplyBytes is the maximum size of a model's reply.
const MaxReplyBytes = 256 << 10

// ReplyError is the reason why a reply has no canonical form. Its text is a
// stable identifier that contains no part of the reply.
type ReplyError string

func (e ReplyError) Error() string { return string(e) }

// The errors of Canonicalize.
const (
	ErrEmptyReply        ReplyError = "empty_reply"
	ErrReplyTooLarge     ReplyError = "reply_too_large"
	ErrTruncatedJSON     ReplyError = "truncated_json"
	ErrInvalidJSON       ReplyError = "invalid_json"
	ErrUnclosedReasoning ReplyError = "unclosed_reasoning"
	ErrTrailingData      ReplyError = "trailing_data"
	ErrDuplicateKey      ReplyError = "duplicate_key"
	ErrUnknownKey        ReplyError = "unknown_key"
	ErrInvalidVerdict    ReplyError = "invalid_verdict"
	ErrMissingPayout     ReplyError = "missing_payout"
	ErrInvalidPayout     ReplyError = "invalid_payout"
	ErrInvalidCodes      ReplyError = "invalid_reason_codes"
	ErrUnknownCode       ReplyError = "unknown_reason_code"
)

// ListReplyErrors returns every error of Canonicalize.
func ListReplyErrors() []ReplyError {
	return []ReplyError{
		ErrEmptyReply, ErrReplyTooLarge, ErrTruncatedJSON, ErrInvalidJSON, ErrUnclosedReasoning, ErrTrailingData, ErrDuplicateKey,
		ErrUnknownKey, ErrInvalidVerdict, ErrMissingPayout, ErrInvalidPayout, ErrInvalidCodes, ErrUnknownCode,
	}
}

// CodeCatalogue resolves the reason codes in a reply.
type CodeCatalogue interface {
	// ResolveCode maps text, a code or an alias in any letter case, to its
	// canonical code. Only material codes enter a canonical form.
	ResolveCode(text string) (code string, material, known bool)
}

// replyKeys lists the keys of a reply. Any other key is an error, because a key
// such as "currency" or "payout_cents" could change the meaning of the answer.
var replyKeys = []string{"verdict", "payout", "reason_codes", "rationale"}

var (
	emptyReplyPattern = regexp.MustCompile("(?i)^(?:`{3,} *(?:json)?\\s*`{3,})?$")
	rationalePattern  = regexp.MustCompile(`(?is)"rationale"\s*:\s*"(?:[^"\\]|\\.)*"`)
)

// Canonicalize converts a model's reply to its canonical form. The reply is one
// JSON object, which may follow a block of reasoning. It may be inside one
// Markdown code fence. Any other text is an error, because it could revise the object:
//
//	{"verdict": "approve", "payout": 1234.50, "reason_codes": ["COVERED_LOSS"], "rationale": "..."}
//
// The payout is in dollars. Canonicalize normalizes notation and never repairs:
// a reply with no single meaning returns a ReplyError. It does not check the
// form against the claim; that is the function of the checker.
func Canonicalize(reply []byte, codes CodeCatalogue) (Form, error) {
	if len(reply) > MaxReplyBytes {
		return Form{}, ErrReplyTooLarge
	}
	text, err := removeReasoning(bytes.TrimSpace(textdecoding.DecodeBytes(reply)))
	if err != nil {
		return Form{}, err
	}
	return parseAnswer(text, codes)
}

// parseAnswer parses one object with its optional code fence.
func parseAnswer(text []byte, codes CodeCatalogue) (Form, error) {
	prefix, _, hasObject := bytes.Cut(text, []byte("{"))
	if !hasObject && emptyReplyPattern.Match(text) {
		return Form{}, ErrEmptyReply
	}
	fence, err := parsePrefix(prefix)
	if err != nil {
		return Form{}, err
	}
	body := text[len(prefix):]
	// The decoder reads byte by byte, and the rationale is nearly all of a reply.
	if before, after, found := cutRationale(body); found {
		form, suffix, err := parseObject(slices.Concat(before, after), codes)
		if err == nil && len(suffix) < len(after) && checkSuffix(suffix, fence) == nil {
			return form, nil
		}
	}
	form, suffix, err := parseObject(body, codes)
	if errors.Is(err, ErrInvalidJSON) {
		// The rationale has no effect on the form, so raw control characters and invalid escapes
		// in it are harmless.
		form, suffix, err = parseObject(rationalePattern.ReplaceAllLiteral(body, []byte(`"rationale":""`)), codes)
	}
	if err == nil {
		err = checkSuffix(suffix, fence)
	}
	if err != nil {
		return Form{}, err
	}
	return form, nil
}

// cutRationale returns the text before and after the content of the first string with the key "rationale".
func cutRationale(body []byte) (before, after []byte, found bool) {
	_, rest, _ := bytes.Cut(body, []byte(`"rationale":`))
	content, isString := bytes.CutPrefix(bytes.TrimLeft(rest, " "), []byte(`"`))
	for end := 0; isString; end++ {
		length := bytes.IndexByte(content[end:], '"')
		if length < 0 {
			break
		}
		end += length
		if backslashCount := end - len(bytes.TrimRight(content[:end], `\`)); backslashCount%2 == 0 {
			return body[:len(body)-len(content)], content[end:], true
		}
	}
	return nil, nil, false
}

// parseObject parses the JSON object at the start of body, and returns the text after it.
func parseObject(body []byte, codes CodeCatalogue) (form Form, suffix []byte, err error) {
	// The decoder reads a bytes.Buffer without copying it. readObject detects
	// duplicates itself, because it must include case variants.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true))
	if form, err = readObject(decoder, codes); err != nil {
		return Form{}, nil, convertReplyError(err)
	}
	return form, body[decoder.InputOffset():], nil
}

func convertReplyError(err error) ReplyError {
	if reason, ok := errors.AsType[ReplyError](err); ok {
		return reason
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrTruncatedJSON
	}
	return ErrInvalidJSON
}

func readObject(decoder *jsontext.Decoder, codes CodeCatalogue) (Form, error) {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return Form{}, ErrInvalidJSON
	}
	var form Form
	var seenKeys uint
	hasPayout := false
	for {
		token, err := decoder.ReadToken()
		if err != nil {
			return Form{}, err
		}
		if token.Kind() == '}' {
			break
		}
		key := convertToLowerASCII(token.String())
		keyIndex := slices.Index(replyKeys, key)
		if keyIndex < 0 {
			return Form{}, ErrUnknownKey
		}
		if seenKeys&(1<<keyIndex) != 0 {
			return Form{}, ErrDuplicateKey
		}
		seenKeys |= 1 << keyIndex
		switch key {
		case "verdict":
			form.Verdict, err = readVerdict(decoder)
		case "payout":
			form.PayoutCents, hasPayout, err = readPayout(decoder)
		case "reason_codes":
			form.ReasonCodes, err = readReasonCodes(decoder, codes)
		default:
			err = decoder.SkipValue()
		}
		if err != nil {
			return Form{}, err
		}
	}
	switch {
	case form.Verdict == NoVerdict:
		return Form{}, ErrInvalidVerdict
	case form.Verdict == Approve && !hasPayout:
		return Form{}, ErrMissingPayout
	case len(form.ReasonCodes) == 0:
		return Form{}, ErrInvalidCodes
	}
	return form, nil
}

func readVerdict(decoder *jsontext.Decoder) (Verdict, error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return NoVerdict, err
	}
	switch convertToLowerASCII(strings.TrimSpace(token.String())) {
	case "approve", "approved":
		return Approve, nil
	case "deny", "denied":
		return Deny, nil
	default:
		return NoVerdict, ErrInvalidVerdict
	}
}

func readPayout(decoder *jsontext.Decoder) (cents int64, isPresent bool, err error) {
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return 0, false, err
	}
	parseAmount := ParseDollars
	if token.Kind() == '0' {
		parseAmount = parseNumber
	}
	// For a number, String returns the literal, so no float is involved.
	cents, ok := parseAmount(token.String())
	if !ok {
		return 0, false, ErrInvalidPayout
	}
	return cents, true, nil
}

func readReasonCodes(decoder *jsontext.Decoder, catalogue CodeCatalogue) ([]string, error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return nil, err
	}
	if token.Kind() != '[' {
		return nil, ErrInvalidCodes
	}
	var codes []string
	for {
		if token, err = decoder.ReadToken(); err != nil {
			return nil, err
		}
		if token.Kind() == ']' {
			slices.Sort(codes)
			return codes, nil
		}
		if token.Kind() != '"' {
			return nil, ErrInvalidCodes
		}
		code, isMaterial, isKnown := catalogue.ResolveCode(token.String())
		if !isKnown {
			return nil, ErrUnknownCode
		}
		if isMaterial && !slices.Contains(codes, code) {
			if len(codes) == MaxReasonCodes {
				return nil, ErrInvalidCodes
			}
			codes = append(codes, code)
		}
	}
}

// convertToLowerASCII folds ASCII letters only. Unicode folding would map
// U+0130 to "i", and its tables depend on the Go version.
func convertToLowerASCII(text string) string {
	return strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}, text)
}
