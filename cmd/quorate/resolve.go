package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
	"github.com/lorvane/quorate/record"
)

func newResolveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resolve CLAIM_ID --expected-sequence N (--action accept|keep | --verdict approve|deny --reason-codes CODES)",
		Short: "Record a person's answer to a claim",
		Long: `Record a resolution of CLAIM_ID. "quorate queue" prints the ID and the sequence.
--action accept applies a held decision, and --action keep leaves the total that is owed.
An own answer may approve or deny any claim in the queue, and must pass the policy's checker.
It sets the total of the whole history, and lowers it only with --allow-decrease.
To overturn a commit that is not in the queue, give an unused amendment ID and the claim with that ID in --claim.
Repeating the command returns the same record.`,
		Args: cobra.ExactArgs(1),
	}
	flags, set := addGatewayFlags(command), command.Flags()
	var request record.ResolutionRequest
	set.Uint64Var(&request.ExpectedSequence, "expected-sequence", 0, "sequence of the history's newest record; the command fails if the history has moved on")
	set.StringVar((*string)(&request.Action), "action", "", "accept or keep, instead of an own answer")
	set.BoolVar(&request.AllowDecrease, "allow-decrease", false, "allow an own answer to lower the total that is owed, or any answer to cancel a payout that awaits ballots")
	verdict := set.String("verdict", "", "approve or deny")
	addPayoutFlag(command, &request.PayoutCents)
	set.StringSliceVar(&request.ReasonCodes, "reason-codes", nil, "comma-separated reason `codes` of the policy")
	set.StringVar(&request.Note, "note", "", "text for the record")
	claimPath := set.String("claim", "", "JSON `file` with the claim of a new amendment ID")
	isJSON := set.Bool("json", false, "print the record with its certificate as one line of JSON")
	cobra.CheckErr(command.MarkFlagRequired("expected-sequence"))
	command.MarkFlagsOneRequired("action", "verdict")
	command.MarkFlagsMutuallyExclusive("action", "verdict")
	command.MarkFlagsMutuallyExclusive("action", "payout-cents")
	command.MarkFlagsRequiredTogether("verdict", "reason-codes")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request.ClaimID = arguments[0]
		if request.Verdict, err = parseVerdictFlag(command, *verdict); err != nil {
			return err
		}
		subject, err := readOptionalClaim(*claimPath)
		if err != nil {
			return fmt.Errorf("--claim: %w", err)
		}
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		event, err := gateway.Resolve(command.Context(), request, subject)
		if err != nil {
			return fmt.Errorf("resolve %q: %w", request.ClaimID, err)
		}
		return printBody(command, event, display.WriteResolution, *isJSON)
	}
	return command
}

// readOptionalClaim returns nil if path is empty.
func readOptionalClaim(path string) (*claim.Claim, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(textdecoding.NewReader(file), claim.MaxRetryBytes+1))
	if err != nil {
		return nil, err
	}
	return claim.Parse(content)
}
