package signin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// maxRefreshMargin exceeds api.MaxEffectiveWait, so that a token does not expire during a request.
const maxRefreshMargin = time.Minute

var (
	// grantErrorCodes mean that the user must sign in again.
	grantErrorCodes = []string{"invalid_grant", "invalid_request", "interaction_required", "login_required", "consent_required"}
	otherAuthStyles = map[oauth2.AuthStyle]oauth2.AuthStyle{oauth2.AuthStyleInHeader: oauth2.AuthStyleInParams, oauth2.AuthStyleInParams: oauth2.AuthStyleInHeader}
)

// StartSignIn returns the provider's URL for an authorization code flow with PKCE. The caller keeps its state and verifier.
func (p *Provider) StartSignIn(ctx context.Context, redirectURI string) (*api.SignInStart, error) {
	client, err := p.getClientConfig(ctx, redirectURI)
	if err != nil {
		return nil, err
	}
	state, verifier := rand.Text(), oauth2.GenerateVerifier()
	return &api.SignInStart{
		URL: client.AuthCodeURL(state, oauth2.S256ChallengeOption(verifier), oidc.Nonce(deriveNonce(verifier))), State: state, CodeVerifier: verifier,
	}, nil
}

// deriveNonce binds the ID token to verifier. A stolen code is then useless even if the provider ignores PKCE.
func deriveNonce(verifier string) string {
	return oauth2.S256ChallengeFromVerifier("nonce " + verifier)
}

// RedeemGrant exchanges an authorization code or a refresh token for an ID token that AuthenticateToken accepts.
func (p *Provider) RedeemGrant(ctx context.Context, grant api.SignInGrant) (*api.Session, error) {
	issued, err := p.requestToken(ctx, grant)
	if err != nil {
		return nil, err
	}
	secret, _ := issued.Extra("id_token").(string)
	verified, err := p.verifyToken(secret, nil)
	if errors.Is(err, ErrUnknownKey) {
		if err = p.WaitForRefresh(ctx); err == nil {
			verified, err = p.verifyToken(secret, nil)
		}
	}
	switch {
	case errors.Is(err, ErrMalformedToken):
		return nil, fmt.Errorf("%w: the identity provider issued no ID token with a public-key signature", ErrRefused)
	case err != nil:
		return nil, err
	case grant.RefreshToken == "" && verified.Nonce != deriveNonce(grant.CodeVerifier):
		return nil, fmt.Errorf("%w: the nonce of the ID token is that of another sign-in", ErrRefused)
	}
	token, err := p.AuthenticateToken(secret)
	if err != nil {
		return nil, err
	}
	lifetime := time.Until(token.Expires)
	return &api.Session{
		Name: token.Name, Token: secret, RefreshToken: issued.RefreshToken,
		ExpiresInSeconds: int64(lifetime.Seconds()), RefreshInSeconds: int64((lifetime - min(lifetime/2, maxRefreshMargin)).Seconds()),
	}, nil
}

func (p *Provider) requestToken(ctx context.Context, grant api.SignInGrant) (*oauth2.Token, error) {
	client, err := p.getClientConfig(ctx, grant.RedirectURI)
	if err != nil {
		return nil, err
	}
	// The discovery document lists the provider's methods of client authentication, but not the one that the client is registered with.
	client.Endpoint.AuthStyle = cmp.Or(oauth2.AuthStyle(p.correctedAuthStyle.Load()), client.Endpoint.AuthStyle)
	issued, err := p.sendGrant(ctx, client, grant)
	if getErrorCode(err) == "invalid_client" && client.ClientSecret != "" {
		client.Endpoint.AuthStyle = otherAuthStyles[client.Endpoint.AuthStyle]
		p.correctedAuthStyle.Store(int64(client.Endpoint.AuthStyle))
		issued, err = p.sendGrant(ctx, client, grant)
	}
	// A refresh must not ask for a scope that the provider left out of the original grant.
	if getErrorCode(err) == "invalid_scope" && grant.RefreshToken != "" {
		client.Scopes = nil
		issued, err = p.sendGrant(ctx, client, grant)
	}
	if code := getErrorCode(err); slices.Contains(grantErrorCodes, code) {
		return nil, fmt.Errorf("%w: the identity provider answered %s, so the code or the refresh token is wrong, used or expired", ErrRefused, code)
	} else if err != nil {
		return nil, p.reportFailure(ctx, err)
	}
	return issued, nil
}

func (p *Provider) sendGrant(ctx context.Context, client *oauth2.Config, grant api.SignInGrant) (*oauth2.Token, error) {
	ctx = oidc.ClientContext(ctx, p.exchangeClient)
	if grant.RefreshToken == "" {
		return client.Exchange(ctx, grant.Code, oauth2.VerifierOption(grant.CodeVerifier))
	}
	// A provider may renew the ID token only if the refresh names the scope openid, and client.TokenSource sends no scope.
	refresh := clientcredentials.Config{
		ClientID: client.ClientID, ClientSecret: client.ClientSecret, TokenURL: client.Endpoint.TokenURL, AuthStyle: client.Endpoint.AuthStyle, Scopes: client.Scopes,
		EndpointParams: url.Values{"grant_type": {"refresh_token"}, "refresh_token": {grant.RefreshToken}},
	}
	return refresh.Token(ctx)
}

// getErrorCode returns the OAuth error code in err, or "". RFC 6749 reserves the status 401 for a failed client authentication.
func getErrorCode(err error) string {
	refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !isRefusal:
		return ""
	case refusal.Response.StatusCode == http.StatusUnauthorized && !slices.Contains(grantErrorCodes, refusal.ErrorCode):
		return "invalid_client"
	}
	return refusal.ErrorCode
}

func (p *Provider) getClientConfig(ctx context.Context, redirectURI string) (*oauth2.Config, error) {
	if !p.IsReachable() {
		if err := p.WaitForRefresh(ctx); err != nil {
			return nil, err
		}
	}
	return &oauth2.Config{
		ClientID: p.config.ClientID, ClientSecret: p.config.clientSecret, Endpoint: p.getMetadata().endpoint, RedirectURL: redirectURI, Scopes: p.config.RequestedScopes,
	}, nil
}
