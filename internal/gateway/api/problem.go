package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/verify"
)

// The values of Problem.Code. A 409 response has the code of a client.ConflictError instead.
const (
	CodeInvalidClaim      = "invalid_claim"
	CodeInvalidParameter  = "invalid_parameter"
	CodeInvalidCursor     = "invalid_cursor"
	CodeUnauthorized      = "unauthorized"
	CodeForbidden         = "forbidden"
	CodeInvalidResolution = "invalid_resolution"
	CodeInvalidReview     = "invalid_review"
	CodeClientKeyRevoked  = "client_key_revoked"
	CodeDropped           = "dropped"
	CodeErased            = "erased"
	CodeLost              = "lost"
	CodeFailedCheck       = "failed_check"
	CodeNotFound          = "not_found"
	CodeUnknownRoute      = "unknown_route"
	CodeMethodNotAllowed  = "method_not_allowed"
	CodeClaimTooLarge     = "claim_too_large"
	CodeOverloaded        = "overloaded"
	CodeInternal          = "internal"
	CodeLogConflict       = "log_conflict"
	CodeUnavailable       = "unavailable"
)

// ProblemContentType is the media type of a Problem.
const ProblemContentType = "application/problem+json"

// ErrUnauthorized means that the gateway refused the bearer token.
var ErrUnauthorized = errors.New("the Authorization header does not hold a bearer token of this gateway")

// ErrForbidden means that the bearer token is valid and lacks the scope of the route, or the authority
// for the terms or the payout.
var ErrForbidden = client.ErrForbidden

// Problem is an RFC 9457 problem object. Its type is the default, about:blank, so Title is the
// HTTP status phrase and Code identifies the problem.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// Field is the claim field or query parameter that is invalid.
	Field string `json:"field,omitzero"`
	// ConflictingResult is the decision that a submission conflicts with.
	ConflictingResult *verify.Result `json:"standing,omitzero"`
	// RetryAfter is the value of the Retry-After header.
	RetryAfter time.Duration `json:"-"`
}

// sentinelProblems maps errors to responses and back.
var sentinelProblems = []struct {
	err    error
	status int
	code   string
}{
	{client.ErrInvalidCursor, http.StatusBadRequest, CodeInvalidCursor},
	{ErrUnauthorized, http.StatusUnauthorized, CodeUnauthorized},
	{ErrForbidden, http.StatusForbidden, CodeForbidden},
	{client.ErrKeyRevoked, http.StatusForbidden, CodeClientKeyRevoked},
	{client.ErrErased, http.StatusGone, CodeErased},
	{client.ErrLost, http.StatusGone, CodeLost},
	{client.ErrDropped, http.StatusGone, CodeDropped},
	{client.ErrFailedCheck, http.StatusUnprocessableEntity, CodeFailedCheck},
	{client.ErrNotFound, http.StatusNotFound, CodeNotFound},
	{client.ErrNotSimulated, http.StatusNotFound, CodeNotFound},
	{claim.ErrTooLarge, http.StatusRequestEntityTooLarge, CodeClaimTooLarge},
	{client.ErrOverloaded, http.StatusTooManyRequests, CodeOverloaded},
	{client.ErrLogConflict, http.StatusServiceUnavailable, CodeLogConflict},
	{client.ErrUnavailable, http.StatusServiceUnavailable, CodeUnavailable},
	{reservation.ErrTimeout, http.StatusServiceUnavailable, CodeUnavailable},
}

// NewProblem returns a problem with the given status, code and detail.
func NewProblem(status int, code, detail string) *Problem {
	problem := &Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: detail}
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		problem.RetryAfter = time.Second
	}
	return problem
}

// ConvertError returns the problem that reports err. Problem.Unwrap is its inverse.
func ConvertError(err error) *Problem {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem
	}
	for _, sentinel := range sentinelProblems {
		if errors.Is(err, sentinel.err) {
			return NewProblem(sentinel.status, sentinel.code, err.Error())
		}
	}
	if invalid, ok := errors.AsType[*claim.FieldError](err); ok {
		problem := NewProblem(http.StatusBadRequest, CodeInvalidClaim, invalid.Error())
		problem.Field = invalid.Field
		return problem
	}
	if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
		problem := NewProblem(http.StatusConflict, conflict.Code, conflict.Error())
		problem.ConflictingResult = conflict.Standing
		return problem
	}
	return NewProblem(http.StatusInternalServerError, CodeInternal, err.Error())
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status) }

// Unwrap returns the error that the Go client returns for the same cause, or nil.
func (p *Problem) Unwrap() error {
	for _, sentinel := range sentinelProblems {
		if p.Code == sentinel.code {
			return sentinel.err
		}
	}
	switch {
	case p.Code == CodeInvalidClaim, p.Code == CodeInvalidResolution, p.Code == CodeInvalidReview:
		return &claim.FieldError{Field: p.Field, Problem: strings.TrimPrefix(p.Detail, p.Field+": ")}
	case p.Status == http.StatusConflict:
		return &client.ConflictError{Code: p.Code, Detail: strings.TrimPrefix(p.Detail, p.Code+": "), Standing: p.ConflictingResult}
	}
	return nil
}
