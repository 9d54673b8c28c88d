package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// DescribeEntry returns a one-line summary of a decoded record.
func DescribeEntry(entry record.Entry) string {
	switch {
	case entry.Decision != nil:
		return describeDecision(entry.Decision, nil)
	case entry.Recalibration != nil:
		change := entry.Recalibration
		return fmt.Sprintf("family %s: baseline from %.1f%% to %.1f%% (%s)", change.Family, 100*change.PreviousBaseline, 100*change.Baseline, change.Cause)
	case entry.Standing != nil:
		return fmt.Sprintf("replica %d became %s", entry.Standing.Replica, entry.Standing.Standing)
	case entry.Exclusion != nil:
		return fmt.Sprintf("replica %d was excluded for %s", entry.Exclusion.Replica, entry.Exclusion.Evidence.Kind)
	case entry.Epoch != nil && entry.Epoch.Admins != nil:
		return fmt.Sprintf("epoch %d changed the admin keys", entry.Epoch.Epoch)
	case entry.Epoch != nil && entry.Epoch.Replicas != nil:
		return fmt.Sprintf("epoch %d changed the membership", entry.Epoch.Epoch)
	case entry.Epoch != nil:
		return fmt.Sprintf("epoch %d gave replica %d a new key", entry.Epoch.Epoch, entry.Epoch.Replica)
	case entry.Resolution != nil:
		return describeResolution(entry.Resolution)
	case entry.LateDissent != nil:
		return fmt.Sprintf("claim %s: late dissent, the late ballots of replicas %v would have contested the commit", entry.LateDissent.ContestedClaimID, entry.LateDissent.LateVoters)
	case entry.Finalization != nil:
		return fmt.Sprintf("claim %s: %s%s", entry.Finalization.ClaimID, describeFinalization(entry.Finalization), describeSimulation(entry.Finalization.Simulated))
	case entry.LateBallots != nil:
		return fmt.Sprintf("late ballots: %d", len(entry.LateBallots.Ballots))
	case entry.Review != nil:
		return describeReview(entry.Review)
	case entry.Usage != nil:
		return fmt.Sprintf("tokens that %d replicas reported for the minute from %s", len(entry.Usage.Replicas), entry.Usage.Start.Format(time.RFC3339))
	case entry.Rules != nil:
		return fmt.Sprintf("rules version %d took effect", entry.Rules.Version)
	case entry.Revocation != nil:
		return fmt.Sprintf("a secret of token %q was revoked", entry.Revocation.TokenName)
	case entry.Admin.Applied && entry.Admin.Command.IsHistoryCommand():
		return fmt.Sprintf("admin command %d, %q, was applied to %q", entry.Admin.Command.Sequence, entry.Admin.Command.Action, entry.Admin.Command.ClaimID)
	case entry.Admin.Applied:
		return fmt.Sprintf("admin command %d, %q, was applied", entry.Admin.Command.Sequence, entry.Admin.Command.Action)
	}
	return fmt.Sprintf("admin command %d, %q, was refused", entry.Admin.Command.Sequence, entry.Admin.Command.Action)
}

// describeDecision takes the finalization of decided, or nil.
func describeDecision(decided *claim.Decision, finalization *Event) string {
	text := fmt.Sprintf("claim %s, attempt %d: %s, ", decided.ClaimID, decided.Attempt, decided.Outcome)
	switch {
	case decided.PayoutCents != nil:
		text += fmt.Sprintf("%s, payout %d cents", decided.Verdict, *decided.PayoutCents)
	case finalization != nil:
		text += decided.Verdict.String()
	case decided.IsCommit():
		text += fmt.Sprintf("%s, no payment authorized", decided.Verdict)
	default:
		text += string(decided.AbortReason)
	}
	switch {
	case finalization != nil:
		text += "; " + describeFinalization(finalization.Record.Finalization)
	case decided.Hold == claim.AwaitingBallots:
		text += describeHold(decided.Hold) + " unless a finalization confirms it" + describeWaivers(decided.Waived)
	default:
		text += describeHold(decided.Hold) + describeWaivers(decided.Waived)
	}
	return text + describeSimulation(decided.Simulated)
}

func describeFinalization(finalized *record.Finalization) string {
	text := fmt.Sprintf("finalized as %s, no payment authorized", finalized.Verdict)
	if finalized.PayoutCents != nil {
		text = fmt.Sprintf("finalized as %s, payout %d cents", finalized.Verdict, *finalized.PayoutCents)
	}
	return text + describeHold(finalized.Hold) + describeWaivers(finalized.Waived)
}

func describeHold(hold claim.Hold) string {
	if hold == "" {
		return ""
	}
	return fmt.Sprintf("; HELD for %s, so it does not change what is owed", hold)
}

func describeWaivers(waivers []claim.Waiver) (text string) {
	separator := "; waived: "
	for _, waiver := range waivers {
		text, separator = text+fmt.Sprintf("%sreplica %d (%s)", separator, waiver.Replica, waiver.Cause), ", "
	}
	return text
}

func describeSimulation(isSimulated bool) string {
	if isSimulated {
		return "; decided by SIMULATED models"
	}
	return ""
}

func describeResolution(resolution *record.Resolution) string {
	text := fmt.Sprintf("claim %s: resolution, %s, payout %d cents", resolution.ClaimID, resolution.Verdict, resolution.PayoutCents)
	switch resolution.Action {
	case record.AcceptDecision:
		text += ", accepting the held decision"
	case record.KeepTotal:
		text = fmt.Sprintf("claim %s: resolution, keeping the total of %d cents", resolution.ClaimID, resolution.PayoutCents)
	}
	if name := resolution.Submitter.TokenName; name != "" {
		text += fmt.Sprintf(", by token %q", name)
	}
	if resolution.Simulated {
		text += "; made on a SIMULATED cluster"
	}
	return text
}

func describeResult(result *Result) string {
	text := describeDecision(&result.Decision, result.Finalization)
	if result.SupersededBy != "" {
		text += fmt.Sprintf("; superseded_by %s is not certified", result.SupersededBy)
	}
	return text
}

func describeAudit(bundle *AuditBundle) string {
	lateCount := 0
	for _, vote := range bundle.Votes {
		if vote.Late {
			lateCount++
		}
	}
	text := fmt.Sprintf("%s; recomputed from %d votes", describeResult(&bundle.Result), len(bundle.Votes)-lateCount)
	if event := bundle.Result.Finalization; event != nil {
		countedCount := len(event.Record.Finalization.LateVoters)
		text, lateCount = text+fmt.Sprintf(", and the finalization with %d more", countedCount), lateCount-countedCount
	}
	if lateCount > 0 {
		text += fmt.Sprintf("; late votes (signed, but not certified): %d", lateCount)
	}
	if missing := bundle.ListMissingRationales(); len(missing) > 0 {
		text += fmt.Sprintf("; the rationales of replicas %v are missing", missing)
	}
	if slices.ContainsFunc(bundle.ListBallots(), func(vote *AuditVote) bool { return vote.RationaleUnreachable }) {
		text += "; unreachable nodes may hold some of them"
	}
	return text
}

func describeReview(review *record.Review) string {
	relation := "differs from"
	if review.Agrees {
		relation = "agrees with"
	}
	return fmt.Sprintf("claim %s: a review (%s, %d cents) %s the commit, and changes no total", review.ClaimID, review.Verdict, review.PayoutCents, relation)
}
