package api

import (
	"context"

	"github.com/go-json-experiment/json"
)

// SignInProvider is the response of GET /sign-in.
type SignInProvider struct {
	Issuer string `json:"issuer"`
}

// SignInRequest is the body of POST /sign-in/start.
type SignInRequest struct {
	RedirectURI string `json:"redirect_uri"`
}

// SignInStart is the response of POST /sign-in/start. The caller opens URL in a browser, and must
// ignore a redirect whose parameter state differs from State.
type SignInStart struct {
	URL          string `json:"url"`
	State        string `json:"state"`
	CodeVerifier string `json:"code_verifier"`
}

// SignInGrant is the body of POST /sign-in/token. It has either RefreshToken or the other three members.
type SignInGrant struct {
	Code         string `json:"code,omitempty"`
	CodeVerifier string `json:"code_verifier,omitempty"`
	RedirectURI  string `json:"redirect_uri,omitempty"`
	RefreshToken string `json:"refresh_token,omitempty"`
}

// Session is the response of POST /sign-in/token. Its times are relative, so the caller's clock may be wrong.
type Session struct {
	Name             string `json:"name"`
	Token            string `json:"token"`
	RefreshToken     string `json:"refresh_token,omitempty"`
	ExpiresInSeconds int64  `json:"expires_in_seconds"`
	// RefreshInSeconds is the time after which the caller should redeem RefreshToken.
	RefreshInSeconds int64 `json:"refresh_in_seconds"`
}

// StartSignIn begins a sign-in at the gateway's identity provider. It needs no token.
func (c *Client) StartSignIn(ctx context.Context, redirectURI string) (*SignInStart, error) {
	body, err := json.Marshal(SignInRequest{RedirectURI: redirectURI})
	if err != nil {
		return nil, err
	}
	return sendRequest[SignInStart](ctx, c, "/sign-in/start", body, 0)
}

// RedeemGrant finishes or renews a sign-in. It needs no token.
func (c *Client) RedeemGrant(ctx context.Context, grant SignInGrant) (*Session, error) {
	body, err := json.Marshal(grant)
	if err != nil {
		return nil, err
	}
	return sendRequest[Session](ctx, c, "/sign-in/token", body, 0)
}
