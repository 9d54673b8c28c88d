package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/verify"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit CLAIM_ID",
		Short: "Write the audit bundle of a claim",
		Long: `Print a JSON bundle with everything behind a decision: certificate, policy, claim, signed votes
and rationales. "quorate verify" recomputes the decision from it offline.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addGatewayFlags(command)
	command.Flags().Bool("json", true, "the bundle is always JSON")
	attempt := command.Flags().Int("attempt", 0, "audit this attempt instead of the commit or the latest abort")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		var bundle *verify.AuditBundle
		if command.Flags().Changed("attempt") {
			bundle, err = gateway.GetAttemptAudit(command.Context(), arguments[0], *attempt)
		} else {
			bundle, err = gateway.GetAudit(command.Context(), arguments[0])
		}
		if err != nil {
			return fmt.Errorf("audit %q: %w", arguments[0], err)
		}
		if replicas := bundle.ListMissingRationales(); len(replicas) > 0 {
			slog.Warn("the bundle lacks rationales that no node supplied in time", "replicas", replicas)
		}
		return display.WriteJSON(command.OutOrStdout(), bundle)
	}
	return command
}
