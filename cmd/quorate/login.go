package main

import (
	"fmt"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/login"
	"github.com/lorvane/quorate/internal/gateway/api"
)

func newLoginCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "login --token-file FILE",
		Short: "Sign in at the gateway's identity provider",
		Long: `Print a URL to open in a browser on this machine, and write the session to FILE once you have signed in there.
Pass the same --token-file to the other commands, which renew the session. Delete FILE to sign out.`,
		Args: cobra.NoArgs,
	}
	flags := addGatewayFlags(command)
	command.Flag("token-file").Usage = "`file` to which the session is written"
	cobra.CheckErr(command.MarkFlagRequired("token-file"))
	port := command.Flags().Int("port", 8479, "port of the redirect URI http://127.0.0.1:PORT/, which the provider must allow")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := flags.validateURL(); err != nil {
			return err
		}
		if err := login.CheckReplaceable(flags.tokenFile); err != nil {
			return fmt.Errorf("--token-file: %w", err)
		}
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(*port)))
		if err != nil {
			return fmt.Errorf("--port: %w", err)
		}
		defer listener.Close()
		session, err := login.SignIn(command.Context(), api.NewClient(flags.url, ""), listener, func(url string) {
			fmt.Fprintf(command.ErrOrStderr(), "Open this URL in a browser:\n%s\n", url)
		})
		if err != nil {
			return err
		}
		if err := login.SaveSession(flags.tokenFile, session); err != nil {
			return fmt.Errorf("--token-file: %w", err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Signed in as %s.\n", session.Name)
		return err
	}
	return command
}
