package console_test

import (
	"context"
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

// startSecondGateway runs a gateway on a copy of the first one's directory.
func (s *session) startSecondGateway(address string) (directory string) {
	config := *s.cluster.Gateway
	config.Directory = s.t.TempDir()
	for _, name := range []string{"token", signin.ConfigFileName, signin.SecretFileName} {
		content, err := os.ReadFile(filepath.Join(s.cluster.Gateway.Directory, name))
		require.NoError(s.t, err)
		require.NoError(s.t, os.WriteFile(filepath.Join(config.Directory, name), content, 0o600))
	}
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	running.Go(func() {
		assert.NoError(s.t, gateway.Run(s.t.Context(), &config, gateway.Options{ListenAddress: address, Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil))}))
	})
	require.Eventually(s.t, func() bool {
		response, err := http.Get("http://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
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
	ports, err := portlease.Acquire(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	firstURL, err := url.Parse(s.cluster.GatewayURL)
	require.NoError(t, err)
	gatewayURLs := []*url.URL{firstURL, {Scheme: "http", Host: ports.GetAddress(0)}}
	var requestCount atomic.Int64
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		// A sign-in always ends on another gateway than it began on.
		index, isFixed := map[string]int64{"/sign-in/start": 0, "/sign-in/token": 1}[request.In.URL.Path]
		if !isFixed {
			index = requestCount.Add(1) % 2
		}
		request.SetURL(gatewayURLs[index])
	}})
	t.Cleanup(balancer.Close)
	consoleURL := balancer.URL + "/console/"
	issuer, stopProvider := startRealProvider(t, consoleURL+" http://"+ports.GetAddress(1)+"/", 12)
	require.NoError(t, os.WriteFile(filepath.Join(s.cluster.Gateway.Directory, signin.SecretFileName), []byte(clientSecret+"\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(s.cluster.Gateway.Directory, signin.ConfigFileName), fmt.Appendf(nil, `{
		"issuer": %q, "client_id": "quorate", "requested_scopes": ["email", "groups"],
		"groups": {"timelords": {"scopes": ["read", "resolve", "audit"], "max_payout_cents": 500000}}}`, issuer), 0o600))
	s.cluster.StopGateway()
	s.cluster.StartGateway()
	directories := []string{s.cluster.Gateway.Directory, s.startSecondGateway(ports.GetAddress(0))}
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
		_, err := api.NewClient(balancer.URL, firstToken).ReadQueue(t.Context(), "", 1)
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

	listener, err := net.Listen("tcp", ports.GetAddress(1))
	require.NoError(t, err)
	defer listener.Close()
	commandSession, err := login.SignIn(t.Context(), api.NewClient(balancer.URL, ""), listener, func(url string) { s.runActions(chromedp.Navigate(url)) })
	require.NoError(t, err)
	commandSession.Token, commandSession.RefreshInSeconds = firstToken, -1
	path, commandClient := filepath.Join(t.TempDir(), "session"), api.NewClient(balancer.URL, "")
	require.NoError(t, login.SaveSession(path, commandSession))
	tokenFile, err := login.OpenTokenFile(path, api.NewClient(balancer.URL, ""))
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
