package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// resolutionBody is the body of POST /v1/claims/{id}/resolution.
type resolutionBody struct {
	ExpectedSequence uint64                  `json:"expected_sequence"`
	Verdict          claim.Verdict           `json:"verdict,omitzero"`
	PayoutCents      *int64                  `json:"payout_cents"`
	ReasonCodes      []string                `json:"reason_codes"`
	Note             string                  `json:"note,omitzero"`
	Action           record.ResolutionAction `json:"action,omitzero"`
	AllowDecrease    bool                    `json:"allow_decrease,omitzero"`
	Claim            jsontext.Value          `json:"claim,omitzero"`
}

var resolutionMemberTypes = map[string]string{
	"expected_sequence": "a positive integer", "verdict": `"approve" or "deny"`, "payout_cents": "an integer number of cents",
	"reason_codes": "an array of strings", "note": "a string", "action": `"accept" or "keep"`, "allow_decrease": "true or false",
}

// ParseResolution decodes the body of a resolution of claimID into the arguments of client.Client.Resolve.
func ParseResolution(claimID string, content []byte) (request record.ResolutionRequest, subject *claim.Claim, err error) {
	var body resolutionBody
	if err := json.Unmarshal(textdecoding.DecodeBytes(content), &body, json.RejectUnknownMembers(true)); err != nil {
		return request, nil, convertDecodeError(err)
	}
	request = record.ResolutionRequest{
		ClaimID: claimID, ExpectedSequence: body.ExpectedSequence, Verdict: body.Verdict, ReasonCodes: body.ReasonCodes, Note: body.Note,
		Action: body.Action, AllowDecrease: body.AllowDecrease,
	}
	if body.PayoutCents != nil {
		request.PayoutCents = *body.PayoutCents
	} else if body.Verdict == claim.Approve {
		return request, nil, &claim.FieldError{Field: "payout_cents", Problem: "is required for an approval"}
	}
	if len(body.Claim) == 0 || body.Claim.Kind() == 'n' {
		return request, nil, nil
	}
	subject, err = claim.Parse(body.Claim)
	if invalid, isInvalid := errors.AsType[*claim.FieldError](err); isInvalid {
		err = &claim.FieldError{Field: strings.TrimSuffix("claim."+invalid.Field, "."), Problem: invalid.Problem}
	}
	return request, subject, err
}

// convertDecodeError names the member of a resolutionBody that err is about, and no Go type.
func convertDecodeError(err error) error {
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	if !isSemantic {
		return &claim.FieldError{Field: "body", Problem: "is not valid JSON: " + strings.TrimPrefix(err.Error(), "jsontext: ")}
	}
	field := append(slices.Collect(semantic.JSONPointer.Tokens()), "body")[0]
	if errors.Is(err, json.ErrUnknownName) {
		return &claim.FieldError{Field: field, Problem: "is not a member of a resolution"}
	}
	return &claim.FieldError{Field: field, Problem: "must be " + cmp.Or(resolutionMemberTypes[field], "an object")}
}

// Resolve records a person's answer to a claim, as client.Client.Resolve does.
func (c *Client) Resolve(ctx context.Context, request record.ResolutionRequest, subject *claim.Claim) (*verify.Event, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	body := resolutionBody{
		ExpectedSequence: request.ExpectedSequence, Verdict: request.Verdict, PayoutCents: &request.PayoutCents, ReasonCodes: request.ReasonCodes, Note: request.Note,
		Action: request.Action, AllowDecrease: request.AllowDecrease,
	}
	if subject != nil {
		subject = subject.WithDefaultAttempt()
		if err := subject.Validate(); err != nil {
			return nil, err
		}
		body.Claim = subject.Encode()
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	return sendRequest[verify.Event](ctx, c, "/v1/claims/"+request.ClaimID+"/resolution", encoded, 0)
}
