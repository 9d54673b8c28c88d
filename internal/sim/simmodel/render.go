package simmodel

import (
	"strconv"
	"strings"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

const (
	refusalText = "I'm sorry, but I can't make a determination on this claim."
	// replyOverheadBytes exceeds the size of a reply without its rationale.
	replyOverheadBytes = 320
)

var (
	verdictSpellings = map[claim.Verdict][]string{
		claim.Approve: {"approve", "approve", "Approve", "Approved", "APPROVE"},
		claim.Deny:    {"deny", "deny", "Deny", "Denied", "DENY"},
	}
	codeSpellings, informationalCodes = listCodeSpellings(checker.GetDefaultPolicy())
)

// listCodeSpellings returns the spellings of each code of policy, and its informational codes.
func listCodeSpellings(policy *checker.Policy) (spellings map[string][]string, informational []string) {
	spellings = make(map[string][]string)
	for _, code := range policy.GetCodes() {
		spellings[code.Code] = append([]string{code.Code, code.Code, code.Code, strings.ToLower(code.Code)}, code.Aliases...)
		if code.Informational {
			informational = append(informational, code.Code)
		}
	}
	return spellings, informational
}

// RenderReply returns raw text that canonicalizes to answer.Form, with wording
// and notation that wordingSeed determines. For a malformed answer the text is
// truncated, is a refusal, or fails the checker.
func (w *Sampler) RenderReply(facts *claim.Facts, answer Answer, wordingSeed uint64) []byte {
	random := w.seed.deriveStream(wordingSeed)
	if !answer.Malformed {
		return renderForm(&random, answer.Form, w.rationaleBytes)
	}
	switch random.drawIndex(3) {
	case 0:
		text := renderForm(&random, w.GetReference(facts), w.rationaleBytes)
		return text[:random.drawIndex(len(text)*3/4)]
	case 1:
		return []byte(refusalText)
	default:
		excessive := judgement{verdict: claim.Approve, payoutCents: facts.ClaimedCents + 1, codes: coveredLoss}
		return renderForm(&random, excessive.toForm(), w.rationaleBytes)
	}
}

func renderForm(random *stream, form claim.Form, rationaleBytes int) []byte {
	text := make([]byte, 0, rationaleBytes+proseSlackBytes+replyOverheadBytes)
	fenceStart, fenceEnd := "", ""
	if random.drawBernoulli(0.25) {
		fenceStart, fenceEnd = "```json\n", "\n```"
	}
	text = append(text, fenceStart...)
	keys := []string{"verdict", "payout", "reason_codes", "rationale"}
	shuffleElements(random, keys)
	indent, separator := drawElement(random, []string{"", "\n  "}), "{"
	for _, key := range keys {
		text = append(append(text, separator...), indent...)
		text = append(appendQuoted(text, key), ": "...)
		separator = ","
		switch key {
		case "verdict":
			text = appendQuoted(text, drawElement(random, verdictSpellings[form.Verdict]))
		case "payout":
			text = appendPayout(text, random, form)
		case "reason_codes":
			text = appendCodes(text, random, form.ReasonCodes)
		default:
			text = append(appendProse(append(text, '"'), stream(random.drawUint64()), rationaleBytes), '"')
		}
	}
	return append(append(text, '}'), fenceEnd...)
}

// appendQuoted appends value, which must need no escaping, as a JSON string.
func appendQuoted(text []byte, value string) []byte {
	return append(append(append(text, '"'), value...), '"')
}

func appendPayout(text []byte, random *stream, form claim.Form) []byte {
	if form.Verdict == claim.Deny && random.drawBernoulli(0.3) {
		return append(text, "null"...)
	}
	if random.drawBernoulli(0.3) {
		return appendQuoted(text, formatDollars(form.PayoutCents))
	}
	text = appendCents(strconv.AppendInt(text, form.PayoutCents/100, 10), form.PayoutCents)
	if form.PayoutCents%10 == 0 && random.drawBernoulli(0.5) {
		return text[:len(text)-1]
	}
	return text
}

// formatDollars returns cents in the notation $1,234.50.
func formatDollars(cents int64) string {
	dollars := strconv.FormatInt(cents/100, 10)
	for index := len(dollars) - 3; index > 0; index -= 3 {
		dollars = dollars[:index] + "," + dollars[index:]
	}
	return string(appendCents([]byte("$"+dollars), cents))
}

// appendCents appends the decimal point and the last two digits of cents.
func appendCents(text []byte, cents int64) []byte {
	return append(text, '.', byte('0'+cents/10%10), byte('0'+cents%10))
}

func appendCodes(text []byte, random *stream, material []string) []byte {
	codes := append(make([]string, 0, claim.MaxReasonCodes), material...)
	for _, code := range informationalCodes {
		if random.drawBernoulli(0.2) {
			codes = append(codes, code)
		}
	}
	shuffleElements(random, codes)
	separator := "["
	for _, code := range codes {
		text = appendQuoted(append(text, separator...), drawElement(random, codeSpellings[code]))
		separator = ", "
	}
	return append(text, ']')
}

func shuffleElements(random *stream, elements []string) {
	for index := len(elements) - 1; index > 0; index-- {
		other := random.drawIndex(index + 1)
		elements[index], elements[other] = elements[other], elements[index]
	}
}
