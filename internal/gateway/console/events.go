package console

import (
	"cmp"
	_ "embed" // For causes.json.
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// causeDescriptions completes "because ..." for the cause of a recalibration, the reason of a replica status
// and the kind of evidence.
var causeDescriptions = parseCauseDescriptions()

//go:embed static/causes.json
var causesDocument []byte

func parseCauseDescriptions() (descriptions map[string]string) {
	if err := json.Unmarshal(causesDocument, &descriptions); err != nil {
		panic(err) // The document is embedded.
	}
	return descriptions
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
	case entry.LateDissent != nil:
		return fmt.Sprintf("Ballots that arrived after the decision on %s would have contested it.", entry.LateDissent.ContestedClaimID)
	case entry.Resolution != nil && entry.Resolution.Action == record.AcceptDecision:
		return fmt.Sprintf("The holder of token %q accepted the held decision.", entry.Resolution.Submitter.TokenName)
	case entry.Resolution != nil && entry.Resolution.Action == record.KeepTotal:
		return fmt.Sprintf("The holder of token %q kept the total.", entry.Resolution.Submitter.TokenName)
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
	case record.ActionChangeMembership:
		changes := make([]string, len(command.Changes))
		for index, change := range command.Changes {
			changes[index] = describeChange(change)
		}
		return strings.Join(changes, ", ")
	case record.ActionAddWaiver:
		return fmt.Sprint("waive the missing ballots of replica ", command.Replica)
	case record.ActionAddDissentWaiver:
		return fmt.Sprint("waive the missing ballots and the dissent of replica ", command.Replica)
	case record.ActionRemoveWaiver:
		return fmt.Sprint("remove the waiver of replica ", command.Replica)
	case record.ActionAddClientKey, record.ActionRevokeClientKey:
		return fmt.Sprintf("%s %q", action, command.Name)
	case record.ActionEraseHistory:
		return fmt.Sprintf("erase the history of %q", command.ClaimID)
	case record.ActionAddLegalHold:
		return fmt.Sprintf("add a legal hold on %q", command.ClaimID)
	case record.ActionRemoveLegalHold:
		return fmt.Sprintf("remove the legal hold on %q", command.ClaimID)
	case record.ActionSetRetention:
		return "drop the narratives and rationales before " + command.Horizon.Format(time.RFC3339)
	}
	return action
}

func describeChange(change cluster.Change) string {
	switch change.Action {
	case cluster.AddLearner:
		return fmt.Sprintf("add replica %d as a learner of family %q", change.Replica, change.Family)
	case cluster.SetFamily:
		return fmt.Sprintf("move replica %d to family %q", change.Replica, change.Family)
	}
	return fmt.Sprintf("%s replica %d", change.Action, change.Replica)
}
