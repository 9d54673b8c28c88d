package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/gateway/signin"
)

// maxSignInBytes leaves space for a refresh token as large as any token in a header.
const maxSignInBytes = maxHeaderBytes

var (
	errNoProvider = api.NewProblem(http.StatusNotFound, api.CodeNotFound, "the gateway has no identity provider; its directory lacks "+signin.ConfigFileName)
	errNewKey     = api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable, "the gateway has only now received the key that signed the token; send the request again")
)

// startProvider sets h.provider if gatewayDirectory configures one.
func (h *handler) startProvider(ctx context.Context, gatewayDirectory string) error {
	config, err := signin.LoadConfig(gatewayDirectory)
	if config == nil {
		return err
	}
	h.provider = signin.StartProvider(ctx, config, h.logger)
	return h.metrics.registry.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_gateway_identity_provider_up", Help: "1 if the latest download of the identity provider's keys has succeeded.",
	}, func() float64 { return convertBool(h.provider.IsReachable()) }))
}

// authenticateRequest is authenticateCaller, but downloads the provider's keys if the token has an unknown one.
func (h *handler) authenticateRequest(r *request) (deployment.Token, error) {
	authorization := r.Header.Get("Authorization")
	token, err := h.authenticateCaller(authorization, h.readTimeout)
	if !errors.Is(err, signin.ErrUnknownKey) {
		return token, err
	}
	if r.ticket != nil {
		r.ticket.leaveQueue() // No later submission may wait for the provider.
	}
	if err := h.provider.WaitForRefresh(r.Context()); err != nil {
		return deployment.Token{}, convertSignInError(err)
	}
	if token, err = h.authenticateCaller(authorization, h.readTimeout); err == nil && r.ticket != nil {
		return deployment.Token{}, errNewKey
	}
	return token, err
}

// convertSignInError returns an error that matches both err and its problem.
func convertSignInError(err error) error {
	status, code := http.StatusUnauthorized, api.CodeUnauthorized
	switch {
	case err == nil:
		return nil
	case errors.Is(err, signin.ErrMalformedToken):
		return api.ErrUnauthorized
	case errors.Is(err, signin.ErrProviderUnavailable):
		status, code = http.StatusServiceUnavailable, api.CodeUnavailable
	case errors.Is(err, signin.ErrNoGroup):
		status, code = http.StatusForbidden, api.CodeForbidden
	}
	return errors.Join(api.NewProblem(status, code, err.Error()), err)
}

func (h *handler) describeProvider(*request) (any, error) {
	if h.provider == nil {
		return nil, errNoProvider
	}
	return api.SignInProvider{Issuer: h.provider.GetIssuer()}, nil
}

func (h *handler) startSignIn(r *request) (any, error) {
	var body api.SignInRequest
	if err := h.readSignInBody(r, &body); err != nil {
		return nil, err
	}
	if body.RedirectURI == "" {
		return nil, newParameterProblem("redirect_uri", "the member is required")
	}
	start, err := h.provider.StartSignIn(r.Context(), body.RedirectURI)
	return start, convertSignInError(err)
}

func (h *handler) redeemGrant(r *request) (any, error) {
	var grant api.SignInGrant
	if err := h.readSignInBody(r, &grant); err != nil {
		return nil, err
	}
	isRefresh := grant.RefreshToken != "" && grant == api.SignInGrant{RefreshToken: grant.RefreshToken}
	if !isRefresh && (grant.RefreshToken != "" || grant.Code == "" || grant.CodeVerifier == "" || grant.RedirectURI == "") {
		return nil, newParameterProblem("body", "it must have either refresh_token, or code, code_verifier and redirect_uri")
	}
	session, err := h.provider.RedeemGrant(r.Context(), grant)
	return session, convertSignInError(err)
}

func (h *handler) readSignInBody(r *request, body any) error {
	if h.provider == nil {
		return errNoProvider
	}
	controller := http.NewResponseController(r.writer)
	_ = controller.SetReadDeadline(time.Now().Add(transferTimeout))
	if err := json.UnmarshalRead(http.MaxBytesReader(r.writer, r.Body, maxSignInBytes), body, json.RejectUnknownMembers(true)); err != nil {
		return newParameterProblem("body", "%v", err)
	}
	return controller.SetReadDeadline(time.Time{})
}
