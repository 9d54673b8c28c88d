package main

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/login"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// gatewayFlags holds the flags of every command that calls a gateway.
type gatewayFlags struct {
	url       string
	tokenFile string
}

func addGatewayFlags(command *cobra.Command) *gatewayFlags {
	var flags gatewayFlags
	command.Flags().StringVar(&flags.url, "gateway", cmp.Or(os.Getenv("QUORATE_GATEWAY"), "http://"+api.DefaultAddress),
		"`URL` of the gateway (environment: QUORATE_GATEWAY)")
	command.Flags().StringVar(&flags.tokenFile, "token-file", "",
		"`file` that holds the gateway's bearer token or a session of quorate login (or the token itself in QUORATE_TOKEN)")
	return &flags
}

func (f *gatewayFlags) validateURL() error {
	parsed, err := url.Parse(f.url)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return fmt.Errorf("--gateway %q is not an http:// or https:// URL", f.url)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("--gateway %q would send the token unencrypted to another machine; use https://", f.url)
	}
	return nil
}

func (f *gatewayFlags) newClient() (*api.Client, error) {
	if err := f.validateURL(); err != nil {
		return nil, err
	}
	if f.tokenFile == "" {
		token, err := login.ParseToken([]byte(os.Getenv("QUORATE_TOKEN")))
		return api.NewClient(f.url, token), err
	}
	tokenFile, err := login.OpenTokenFile(f.tokenFile, api.NewClient(f.url, ""))
	if err != nil {
		return nil, fmt.Errorf("--token-file: %w", err)
	}
	gateway := api.NewClient(f.url, "")
	gateway.GetToken = tokenFile.GetToken
	return gateway, nil
}
