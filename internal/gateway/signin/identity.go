package signin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
)

var (
	// ErrMalformedToken means that a secret is not a JWT with a public-key signature.
	ErrMalformedToken = errors.New("the token is not a signed JWT")
	// ErrRefused means that a token, an authorization code or a refresh token is not valid.
	ErrRefused = errors.New("the sign-in is refused")
	// ErrUnknownKey means that a token may become valid after WaitForRefresh. It also matches ErrRefused.
	ErrUnknownKey = fmt.Errorf("%w: the identity provider does not publish the key that signed the token", ErrRefused)
	// ErrNoGroup means that a valid token has none of the configured groups.
	ErrNoGroup = errors.New("none of your groups has access to this service")

	signatureAlgorithms = []jose.SignatureAlgorithm{jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA}
	// clientClaims name the client that a token was issued to: in OpenID Connect, RFC 9068, Entra ID's v1.0 tokens and Okta's access tokens.
	clientClaims = []string{"azp", "client_id", "appid", "cid"}
	// payingScopes can change what is owed.
	payingScopes = []deployment.Scope{deployment.ScopeSubmit, deployment.ScopeResolve}

	invalidNameCharacters = regexp.MustCompile(`[^A-Za-z0-9._@-]`)
	digestSuffix          = regexp.MustCompile(`--[0-9a-f]{16}$`)
)

// maxReadableNameLength leaves space for the prefix and the digestSuffix in a token name of 64 characters.
const maxReadableNameLength = 64 - len(deployment.ProviderNamePrefix) - 18

// AuthenticateToken returns the name and the authority of the bearer of an ID token, or of an access token
// that is a JWT. It never waits for the provider.
func (p *Provider) AuthenticateToken(secret string) (deployment.Token, error) {
	verified, err := p.verifyToken(secret, p.config.Audiences)
	if err != nil {
		return deployment.Token{}, err
	}
	var claims map[string]any
	if err := verified.Claims(&claims); err != nil {
		return deployment.Token{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	name := p.config.getTokenName(claims, verified.Subject)
	scopes, maxPayoutCents := p.config.combineGrants(claims[p.config.GroupsClaim])
	if len(scopes) == 0 {
		return deployment.Token{}, fmt.Errorf("%w: the claim %q of %q names no group of %s", ErrNoGroup, p.config.GroupsClaim, name, ConfigFileName)
	}
	return deployment.Token{
		Name: name, Scopes: scopes, MaxPayoutCents: maxPayoutCents, Expires: verified.Expiry.UTC(), Digest: sha256.Sum256([]byte(secret)),
	}, nil
}

// verifyToken checks the signature, the issuer and the period of validity. The token must be for one of apiAudiences, or
// else be issued to the gateway's own client.
func (p *Provider) verifyToken(secret string, apiAudiences []string) (*oidc.IDToken, error) {
	signed, err := jose.ParseSignedCompact(secret, signatureAlgorithms)
	if err != nil {
		return nil, ErrMalformedToken
	}
	known := p.getMetadata()
	if keyID := signed.Signatures[0].Header.KeyID; known == nil || keyID != "" && !known.keyIDs[keyID] {
		return nil, ErrUnknownKey
	}
	verified, err := known.verifier.Verify(context.Background(), secret)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	case verified.Subject == "":
		return nil, fmt.Errorf("%w: the token has no sub claim", ErrRefused)
	case slices.ContainsFunc(verified.Audience, func(audience string) bool { return slices.Contains(apiAudiences, audience) }):
		return verified, nil
	}
	return verified, p.config.checkClient(verified)
}

// checkClient returns nil if verified was issued to c.ClientID. Some providers let any client add that ID to the audience of its own tokens.
// Only an ID token is implicitly issued to its single audience, so any other token must name its client.
func (c *Config) checkClient(verified *oidc.IDToken) error {
	var claims map[string]any
	if err := verified.Claims(&claims); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if !slices.Contains(verified.Audience, c.ClientID) {
		return fmt.Errorf("%w: the token is for the audience %q, and client_id in %s is %q", ErrRefused, verified.Audience, ConfigFileName, c.ClientID)
	}
	namesClient := false
	for _, name := range clientClaims {
		if party := claims[name]; party == c.ClientID {
			namesClient = true
		} else if party != nil && party != "" {
			return fmt.Errorf("%w: by its %s claim the token was issued to the client %q, and audiences in %s lists none of %q", ErrRefused, name, fmt.Sprint(party), ConfigFileName, verified.Audience)
		}
	}
	switch isAccessToken := verified.Nonce == "" && (claims["scope"] != nil || claims["scp"] != nil); {
	case namesClient:
		return nil
	case len(verified.Audience) > 1:
		return fmt.Errorf("%w: the token has the audiences %q and no azp claim", ErrRefused, verified.Audience)
	case isAccessToken:
		return fmt.Errorf("%w: the access token names its client in none of the claims %q, and audiences in %s lists none of %q", ErrRefused, clientClaims, ConfigFileName, verified.Audience)
	}
	return nil
}

// getTokenName uses subject for a service account, which has no name, and for an address that may be another person's.
// A subject can equal the name of another user, so it always gets a digest.
func (c *Config) getTokenName(claims map[string]any, subject string) string {
	name, _ := claims[c.NameClaim].(string)
	if verification := claims["email_verified"]; name == "" || c.NameClaim == "email" && (verification == false || verification == "false") {
		return formatNameWithDigest("sub", subject)
	}
	return formatTokenName(name)
}

// formatTokenName returns a valid token name that differs for different values of userName.
func formatTokenName(userName string) string {
	if name := deployment.ProviderNamePrefix + userName; claim.ValidateTokenName(name) == nil && !digestSuffix.MatchString(name) {
		return name
	}
	return formatNameWithDigest("name", userName)
}

// formatNameWithDigest returns a valid token name that differs for different arguments.
func formatNameWithDigest(kind, value string) string {
	digest := sha256.Sum256([]byte(kind + ":" + value))
	return fmt.Sprintf("%s%.*s--%x", deployment.ProviderNamePrefix, maxReadableNameLength, invalidNameCharacters.ReplaceAllString(value, "_"), digest[:8])
}

// combineGrants returns the union of the scopes of the groups in groupsClaim. A token has one payout limit for both
// payingScopes, so it gets the lower of the highest limits of each. No combination then exceeds every single grant.
func (c *Config) combineGrants(groupsClaim any) (scopes []deployment.Scope, maxPayoutCents *int64) {
	groups, isList := groupsClaim.([]any)
	if !isList {
		groups = []any{groupsClaim}
	}
	highestLimits := map[deployment.Scope]int64{}
	for _, group := range groups {
		name, isString := group.(string)
		if !isString {
			continue
		}
		grant, limit := c.Groups[name], int64(math.MaxInt64)
		if grant.MaxPayoutCents != nil {
			limit = *grant.MaxPayoutCents
		}
		for _, scope := range grant.Scopes {
			scopes, highestLimits[scope] = append(scopes, scope), max(highestLimits[scope], limit)
		}
	}
	for _, scope := range payingScopes {
		if limit, isGranted := highestLimits[scope]; isGranted && limit < math.MaxInt64 && (maxPayoutCents == nil || limit < *maxPayoutCents) {
			maxPayoutCents = &limit
		}
	}
	slices.Sort(scopes)
	return slices.Compact(scopes), maxPayoutCents
}
