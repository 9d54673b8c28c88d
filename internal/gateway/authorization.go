package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// authenticateCaller returns the token that the Authorization header holds.
func (h *handler) authenticateCaller(httpRequest *http.Request) (deployment.Token, error) {
	scheme, secret, _ := strings.Cut(httpRequest.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return deployment.Token{}, api.ErrUnauthorized
	}
	token, err := h.tokens.FindToken(strings.TrimSpace(secret))
	if err == nil {
		return token, nil
	}
	// The cause names files of the gateway, so it goes to the log and not to an unknown caller.
	if !errors.Is(err, deployment.ErrUnknownToken) {
		h.failureLog.Do(func() { h.logger.Error("cannot read the tokens", "error", err) })
	}
	return deployment.Token{}, api.ErrUnauthorized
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

func describeToken(r *request) (any, error) { return r.token, nil }
