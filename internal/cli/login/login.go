// Package login signs the command line in at a gateway's identity provider, and keeps its token current.
package login

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// SignIn passes the provider's URL to showURL, and waits until a browser is redirected to listener.
func SignIn(ctx context.Context, gateway *api.Client, listener net.Listener, showURL func(string)) (*api.Session, error) {
	redirectURI := "http://" + listener.Addr().String() + "/"
	start, err := gateway.StartSignIn(ctx, redirectURI)
	if err != nil {
		return nil, err
	}
	redirects := make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Get("state") != start.State {
			http.Error(writer, "This is not the sign-in that the command has started.", http.StatusBadRequest)
			return
		}
		fmt.Fprintln(writer, "You can close this tab. The terminal shows the result.")
		select {
		case redirects <- query:
		default:
		}
	})}
	go server.Serve(listener) //nolint:errcheck // It returns only after Shutdown.
	defer func() {
		shutdownContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = server.Shutdown(shutdownContext) // A browser's idle connection can outlast the timeout.
	}()
	showURL(start.URL)
	select {
	case query := <-redirects:
		if query.Get("code") == "" {
			return nil, fmt.Errorf("the identity provider refused the sign-in with %q: %q", query.Get("error"), query.Get("error_description"))
		}
		return gateway.RedeemGrant(ctx, api.SignInGrant{Code: query.Get("code"), CodeVerifier: start.CodeVerifier, RedirectURI: redirectURI})
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
