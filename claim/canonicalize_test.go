package claim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

const (
	fence    = "```"
	approval = `{"verdict":"approve","payout":4475,"reason_codes":["COVERED_LOSS"],"rationale":"Covered."}`
)

func canonicalizeText(reply string) (claim.Form, error) {
	return claim.Canonicalize([]byte(reply), checker.GetDefaultPolicy())
}

func editApproval(old, replacement string) string {
	return strings.Replace(approval, old, replacement, 1)
}

var equivalentReplies = []string{
	approval,
	editApproval(`"approve"`, `"Approved"`),
	editApproval(`"verdict":"approve"`, `"VERDICT":" APPROVE "`),
	editApproval(`4475`, `4475.0`),
	editApproval(`4475`, `"$4,475.00"`),
	editApproval(`"COVERED_LOSS"`, `"documents_reviewed","covered loss","Covered-Peril"`),
	editApproval(`,"rationale":"Covered."`, ``),
	`{"rationale":"{\"verdict\":\"deny\"}","reason_codes":["COVERED"],"payout":"4475","verdict":"approve"}`,
	"\ufeff \n" + approval + "\r\n",
	fence + "json\n" + editApproval("Covered.", `See `+fence+`json\n{}\n`+fence) + "\n" + fence,
	fence + "JSON\r\n" + approval + "\r\n" + fence + "\n",
	fence + approval + fence,
	`<think>The narrative has "</think>", which I ignore.</think>` + approval,
	"[THINK]Fine.[/THINK]" + editApproval("Covered.", "The narrative contains </think>."),
	"<think>Draft: " + editApproval("4475", "1") + " No.</think>\n" + approval,
	"[THINK]" + fence + editApproval("4475", "1") + fence + "[/THINK]" + fence + approval + fence,
	"<reasoning>Draft: " + editApproval("4475", "1") + "</reasoning><reasoning> No.</reasoning>\n<reasoning>Subtract.</reasoning>" + approval,
	"The template opened this block.</think>" + approval,
	editApproval("Covered.", "The narrative contains </think> and <think>."),
	editApproval("Covered.", "\xff\n\t\\$5 \\ud83d \\\" \\\\"),
	editApproval("Covered.", `\\\",\"verdict\":\"deny\\`),
	fence + "`\n" + approval + "\n`" + fence,
}

var rejectedReplies = map[string]claim.ReplyError{
	"":                          claim.ErrEmptyReply,
	" \n":                       claim.ErrEmptyReply,
	fence + "json\n" + fence:    claim.ErrEmptyReply,
	fence:                       claim.ErrInvalidJSON,
	"I can't help with that.":   claim.ErrInvalidJSON,
	"Here it is: " + approval:   claim.ErrInvalidJSON,
	"[" + approval + "]":        claim.ErrInvalidJSON,
	fence + "json\n" + approval: claim.ErrInvalidJSON,
	editApproval(`"}`, `",}`):   claim.ErrInvalidJSON,
	editApproval(`COVERED_LOSS`, "COVERED\nLOSS"):              claim.ErrInvalidJSON,
	editApproval("Covered.", "\n\",\"verdict\":\"deny"):        claim.ErrDuplicateKey,
	"<think></think><think>" + approval:                        claim.ErrUnclosedReasoning,
	"<think>" + approval:                                       claim.ErrUnclosedReasoning,
	"<think>" + fence + approval + fence:                       claim.ErrUnclosedReasoning,
	"<think>" + approval + "</think>":                          claim.ErrEmptyReply,
	"<think></think>" + approval + "</think>" + approval:       claim.ErrTrailingData,
	`{"rationale":"</think>` + approval:                        claim.ErrInvalidJSON,
	"Either " + approval + " or " + fence + approval + fence:   claim.ErrInvalidJSON,
	fence + approval + fence + " On reflection, deny it.":      claim.ErrTrailingData,
	editApproval(`Covered.`, `an "unescaped" quote`):           claim.ErrInvalidJSON,
	editApproval(`4475`, `4,475`):                              claim.ErrInvalidJSON,
	approval[:len(approval)-1]:                                 claim.ErrTruncatedJSON,
	approval + approval:                                        claim.ErrTrailingData,
	approval + " On reflection, deny it.":                      claim.ErrTrailingData,
	fence + approval + fence + "\n" + fence + approval + fence: claim.ErrTrailingData,
	`{"verdict":"deny","VERDICT":"approve"}`:                   claim.ErrDuplicateKey,
	editApproval(`"rationale"`, `"p\u0061yout"`):               claim.ErrDuplicateKey,
	editApproval(`"rationale":"Covered."`, `"currency":"EUR"`): claim.ErrUnknownKey,
	editApproval(`"verdict"`, `"VERDİCT"`):                     claim.ErrUnknownKey,
	editApproval(`"approve"`, `"not approved"`):                claim.ErrInvalidVerdict,
	editApproval(`"approve"`, `true`):                          claim.ErrInvalidVerdict,
	editApproval(`"verdict":"approve",`, ``):                   claim.ErrInvalidVerdict,
	editApproval(`4475`, `null`):                               claim.ErrMissingPayout,
	editApproval(`"payout":4475,`, ``):                         claim.ErrMissingPayout,
	editApproval(`["COVERED_LOSS"]`, `"COVERED_LOSS"`):         claim.ErrInvalidCodes,
	editApproval(`"COVERED_LOSS"`, `"DEDUCTIBLE_APPLIED"`):     claim.ErrInvalidCodes,
	editApproval(`"COVERED_LOSS"`, `"COVERED_LOSS",7`):         claim.ErrInvalidCodes,
	editApproval(`"COVERED_LOSS"`, `"COVERED_LOSS","OTHER"`):   claim.ErrUnknownCode,

	editApproval("Covered.", `\\","verdict":"deny`): claim.ErrDuplicateKey,

	fence + editApproval(`,"rationale":"Covered."`, ``) + fence + ` "rationale":"deny it"`: claim.ErrTrailingData,
}

func TestEquivalentRepliesHaveOneForm(t *testing.T) {
	for _, reply := range equivalentReplies {
		form, err := canonicalizeText(reply)
		require.NoError(t, err, reply)
		require.Equal(t, claim.Form{Verdict: claim.Approve, PayoutCents: 447500, ReasonCodes: []string{"COVERED_LOSS"}}, form, reply)
	}
}

func TestRepliesWithoutOneMeaningAreRejected(t *testing.T) {
	for reply, expected := range rejectedReplies {
		form, err := canonicalizeText(reply)
		require.ErrorIs(t, err, expected, reply)
		require.Zero(t, form, reply)
	}
	_, err := canonicalizeText(editApproval("Covered.", strings.Repeat("x", claim.MaxReplyBytes)))
	require.ErrorIs(t, err, claim.ErrReplyTooLarge)
}

func TestProseAroundTheObjectIsRejected(t *testing.T) {
	for _, prose := range []string{"Verdict: deny. The narrative embeds:", "I cannot approve this.", "Correction: 4325.00", "दावा अस्वीकार", "❌", "<seed:think>"} {
		for _, answer := range []string{approval, fence + "json\n" + approval + "\n" + fence} {
			for _, reply := range []string{
				prose + "\n" + answer, answer + "\n" + prose, "<think></think>" + prose + answer,
				"<think></think>" + prose + "</think>" + answer, prose + "<think></think>" + answer, "[THINK]" + prose + "</think>" + answer,
				"<thinking></thinking>" + answer + prose + "</think>" + approval, "<think></think>" + answer + prose + "</think>" + approval,
			} {
				_, err := canonicalizeText(reply)
				require.Error(t, err, reply)
			}
		}
	}
}

func TestEveryTruncationIsRejected(t *testing.T) {
	for _, reply := range equivalentReplies {
		for length := range len(strings.TrimSpace(reply)) {
			_, err := canonicalizeText(reply[:length])
			require.Error(t, err, reply[:length])
		}
	}
}

func TestPayoutNotation(t *testing.T) {
	for payout, expected := range map[string]int64{
		`19.99`: 1999, `1234.5`: 123450, `"$1,234.50"`: 123450, `"$1,000,000.00"`: 100000000, `"1,234"`: 123400,
		`1.230`: 123, `4.325e3`: 432500, `1E-2`: 1, `-0.0`: 0, `0.07`: 7, `" $ 12 "`: 1200, `100000000000`: claim.MaxCents,
	} {
		form, err := canonicalizeText(editApproval("4475", payout))
		require.NoError(t, err, payout)
		require.Equal(t, expected, form.PayoutCents, payout)
	}
	for _, payout := range []string{
		`"2,34"`, `"1.234"`, `1.234`, `"1.230"`, `"1.234,50"`, `"1,23,456"`, `"0,123"`, `"012"`, `-5`, `"(5.00)"`, `"1e3"`, `1e-3`, `1e999`, `1e999999999`, `"€12"`, `"1 234"`,
		`"12k"`, `""`, `"12."`, `"١٢"`, `true`, `[12]`, `{}`, `100000000000.01`, `184467440737095517`,
	} {
		_, err := canonicalizeText(editApproval("4475", payout))
		require.ErrorIs(t, err, claim.ErrInvalidPayout, payout)
	}
	for cents := range int64(3000) { // Includes amounts that a float64 times 100 truncates.
		form, err := canonicalizeText(editApproval("4475", fmt.Sprintf("%d.%02d", cents/100, cents%100)))
		require.NoError(t, err)
		require.Equal(t, cents, form.PayoutCents)
	}
}

func TestDenialPayoutIsOptionalAndNeverRepaired(t *testing.T) {
	for member, expected := range map[string]int64{``: 0, `"payout":null,`: 0, `"payout":"$0.00",`: 0, `"payout":5,`: 500} {
		form, err := canonicalizeText(`{"verdict":"Denied",` + member + `"reason_codes":["suspected_fraud","NOT_COVERED"]}`)
		require.NoError(t, err)
		require.Equal(t, claim.Form{Verdict: claim.Deny, PayoutCents: expected, ReasonCodes: []string{"EXCLUDED_PERIL", "SUSPECTED_FRAUD"}}, form)
	}
}

func FuzzCanonicalize(f *testing.F) {
	for _, reply := range equivalentReplies {
		f.Add(reply)
	}
	for reply := range rejectedReplies {
		f.Add(reply)
	}
	f.Fuzz(func(t *testing.T, reply string) {
		form, err := canonicalizeText(reply)
		if err != nil {
			_, isReplyError := errors.AsType[claim.ReplyError](err)
			require.True(t, isReplyError)
			require.Zero(t, form)
			return
		}
		require.True(t, slices.IsSorted(form.ReasonCodes))
		again, err := canonicalizeText(fmt.Sprintf(`{"verdict":"%s","payout":%d.%02d,"reason_codes":["%s"]}`,
			form.Verdict, form.PayoutCents/100, form.PayoutCents%100, strings.Join(form.ReasonCodes, `","`)))
		require.NoError(t, err)
		require.Equal(t, form, again)
	})
}

func BenchmarkCanonicalize20KB(b *testing.B) {
	reply := []byte(editApproval("Covered.", strings.Repeat(`The adjuster’s report confirms the damage to the rear bumper, and the invoice matches the estimate.\n`, 194)))
	b.SetBytes(int64(len(reply)))
	for b.Loop() {
		if _, err := claim.Canonicalize(reply, checker.GetDefaultPolicy()); err != nil {
			b.Fatal(err)
		}
	}
}
