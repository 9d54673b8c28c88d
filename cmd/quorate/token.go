package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/config/deployment"
)

// tokenAction is the body of a subcommand of `quorate token`.
type tokenAction func(command *cobra.Command, store deployment.TokenStore, arguments []string) error

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Add, list and revoke the bearer tokens of a gateway",
		Long: `These commands change the gateway's directory. A running gateway applies each change to its next
request. The log records the name of the token behind each submission and resolution.`,
	}
	command.PersistentFlags().String("directory", cmp.Or(os.Getenv("QUORATE_GATEWAY_DIRECTORY"), "."),
		"the gateway's `directory`, such as DIR/gateway (environment: QUORATE_GATEWAY_DIRECTORY)")
	command.AddCommand(newTokenAddCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return command
}

func runWithTokenStore(action tokenAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		store, err := deployment.OpenTokenStore(command.Flag("directory").Value.String())
		if err != nil {
			return fmt.Errorf("--directory must name the gateway's directory: %w", err)
		}
		return action(command, store, arguments)
	}
}

func newTokenAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --scope read,submit,resolve,audit",
		Short: "Create a token and print its secret",
		Long: `Print the secret of a new token. The gateway stores only its digest, so it cannot be shown again.
To rotate a token, add it again with --rotate, move its users to the new secret, and then run
"quorate token revoke NAME --keep-newest".`,
		Args: cobra.ExactArgs(1),
	}
	scopeNames := command.Flags().StringSlice("scope", nil, "comma-separated `scopes`: read, submit, resolve, audit")
	isRotation := command.Flags().Bool("rotate", false, "add a secret to an existing name; the earlier secrets stay valid")
	command.RunE = runWithTokenStore(func(command *cobra.Command, store deployment.TokenStore, arguments []string) error {
		var scopes []deployment.Scope
		for _, name := range *scopeNames {
			scopes = append(scopes, deployment.Scope(name))
		}
		secret, err := store.AddToken(arguments[0], scopes, *isRotation)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), secret)
		return err
	})
	return command
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the name, scopes and creation time of each token", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print each token as one line of JSON")
	command.RunE = runWithTokenStore(func(command *cobra.Command, store deployment.TokenStore, _ []string) error {
		tokens, err := store.ListTokens()
		if err != nil {
			return err
		}
		if *isJSON {
			return display.WriteJSONLines(command.OutOrStdout(), tokens)
		}
		return display.WriteTokens(command.OutOrStdout(), tokens)
	})
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke the tokens that have a name",
		Long:  `Revoke every token named NAME. The name "default" replaces the secret in the gateway's token file.`,
		Args:  cobra.ExactArgs(1),
	}
	keepsNewest := command.Flags().Bool("keep-newest", false, "finish a rotation: revoke all but the newest token of that name")
	command.RunE = runWithTokenStore(func(command *cobra.Command, store deployment.TokenStore, arguments []string) error {
		revokedCount, err := store.RevokeTokens(arguments[0], *keepsNewest)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "revoked tokens named %s: %d\n", arguments[0], revokedCount)
		return err
	})
	return command
}
