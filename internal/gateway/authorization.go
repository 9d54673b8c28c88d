package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

// minTokenReadInterval separates the reads of a token whose requests overlap.
const minTokenReadInterval = 4 * time.Millisecond

// authenticateCaller returns the token that the value of an Authorization header holds. timeout bounds the read of the directory.
func (h *handler) authenticateCaller(authorization string, timeout time.Duration) (deployment.Token, error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return deployment.Token{}, api.ErrUnauthorized
	}
	secret = strings.TrimSpace(secret)
	token, err := h.findToken(secret, timeout)
	if errors.Is(err, deployment.ErrUnknownToken) && h.provider != nil {
		token, err = h.provider.AuthenticateToken(secret)
		return token, convertSignInError(err)
	}
	if err == nil && h.revocations.isRevoked(token.Digest) {
		err = deployment.ErrRevokedToken
	}
	switch {
	case err == nil:
		return token, nil
	case errors.Is(err, deployment.ErrUnknownToken):
		return deployment.Token{}, api.ErrUnauthorized
	case errors.Is(err, deployment.ErrRevokedToken) || errors.Is(err, deployment.ErrExpiredToken):
		return deployment.Token{}, newTokenProblem(err)
	}
	return deployment.Token{}, h.reportDirectoryFailure(err)
}

// findToken shares one read of the directory among the concurrent calls with secret. That read begins after
// each of them, so a change of the directory applies to the next call.
func (h *handler) findToken(secret string, timeout time.Duration) (deployment.Token, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	// The duration of a comparison of digests reveals nothing about a secret.
	digest := sha256.Sum256([]byte(secret))
	token, err := h.tokenReads.Read(ctx, string(digest[:]), func(context.Context) (deployment.Token, error) {
		return stallguard.RunWithTimeout(&h.directoryGuard, max(timeout, h.readTimeout), func() (deployment.Token, error) { return h.tokens.FindToken(secret) })
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w within %v", stallguard.ErrStalled, timeout)
	}
	return token, err
}

// reportDirectoryFailure logs cause, which names files of the gateway, and returns the error for an unknown caller.
func (h *handler) reportDirectoryFailure(cause error) error {
	h.failureLog.Do(func() { h.logger.Error("cannot read the gateway's directory; mount or restore it", "error", cause) })
	return api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable, "the gateway cannot read its directory; its log names the file to restore")
}

func newTokenProblem(cause error) error {
	return api.NewProblem(http.StatusUnauthorized, api.CodeUnauthorized, cause.Error())
}

// confirmToken returns nil if a recent quorum read shows no revocation of the caller's token. That read
// usually exists. Otherwise the request waits for it for up to timeout.
func (h *handler) confirmToken(r *request, current route, timeout time.Duration) error {
	maxAge := RevocationDelay
	if current.isLocal {
		maxAge = math.MaxInt64
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	if err := h.revocations.waitForRead(ctx, maxAge); err != nil {
		return err
	}
	return h.checkRevocation(r)
}

// newSigningCheck returns the function that the client calls before it signs or sends the submissions of r.
func (h *handler) newSigningCheck(r *request) func(context.Context) (time.Time, error) {
	checkToken := h.newTokenCheck(r)
	return func(ctx context.Context) (time.Time, error) {
		r.ticket.leaveQueue() // The submissions have their positions in the client.
		return checkToken(ctx)
	}
}

// newTokenCheck returns a function that reports until when the token of r may sign.
func (h *handler) newTokenCheck(r *request) func(context.Context) (time.Time, error) {
	authorization := r.Header.Get("Authorization")
	return func(ctx context.Context) (time.Time, error) {
		if err := h.revocations.waitForRead(ctx, RevocationDelay); err != nil {
			return time.Time{}, err
		}
		expiry := h.revocations.getSigningExpiry()
		token, err := h.authenticateCaller(authorization, h.readTimeout)
		if !token.Expires.IsZero() && token.Expires.Before(expiry) {
			expiry = token.Expires
		}
		return expiry, err
	}
}

// confirmResponse returns the body and the error of a route if the caller's token is still valid. It may have
// expired or been revoked during any wait of the route.
func (h *handler) confirmResponse(r *request, current route, body any, err error) (any, error) {
	if !r.needsConfirmation || err != nil && api.ConvertError(err).Status >= http.StatusInternalServerError || err == nil && current.isSubmission && isAdmissionReport(body) {
		return body, err
	}
	timeout := h.getFinalStepTimeout(r)
	if current.isSubmission {
		timeout = max(h.readTimeout, r.wait) - time.Since(r.receiveTime)
	}
	tokenErr := h.confirmToken(r, current, timeout)
	if tokenErr == nil {
		_, tokenErr = h.authenticateCaller(r.Header.Get("Authorization"), h.getFinalStepTimeout(r))
	}
	if tokenErr == nil {
		return body, err
	}
	if err != nil || current.method == http.MethodGet {
		return nil, tokenErr
	}
	// The request has taken effect, so its status must not be a refusal.
	if result, isResult := body.(*verify.Result); isResult {
		return newPendingResponse(result.Decision.ClaimID), nil
	}
	return nil, api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable,
		"the request may have taken effect, but its response is withheld: "+api.ConvertError(tokenErr).Detail)
}

// isAdmissionReport reports whether body says only that the caller's own submissions are admitted.
func isAdmissionReport(body any) bool {
	amendments, isAmendments := body.(*api.AmendmentsResponse)
	_, isPending := body.(*api.PendingResponse)
	return isPending || isAmendments && amendments.Problem == nil
}

func (h *handler) checkRevocation(r *request) error {
	if h.revocations.isRevoked(r.token.Digest) {
		return newTokenProblem(deployment.ErrRevokedToken)
	}
	return nil
}

// requireScope returns api.ErrForbidden unless the caller's token has scope.
func (r *request) requireScope(scope deployment.Scope) error {
	if !slices.Contains(r.token.Scopes, scope) {
		return fmt.Errorf("%w: the request needs %q, and token %q has %q", api.ErrForbidden, scope, r.token.Name, r.token.Scopes)
	}
	return nil
}

// redactConflict removes the conflicting decision from a conflict unless the caller may read it. A
// caller that can only submit could otherwise read any commit by submitting its claim ID.
func (r *request) redactConflict(err error) error {
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict && r.requireScope(deployment.ScopeRead) != nil {
		return &client.ConflictError{Code: conflict.Code, Detail: conflict.Detail}
	}
	return err
}

// redactResult removes what a repeated submission discloses beyond its own vote, unless the caller may read it.
func (r *request) redactResult(result *verify.Result) *verify.Result {
	if r.requireScope(deployment.ScopeRead) != nil {
		result.Resolution = nil
		if dissent := result.LateDissent; dissent != nil && dissent.Record.LateDissent.ClaimID != result.Decision.ClaimID {
			result.LateDissent = nil // It holds the terms of an amendment.
		}
	}
	return result
}

func describeToken(r *request) (any, error) { return r.token, nil }
