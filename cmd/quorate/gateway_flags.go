package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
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
		"`file` that holds the gateway's bearer token (or the token itself in QUORATE_TOKEN)")
	return &flags
}

func (f *gatewayFlags) newClient() (*api.Client, error) {
	parsed, err := url.Parse(f.url)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, fmt.Errorf("--gateway %q is not an http:// or https:// URL", f.url)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("--gateway %q would send the token unencrypted to another machine; use https://", f.url)
	}
	token := os.Getenv("QUORATE_TOKEN")
	if f.tokenFile != "" {
		content, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return nil, fmt.Errorf("--token-file: %w", err)
		}
		token = string(content)
	}
	token = strings.TrimSpace(string(textdecoding.DecodeBytes([]byte(token))))
	if token == "" || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return nil, errors.New("no bearer token: pass --token-file with the file named token in the gateway's directory, or set QUORATE_TOKEN to its content")
	}
	return api.NewClient(f.url, token), nil
}
