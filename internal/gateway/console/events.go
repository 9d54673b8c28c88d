package console

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// causeDescriptions completes "because ..." for the cause of a recalibration, the reason of a standing
// and the kind of evidence.
var causeDescriptions = map[string]string{
	"prompt_version":          "its prompt version changed",
	"divergence_increase":     "its divergence rose",
	"divergence_decrease":     "its divergence fell",
	"refinement":              "more of its votes were scored",
	"diverges_on_most_claims": "it diverges on most claims",
	"above_family_baseline":   "it diverges more often than its family",
	"blocks_verdict_commits":  "it often blocks agreement on the verdict",
	"blocks_semantic_commits": "it often blocks agreement on the payout",
	"recovered":               "its divergence has returned to normal",
	"failed_check":            "it signed a vote that fails the checker",
}

func describeCause(code string) string {
	return cmp.Or(causeDescriptions[code], "of "+strings.ReplaceAll(code, "_", " "))
}

// describeEvent returns a sentence, without the API's codes, for a record that is not a decision.
func describeEvent(entry record.Entry) string {
	switch {
	case entry.Recalibration != nil:
		change := entry.Recalibration
		return fmt.Sprintf("The baseline of family %s moved from %.1f%% to %.1f%% because %s.",
			change.Family, 100*change.PreviousBaseline, 100*change.Baseline, describeCause(change.Cause))
	case entry.Standing != nil:
		return fmt.Sprintf("Replica %d became %s because %s.", entry.Standing.Replica, entry.Standing.Standing, describeCause(entry.Standing.Reason))
	case entry.Exclusion != nil:
		return fmt.Sprintf("Replica %d was excluded because %s.", entry.Exclusion.Replica, describeCause(entry.Exclusion.Evidence.Kind))
	case entry.Resolution != nil:
		return fmt.Sprintf("The holder of token %q decided to %s the claim.", entry.Resolution.Submitter.TokenName, entry.Resolution.Verdict)
	case entry.Admin != nil && entry.Admin.Applied:
		return fmt.Sprintf("The admin command to %s was applied.", describeCommand(entry.Admin.Command))
	case entry.Admin != nil:
		return fmt.Sprintf("The admin command to %s was refused: %s.", describeCommand(entry.Admin.Command), entry.Admin.Error)
	}
	summary := verify.DescribeEntry(entry)
	return strings.ToUpper(summary[:1]) + summary[1:] + "."
}

func describeCommand(command record.AdminCommand) string {
	action := strings.ReplaceAll(command.Action, "_", " ")
	switch command.Action {
	case record.ActionReplaceReplica, record.ActionReinstateReplica:
		return fmt.Sprintf("%s %d", action, command.Replica)
	case record.ActionAddClientKey, record.ActionRevokeClientKey:
		return fmt.Sprintf("%s %q", action, command.Name)
	case record.ActionSetRetention:
		return "drop the narratives and rationales before " + command.Horizon.Format(time.RFC3339)
	}
	return action
}
