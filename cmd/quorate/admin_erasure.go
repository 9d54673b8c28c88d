package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/record"
)

func newEraseHistoryCommand() *cobra.Command {
	command := newHistoryCommand("erase-history", "Erase the narratives, facts, rationales and notes of one history, permanently", record.ActionEraseHistory)
	command.Long = `Erase the narratives, facts, rationales and notes of the original claim CLAIM_ID and its amendments from the
nodes and the buckets. The certified records and the total remain, and the history takes no further claim or
resolution. The committee refuses while the history has a legal hold, awaits ballots or is in the queue.
The command then lists what remains, and does so again if it is repeated.`
	return command
}

func newAddLegalHoldCommand() *cobra.Command {
	return newHistoryCommand("add-legal-hold", "Protect one history from erasure and retention", record.ActionAddLegalHold)
}

func newRemoveLegalHoldCommand() *cobra.Command {
	return newHistoryCommand("remove-legal-hold", "End the legal hold of one history", record.ActionRemoveLegalHold)
}

func newHistoryCommand(name, short, action string) *cobra.Command {
	return newProposingSubcommand(name+" DIR/admin CLAIM_ID", short, 2, func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
		return session.ChangeHistory(ctx, action, arguments[0])
	})
}
