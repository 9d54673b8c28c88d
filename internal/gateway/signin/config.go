// Package signin authenticates the users of an OpenID Connect provider. It keeps no sessions, so any
// gateway with the same configuration can serve any step of a sign-in.
package signin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// These files are in a gateway's directory. A public client has no secret.
const (
	ConfigFileName = "oidc.json"
	SecretFileName = "oidc-client-secret"
)

// Config is the content of ConfigFileName.
type Config struct {
	Issuer   string `json:"issuer"`
	ClientID string `json:"client_id"`
	// Audiences are accepted in the aud claim of a token of any client. Without one of them, a token must be issued to ClientID.
	Audiences []string `json:"audiences,omitempty"`
	// RequestedScopes are OAuth scopes, which make the provider include the two claims below.
	RequestedScopes []string `json:"requested_scopes,omitempty"`
	NameClaim       string   `json:"name_claim,omitempty"`
	GroupsClaim     string   `json:"groups_claim,omitempty"`
	// Groups maps each group of the provider to what its members may do.
	Groups map[string]Grant `json:"groups"`

	clientSecret string
}

// Grant is what the members of one group may do.
type Grant struct {
	Scopes         []deployment.Scope `json:"scopes"`
	MaxPayoutCents *int64             `json:"max_payout_cents,omitzero"`
}

// LoadConfig reads and validates the files of gatewayDirectory. It returns nil if ConfigFileName does not exist.
func LoadConfig(gatewayDirectory string) (*Config, error) {
	path := filepath.Join(gatewayDirectory, ConfigFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	config := &Config{RequestedScopes: []string{"email"}, NameClaim: "email", GroupsClaim: "groups"}
	if err := cmp.Or(json.Unmarshal(textdecoding.DecodeBytes(content), config, json.RejectUnknownMembers(true)), config.validateFields()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !slices.Contains(config.RequestedScopes, oidc.ScopeOpenID) {
		config.RequestedScopes = slices.Insert(config.RequestedScopes, 0, oidc.ScopeOpenID)
	}
	secret, err := deployment.ReadSecret(filepath.Join(gatewayDirectory, SecretFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	config.clientSecret = strings.TrimSpace(string(secret))
	return config, nil
}

func (c *Config) validateFields() error {
	if err := validateURL("issuer", c.Issuer); err != nil {
		return err
	}
	if slices.Contains(append([]string{c.ClientID, c.NameClaim, c.GroupsClaim}, c.Audiences...), "") {
		return errors.New("client_id, name_claim, groups_claim and each of audiences must not be empty")
	}
	if len(c.Groups) == 0 {
		return errors.New("groups must have at least one group, because only their members are accepted")
	}
	for name, grant := range c.Groups {
		if err := deployment.ValidateScopes(grant.Scopes); err != nil {
			return fmt.Errorf("group %q: %w", name, err)
		}
		if limit := grant.MaxPayoutCents; limit != nil && *limit < 0 {
			return fmt.Errorf("group %q: max_payout_cents %d is negative", name, *limit)
		} else if limit != nil && !slices.ContainsFunc(grant.Scopes, func(scope deployment.Scope) bool { return slices.Contains(payingScopes, scope) }) {
			return fmt.Errorf("group %q: max_payout_cents has no effect without one of the scopes %q", name, payingScopes)
		}
	}
	return nil
}

// validateURL refuses an address at which the network could read or replace keys, codes or tokens.
func validateURL(memberName, address string) error {
	if parsed, err := url.Parse(address); err == nil && parsed.Host != "" {
		isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
		if parsed.Scheme == "https" || parsed.Scheme == "http" && isLoopback {
			return nil
		}
	}
	return fmt.Errorf("%s %.200q must be an https:// URL, or an http:// URL of a loopback address", memberName, address)
}
