package console_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/login"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/accesslog"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/gateway/signin"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// startSecondGateway runs a gateway on a copy of the first one's directory, with the TLS certificate of certificateSource.
func (s *session) startSecondGateway(address string, certificateSource *httptest.Server) (directory string) {
	config := *s.cluster.Gateway
	config.Directory = s.t.TempDir()
	for _, name := range []string{"token", signin.ConfigFileName, signin.SecretFileName} {
		content, err := os.ReadFile(filepath.Join(s.cluster.Gateway.Directory, name))
		require.NoError(s.t, err)
		require.NoError(s.t, os.WriteFile(filepath.Join(config.Directory, name), content, 0o600))
	}
	certificate, certificatePath := certificateSource.TLS.Certificates[0], filepath.Join(s.t.TempDir(), "tls.pem")
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(certificatePath, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	running.Go(func() {
		assert.NoError(s.t, gateway.Run(s.t.Context(), &config, gateway.Options{
			ListenAddress: address, TLSCertificateFile: certificatePath, TLSKeyFile: certificatePath, Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil)),
		}))
	})
	require.Eventually(s.t, func() bool {
		response, err := certificateSource.Client().Get("https://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK && response.ProtoMajor == 2
	}, waitTimeout, pollInterval)
	return config.Directory
}

func (s *session) enterPassword(userName string) {
	s.runActions(chromedp.SendKeys(chromedp.CSS("input[name=user]"), userName), chromedp.SendKeys(chromedp.CSS("input[name=password]"), userName+kb.Enter))
}

// waitForPage outlasts the navigations of a sign-in, during which scripts fail.
func (s *session) waitForPage(condition string) {
	s.t.Helper()
	var text string
	isMet := assert.Eventually(s.t, func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, 20*pollInterval)
		defer cancel()
		text, _ = chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf(`(%s) ? "" : location.href + document.body.innerText`, condition)))
		isMet, _ := chromedp.Run(ctx, chromedp.Evaluate[bool]("Boolean("+condition+")"))
		return isMet
	}, waitTimeout, pollInterval)
	require.True(s.t, isMet, "condition %s; page %s; errors %q", condition, text, s.listErrors())
}

func TestBrowserSignsInAtARealProviderThroughTwoGateways(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	ports, err := portlease.Acquire(3)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	gatewayURLs := []*url.URL{{Scheme: "https", Host: ports.GetAddress(0)}, {Scheme: "https", Host: ports.GetAddress(2)}}
	var requestCount atomic.Int64
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		// A sign-in always ends on another gateway than it began on.
		index, isFixed := map[string]int64{"/sign-in/start": 0, "/sign-in/token": 1}[request.In.URL.Path]
		if !isFixed {
			index = requestCount.Add(1) % 2
		}
		request.SetURL(gatewayURLs[index])
	}}
	balancer := httptest.NewUnstartedServer(proxy)
	balancer.EnableHTTP2 = true
	balancer.StartTLS()
	t.Cleanup(balancer.Close)
	proxy.Transport = balancer.Client().Transport
	newClient := func(url, token string) *api.Client {
		created := api.NewClient(url, token)
		created.HTTPClient.Transport = proxy.Transport
		return created
	}
	consoleURL, directConsoleURL := balancer.URL+"/console/", gatewayURLs[0].String()+"/console/"
	issuer, stopProvider := startRealProvider(t, consoleURL+" "+directConsoleURL+" http://"+ports.GetAddress(1)+"/", 12)
	require.NoError(t, os.WriteFile(filepath.Join(s.cluster.Gateway.Directory, signin.SecretFileName), []byte(clientSecret+"\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(s.cluster.Gateway.Directory, signin.ConfigFileName), fmt.Appendf(nil, `{
		"issuer": %q, "client_id": "quorate", "requested_scopes": ["email", "groups"],
		"groups": {"timelords": {"scopes": ["read", "resolve", "audit"], "max_payout_cents": 500000}}}`, issuer), 0o600))
	directories := []string{s.startSecondGateway(gatewayURLs[0].Host, balancer), s.startSecondGateway(gatewayURLs[1].Host, balancer)}
	_, err = s.submitClaim("SPLIT", 1)
	require.NoError(t, err)
	clickSignIn := func() { s.runActions(chromedp.Click(chromedp.CSS("#provider-sign-in:not([hidden])"))) }
	waitForError := func(text string) {
		t.Helper()
		s.waitForPage(fmt.Sprintf(`document.querySelector("#error")?.textContent.includes(%q) && !document.querySelector("#sign-in").hidden`, text))
	}

	s.runActions(chromedp.Navigate(consoleURL + "?code=stolen&state=foreign"))
	waitForError("This tab did not start that sign-in")
	s.saveScreenshot("provider-sign-in")
	clickSignIn()
	s.enterPassword("rtyler")
	waitForError("None of your groups has access")

	s.runActions(chromedp.Navigate(issuer+"?logout=1"), chromedp.Navigate(consoleURL+"#/claims/SPLIT"))
	clickSignIn()
	s.enterPassword("dwho")
	s.waitForPage(`document.querySelector("#actions form")`)
	require.Equal(t, consoleURL+"#/claims/SPLIT", s.evaluateScript("location.href"))
	firstToken := s.evaluateScript(`sessionStorage.getItem("quorate-token")`).(string)
	require.Eventually(t, func() bool {
		_, err := newClient(balancer.URL, firstToken).ReadQueue(t.Context(), "", 1)
		return errors.Is(err, api.ErrUnauthorized)
	}, waitTimeout, pollInterval, "the first token expires")
	s.clickElement(`[value="deny"]`)
	s.clickElement(`[value="SUSPECTED_FRAUD"]`)
	s.clickElement("#resolve")
	s.waitForScript(`document.querySelector("#confirmation").textContent !== ""`)
	result, err := s.gateway.Get(t.Context(), "SPLIT")
	require.NoError(t, err)
	submitter := result.Resolution.Record.Resolution.Submitter
	require.Equal(t, "oidc.dwho@badwolf.org", submitter.TokenName)
	require.EqualValues(t, 500_000, *submitter.MaxPayoutCents)
	var accessLogs []byte
	for _, directory := range directories {
		content, _ := os.ReadFile(filepath.Join(directory, accesslog.FileName))
		accessLogs = append(accessLogs, content...)
	}
	require.Regexp(t, `"reader":"oidc.dwho@badwolf.org".*"claim_ids":\["SPLIT"\]`, string(accessLogs))
	s.clickElement("#sign-out")
	require.EqualValues(t, 0, s.evaluateScript("sessionStorage.length"))

	s.runActions(chromedp.Navigate(directConsoleURL + "#/claims/SPLIT"))
	clickSignIn()
	s.waitForPage(`document.querySelector("main").textContent.includes("oidc.dwho@badwolf.org")`)

	listener, err := net.Listen("tcp", ports.GetAddress(1))
	require.NoError(t, err)
	defer listener.Close()
	commandSession, err := login.SignIn(t.Context(), newClient(gatewayURLs[1].String(), ""), listener, func(url string) { s.runActions(chromedp.Navigate(url)) })
	require.NoError(t, err)
	commandSession.Token, commandSession.RefreshInSeconds = firstToken, -1
	path, commandClient := filepath.Join(t.TempDir(), "session"), newClient(balancer.URL, "")
	require.NoError(t, login.SaveSession(path, commandSession))
	tokenFile, err := login.OpenTokenFile(path, newClient(balancer.URL, ""))
	require.NoError(t, err)
	commandClient.GetToken = tokenFile.GetToken
	_, err = commandClient.Get(t.Context(), "SPLIT")
	require.NoError(t, err)
	_, err = commandClient.RedeemGrant(t.Context(), api.SignInGrant{RefreshToken: "unknown"})
	require.ErrorIs(t, err, api.ErrUnauthorized)

	stopProvider()
	s.runActions(chromedp.Navigate(consoleURL + "#/claims/SPLIT"))
	s.submitForm("#sign-in", s.cluster.Token)
	s.waitForPage(`document.querySelector("main").textContent.includes("oidc.dwho@badwolf.org")`)
}
