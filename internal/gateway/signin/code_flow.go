package signin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// maxRefreshMargin exceeds api.MaxEffectiveWait, so that a token does not expire during a request.
const maxRefreshMargin = time.Minute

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

func (p *Provider) requestToken(ctx context.Context, grant api.SignInGrant) (issued *oauth2.Token, _ error) {
	client, err := p.getClientConfig(ctx, grant.RedirectURI)
	if err != nil {
		return nil, err
	}
	if ctx := oidc.ClientContext(ctx, p.exchangeClient); grant.RefreshToken != "" {
		issued, err = client.TokenSource(ctx, &oauth2.Token{RefreshToken: grant.RefreshToken}).Token()
	} else {
		issued, err = client.Exchange(ctx, grant.Code, oauth2.VerifierOption(grant.CodeVerifier))
	}
	if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal && (refusal.ErrorCode == "invalid_grant" || refusal.ErrorCode == "invalid_request") {
		return nil, fmt.Errorf("%w: the identity provider answered %s, so the code or the refresh token is wrong, used or expired", ErrRefused, refusal.ErrorCode)
	} else if err != nil {
		return nil, p.reportFailure(ctx, err)
	}
	return issued, nil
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
