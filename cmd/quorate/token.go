package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/record"
)

const certificationTimeout = 8 * time.Second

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
		Use:   "add NAME --scope read,submit,resolve,audit,review",
		Short: "Create a token and print its secret",
		Long: `Print the secret of a new token. The gateway stores only its digest, so it cannot be shown again.
To rotate a token, add it again with --rotate, move its users to the new secret, and then run
"quorate token revoke NAME --keep-newest". A rotation without --max-payout keeps the limit, and one
without --expires the lifetime.`,
		Args: cobra.ExactArgs(1),
	}
	scopeNames := command.Flags().StringSlice("scope", nil, "comma-separated `scopes`: read, submit, resolve, audit, review")
	isRotation := command.Flags().Bool("rotate", false, "add a secret to an existing name; the earlier secrets stay valid")
	var token deployment.Token
	command.Flags().Func("max-payout", "the highest total, in `dollars`, that the token can bring about for one claim", func(text string) error {
		cents, isValid := claim.ParseDollars(text)
		if !isValid {
			return fmt.Errorf("expected an amount such as 5000 or 5,000.00, of at most %d dollars", claim.MaxCents/100)
		}
		token.MaxPayoutCents = &cents
		return nil
	})
	command.Flags().Func("expires", "the `time` from which the token is refused: RFC 3339, a date (midnight UTC) or a duration such as 720h", func(text string) (err error) {
		token.Expires, err = parseExpiry(text)
		return err
	})
	command.RunE = runWithTokenStore(func(command *cobra.Command, store deployment.TokenStore, arguments []string) error {
		token.Name = arguments[0]
		for _, name := range *scopeNames {
			token.Scopes = append(token.Scopes, deployment.Scope(name))
		}
		secret, err := store.AddToken(token, *isRotation)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), secret)
		return err
	})
	return command
}

func parseExpiry(text string) (time.Time, error) {
	if lifetime, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(lifetime).UTC(), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if expiry, err := time.Parse(layout, text); err == nil && !expiry.IsZero() {
			return expiry.UTC(), nil
		}
	}
	return time.Time{}, errors.New("expected a time such as 2027-06-30T17:00:00Z, a date such as 2027-06-30, or a duration such as 720h")
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the name, scopes, limit and times of each token", Args: cobra.NoArgs}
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
		Long: `Revoke every token named NAME in this gateway's directory, and have the nodes certify that, so that
other gateways refuse their copies too. If the nodes do not certify it, the command fails. This gateway
submits the revocation once it can, and so does a repeat of the command. It also fails if the
directory has neither a token nor an uncertified revocation of that name.
The name "default" also gets a new secret in the token file.`,
		Args: cobra.ExactArgs(1),
	}
	keepsNewest := command.Flags().Bool("keep-newest", false, "finish a rotation: revoke all but the newest token of that name")
	command.RunE = runWithTokenStore(func(command *cobra.Command, store deployment.TokenStore, arguments []string) error {
		revoked, revokeErr := store.RevokeTokens(arguments[0], *keepsNewest)
		// An earlier command may have left tombstones whose revocation is not certified.
		tombstones, listErr := store.ListTombstonesByName(arguments[0])
		directory := command.Flag("directory").Value.String()
		var unknownTokenErr error
		if errors.Is(revokeErr, deployment.ErrUnknownToken) && len(tombstones) > 0 {
			if !hasUncertifiedRevocation(command.Context(), directory, tombstones) {
				unknownTokenErr = fmt.Errorf("%w; its earlier revocations are certified, and a newer token of that name must be revoked at a gateway that has it", revokeErr)
			}
			revokeErr = nil
		} else if revokeErr != nil && len(revoked) == 0 {
			return errors.Join(revokeErr, listErr)
		}
		_, printErr := fmt.Fprintf(command.OutOrStdout(), "revoked tokens named %s: %d\n", arguments[0], len(revoked))
		localErr := errors.Join(revokeErr, listErr, printErr)
		if len(tombstones) == 0 {
			return localErr
		}
		if err := certifyRevocations(command.Context(), directory, tombstones); err != nil {
			return errors.Join(localErr, fmt.Errorf("not yet certified, so other gateways may still accept a copy; this gateway submits the revocation as soon as it can: %w", err))
		}
		if err := errors.Join(localErr, unknownTokenErr); err != nil {
			return err
		}
		command.PrintErrln("certified, and in effect on every gateway")
		return nil
	})
	return command
}

// hasUncertifiedRevocation reports whether a quorum read proves that a committee lacks the revocation of one of tombstones.
func hasUncertifiedRevocation(ctx context.Context, gatewayDirectory string, tombstones []deployment.Token) bool {
	clusterClient, err := client.Open(gatewayDirectory, client.Options{IsAuxiliary: true})
	if err != nil {
		return false
	}
	defer clusterClient.Close()
	for committee := range clusterClient.ListResponsiveNodes() {
		certified, err := clusterClient.ReadRevocations(ctx, committee)
		if err != nil {
			return false
		}
		for _, tombstone := range tombstones {
			if !slices.ContainsFunc(certified, func(r record.Revocation) bool { return r.TokenDigest == tombstone.Digest }) {
				return true
			}
		}
	}
	return false
}

// certifyRevocations returns nil once no gateway of the cluster accepts any of tokens.
func certifyRevocations(ctx context.Context, gatewayDirectory string, tokens []deployment.Token) error {
	clusterClient, err := client.Open(gatewayDirectory, client.Options{IsAuxiliary: true})
	if err != nil {
		return err
	}
	defer clusterClient.Close()
	ctx, cancel := context.WithTimeout(ctx, certificationTimeout)
	defer cancel()
	var submissions errgroup.Group
	submissions.SetLimit(gateway.MaxConcurrentRevocations)
	for _, token := range tokens {
		submissions.Go(func() error { return clusterClient.RevokeToken(ctx, token.Digest, token.Name) })
	}
	if err := submissions.Wait(); err != nil {
		return err
	}
	time.Sleep(gateway.MaxSigningDelay)
	return nil
}
