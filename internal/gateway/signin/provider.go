package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/oauth2"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// refreshInterval bounds how long a key stays accepted after the provider has withdrawn it.
	refreshInterval = time.Minute
	// minRefreshInterval bounds the load that tokens with unknown keys can put on the provider.
	minRefreshInterval = time.Second
	refreshTimeout     = 4 * time.Second
	exchangeTimeout    = 8 * time.Second
	// maxExchangeConnections bounds the token requests that anonymous callers can have in progress at the provider.
	maxExchangeConnections = 64
	maxKeySetBytes         = 1 << 20
)

// ErrProviderUnavailable means that the answer depends on a request to the provider, which has failed.
var ErrProviderUnavailable = errors.New("the identity provider does not answer, or is misconfigured; the gateway's log has the cause")

// Provider holds the endpoints and the keys of an identity provider, and refreshes them in the background.
// It does not use oidc.RemoteKeySet, which keeps a withdrawn key and blocks the caller for each forged token.
type Provider struct {
	config                    *Config
	logger                    *slog.Logger
	failureLog                rate.Sometimes
	keyClient, exchangeClient *http.Client
	refreshRequests           chan struct{}
	// correctedAuthStyle is 0, or the oauth2.AuthStyle other than the one that the provider refused last.
	correctedAuthStyle atomic.Int64

	mutex sync.Mutex
	// metadata is nil until the first successful refresh, and outlasts every later failure.
	metadata    *metadata
	nextRefresh *refresh
	isReachable bool
}

type metadata struct {
	endpoint oauth2.Endpoint
	keyIDs   map[string]bool
	verifier *oidc.IDTokenVerifier
}

// refresh is one download of the metadata. err is valid once finished is closed.
type refresh struct {
	finished chan struct{}
	err      error
}

// StartProvider refreshes the provider's metadata until ctx ends. It does not wait for the provider.
func StartProvider(ctx context.Context, config *Config, logger *slog.Logger) *Provider {
	p := &Provider{
		config: config, logger: logger, failureLog: rate.Sometimes{Interval: 10 * time.Second},
		keyClient: newHTTPClient(refreshTimeout, 0), exchangeClient: newHTTPClient(exchangeTimeout, maxExchangeConnections),
		refreshRequests: make(chan struct{}, 1), nextRefresh: &refresh{finished: make(chan struct{})},
	}
	go func() {
		defer p.keyClient.CloseIdleConnections()
		defer p.exchangeClient.CloseIdleConnections()
		for p.refreshMetadata(ctx); delay.Sleep(ctx, minRefreshInterval); p.refreshMetadata(ctx) {
			select {
			case <-p.refreshRequests:
			case <-time.After(refreshInterval - minRefreshInterval):
			case <-ctx.Done():
				return
			}
		}
	}()
	return p
}

func newHTTPClient(timeout time.Duration, maxConnections int) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost = maxConnections
	// A request's timeout ends only its stream, so every later request would otherwise use the same dead connection.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 15 * time.Second}
	// A redirect could lead to an address that validateURL refuses.
	return &http.Client{Transport: transport, Timeout: timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// GetIssuer returns the provider's issuer URL.
func (p *Provider) GetIssuer() string { return p.config.Issuer }

// IsReachable reports whether the latest refresh has succeeded.
func (p *Provider) IsReachable() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isReachable
}

// WaitForRefresh returns after a download of the keys that began after the call. Its error is ErrProviderUnavailable.
func (p *Provider) WaitForRefresh(ctx context.Context) error {
	p.mutex.Lock()
	next := p.nextRefresh
	p.mutex.Unlock()
	select {
	case p.refreshRequests <- struct{}{}:
	default:
	}
	select {
	case <-next.finished:
		return next.err
	case <-ctx.Done():
		return ErrProviderUnavailable
	}
}

func (p *Provider) getMetadata() *metadata {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.metadata
}

func (p *Provider) refreshMetadata(ctx context.Context) {
	p.mutex.Lock()
	current := p.nextRefresh
	p.nextRefresh = &refresh{finished: make(chan struct{})}
	p.mutex.Unlock()
	defer close(current.finished)
	fetched, err := p.fetchMetadata(ctx)
	if err != nil {
		current.err = p.reportFailure(ctx, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.metadata, p.isReachable = cmp.Or(fetched, p.metadata), err == nil
}

// reportFailure logs cause, which is not for anonymous callers, and returns ErrProviderUnavailable.
func (p *Provider) reportFailure(ctx context.Context, cause error) error {
	if ctx.Err() == nil {
		p.failureLog.Do(func() {
			p.logger.Warn("a request to the identity provider failed", "issuer", p.config.Issuer, "error", fmt.Sprintf("%.500v", cause))
		})
	}
	return ErrProviderUnavailable
}

func (p *Provider) fetchMetadata(ctx context.Context) (*metadata, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	discovered, err := oidc.NewProvider(oidc.ClientContext(ctx, p.keyClient), p.config.Issuer)
	if err != nil {
		return nil, err
	}
	var document struct {
		oidc.ProviderConfig
		AuthMethods []string `json:"token_endpoint_auth_methods_supported"`
	}
	if err := cmp.Or(discovered.Claims(&document), validateURL("jwks_uri", document.JWKSURL),
		validateURL("authorization_endpoint", document.AuthURL), validateURL("token_endpoint", document.TokenURL)); err != nil {
		return nil, err
	}
	keys, err := p.fetchKeys(ctx, document.JWKSURL)
	if err != nil {
		return nil, fmt.Errorf("jwks_uri %s: %w", document.JWKSURL, err)
	}
	fetched, keySet := &metadata{endpoint: discovered.Endpoint(), keyIDs: map[string]bool{}}, &oidc.StaticKeySet{}
	// Providers disagree on how a secret is escaped in the header. The library's default tries both styles, and the first can use up the code.
	if fetched.endpoint.AuthStyle = oauth2.AuthStyleInHeader; p.config.clientSecret == "" || slices.Contains(document.AuthMethods, "client_secret_post") {
		fetched.endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	for _, key := range keys {
		fetched.keyIDs[key.KeyID], keySet.PublicKeys = true, append(keySet.PublicKeys, key.Key)
	}
	// verifyToken checks the audience, because the library accepts only one.
	options := &oidc.Config{SkipClientIDCheck: true}
	for _, algorithm := range signatureAlgorithms {
		options.SupportedSigningAlgs = append(options.SupportedSigningAlgs, string(algorithm))
	}
	fetched.verifier = oidc.NewVerifier(p.config.Issuer, keySet, options)
	return fetched, nil
}

// fetchKeys returns the public signature keys at keySetURL. It skips keys of unknown types, as RFC 7517 requires.
func (p *Provider) fetchKeys(ctx context.Context, keySetURL string) (keys []jose.JSONWebKey, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, keySetURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.keyClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var keySet struct {
		Keys []jsontext.Value `json:"keys"`
	}
	if err := json.UnmarshalRead(io.LimitReader(response.Body, maxKeySetBytes), &keySet); err != nil || response.StatusCode != http.StatusOK || keySet.Keys == nil {
		return nil, fmt.Errorf("the response with status %q is not a key set", response.Status)
	}
	for _, encoded := range keySet.Keys {
		if key := (jose.JSONWebKey{}); key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
