package display

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var holdDescriptions = map[claim.Hold]string{
	claim.AwaitingBallots:   "missing ballots could dispute or complete it or an earlier commit of its history",
	claim.MissingBallots:    "ballots were still missing at the release timeout, and the others are not unanimous or are too few",
	claim.LateDissent:       "ballots that arrived after the decision contest it",
	claim.DiscountedDissent: "marked replicas contest it",
	claim.Abstentions:       "replicas that abstained might have disputed it",
	claim.EarlierDissent:    "the history has dissent that no person has resolved",
	claim.PayoutDecrease:    "the decision would lower the total",
	claim.FollowsResolution: "the decision would change a total that a person has set",
	claim.PayoutLimit:       "the payout exceeds the limit of the submitting token",
}

// WriteResult writes one line for each field of result and of its later records.
func WriteResult(output io.Writer, result *verify.Result) error {
	table := newTable(output)
	addResultRows(table, result)
	for _, event := range []*verify.Event{result.Finalization, result.LateDissent, result.Resolution} {
		if event != nil {
			fmt.Fprintln(table)
			addEventRows(table, event)
		}
	}
	return table.Flush()
}

// WriteResolution writes one line for each field of a resolution record.
func WriteResolution(output io.Writer, event *verify.Event) error {
	table := newTable(output)
	addResolutionRows(table, event)
	return table.Flush()
}

// WriteLatestState writes the records of state, and what is owed.
func WriteLatestState(output io.Writer, state *client.LatestState) error {
	history := &client.History{Results: []verify.Result{state.Result}, OwedCents: state.OwedCents, Sequence: state.Sequence}
	if state.Resolution != nil {
		history.Resolutions = []verify.Event{*state.Resolution}
	}
	if state.LateDissent != nil {
		history.LateDissents = []verify.Event{*state.LateDissent}
	}
	if state.Finalization != nil {
		history.Finalizations = []verify.Event{*state.Finalization}
	}
	return WriteHistory(output, history)
}

// WriteHistory writes the records of history in order, and what is owed.
func WriteHistory(output io.Writer, history *client.History) error {
	table := newTable(output)
	for _, document := range mergeHistory(history) {
		switch document := document.(type) {
		case *verify.Result:
			addResultRows(table, document)
		case *verify.Event:
			addEventRows(table, document)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "owed\t%s, as of sequence %d\n", formatDollars(history.OwedCents), history.Sequence)
	if history.Erasure != nil {
		fmt.Fprintf(table, "erased\t%s, with its narratives, facts, rationales and notes\n", formatTime(history.Erasure.Record.Time))
	} else if history.LegalHold != nil {
		fmt.Fprintf(table, "legal hold\tsince %s\n", formatTime(history.LegalHold.Record.Time))
	}
	return table.Flush()
}

// WriteHistoryJSON writes each record of history, in order, as one line.
func WriteHistoryJSON(output io.Writer, history *client.History) error {
	return WriteJSONLines(output, mergeHistory(history))
}

// mergeHistory returns a *verify.Result or a *verify.Event for each record, in log order.
func mergeHistory(history *client.History) (documents []any) {
	events := slices.Concat(history.Resolutions, history.LateDissents, history.Finalizations)
	slices.SortFunc(events, func(a, b verify.Event) int { return cmp.Compare(a.Certificate.Index, b.Certificate.Index) })
	for results := history.Results; len(results)+len(events) > 0; {
		if len(events) == 0 || len(results) > 0 && results[0].Certificate.Index < events[0].Certificate.Index {
			documents, results = append(documents, &results[0]), results[1:]
		} else {
			documents, events = append(documents, &events[0]), events[1:]
		}
	}
	return documents
}

func addResultRows(table io.Writer, result *verify.Result) {
	decision := result.Decision
	fmt.Fprintf(table, "claim\t%s (attempt %d, decision %d of its history)\n", decision.ClaimID, decision.Attempt, decision.Sequence)
	fmt.Fprintf(table, "outcome\t%s\n", decision.Outcome)
	switch decision.Outcome {
	case claim.SemanticCommit:
		addFormRows(table, claim.Form{Verdict: decision.Verdict, PayoutCents: *decision.PayoutCents, ReasonCodes: decision.ReasonCodes})
	case claim.VerdictCommit:
		addVerdictRows(table, decision.Verdict)
	case claim.Abort:
		fmt.Fprintf(table, "abort reason\t%s\n", decision.AbortReason)
	}
	if decision.SuggestedCents != nil {
		fmt.Fprintf(table, "suggested\t%s, the median of the approvals\n", formatDollars(*decision.SuggestedCents))
	}
	switch {
	case result.IsWaiting():
		fmt.Fprintf(table, "waiting\t%s: %s; it is not owed yet, and needs no person\n", decision.Hold, holdDescriptions[decision.Hold])
		fmt.Fprintf(table, "missing at the decision\t%s\n", formatReplicas(decision.Ballots.ListOwedReplicas()))
	case result.Finalization != nil:
		fmt.Fprintf(table, "finalized\tby record %d of its history\n", result.Finalization.Record.Finalization.Sequence)
	case decision.Hold == claim.AwaitingBallots:
		fmt.Fprintf(table, "held\t%s, until a person resolved the history\n", decision.Hold)
	case decision.Hold != "":
		addHoldRow(table, decision.Hold)
	}
	if decision.IsOpen() {
		addAbstainerRow(table, decision.Ballots.Abstainers)
	}
	addWaivedRow(table, decision.Waived)
	if decision.Explanation != nil {
		addExplanationRows(table, decision.Outcome, decision.Explanation)
	}
	if len(decision.Supporters) > 0 {
		fmt.Fprintf(table, "supporters\t%s\n", strings.Trim(fmt.Sprint(decision.Supporters), "[]"))
	}
	if result.SupersededBy != "" {
		fmt.Fprintf(table, "superseded by\t%s\n", result.SupersededBy)
	}
	addOriginRows(table, decision.Submitter, decision.Time, result.Certificate.Index, decision.Simulated)
}

func addHoldRow(table io.Writer, hold claim.Hold) {
	fmt.Fprintf(table, "held\t%s: %s, so what is owed is unchanged\n", hold, holdDescriptions[hold])
}

func addAbstainerRow(table io.Writer, abstainers []int) {
	if len(abstainers) > 0 {
		fmt.Fprintf(table, "abstainers\t%s\n", formatReplicas(abstainers))
	}
}

func addWaivedRow(table io.Writer, waivers []claim.Waiver) {
	var cells []string
	for _, waiver := range waivers {
		cells = append(cells, fmt.Sprintf("%d (%s)", waiver.Replica, waiver.Cause))
	}
	if len(cells) > 0 {
		fmt.Fprintf(table, "waived replicas\t%s\n", joinText(cells))
	}
}

func addEventRows(table io.Writer, event *verify.Event) {
	switch {
	case event.Record.Finalization != nil:
		addFinalizationRows(table, event)
	case event.Record.LateDissent != nil:
		addLateDissentRows(table, event)
	default:
		addResolutionRows(table, event)
	}
}

func addFinalizationRows(table io.Writer, event *verify.Event) {
	finalized := event.Record.Finalization
	fmt.Fprintf(table, "claim\t%s (record %d of its history)\n", finalized.ClaimID, finalized.Sequence)
	effect := "takes effect"
	if finalized.GetOwnQueueCause() != "" {
		effect = "needs a person"
	}
	fmt.Fprintf(table, "outcome\tfinalization: decision %d %s\n", finalized.DecisionSequence, effect)
	if finalized.PayoutCents != nil {
		addFormRows(table, finalized.ApplyTo(claim.Decision{}).GetForm())
	} else {
		addVerdictRows(table, finalized.Verdict)
	}
	if finalized.Hold != "" {
		addHoldRow(table, finalized.Hold)
	}
	if len(finalized.LateVoters) > 0 {
		fmt.Fprintf(table, "late voters\t%s\n", formatReplicas(finalized.LateVoters))
	}
	for _, dissent := range finalized.Dissents {
		fmt.Fprintf(table, "dissent\t%s\n", describeDissent(dissent))
	}
	addAbstainerRow(table, finalized.Abstainers)
	addWaivedRow(table, finalized.Waived)
	addOriginRows(table, claim.Submitter{}, event.Record.GetTime(), event.Certificate.Index, finalized.Simulated)
}

func describeDissent(dissent claim.Dissent) string {
	if dissent.Answer.Verdict == claim.Approve {
		return fmt.Sprintf("replica %d approves %s", dissent.Replica, formatDollars(dissent.Answer.PayoutCents))
	}
	return fmt.Sprintf("replica %d denies", dissent.Replica)
}

func addVerdictRows(table io.Writer, verdict claim.Verdict) {
	fmt.Fprintf(table, "verdict\t%s\npayout\tnone authorized; the replicas agreed on the verdict only\n", verdict)
}

func addLateDissentRows(table io.Writer, event *verify.Event) {
	dissent := event.Record.LateDissent
	fmt.Fprintf(table, "claim\t%s (record %d of its history)\n", dissent.ClaimID, dissent.Sequence)
	fmt.Fprintf(table, "outcome\tlate dissent: %s\n", describeLateDissent(dissent))
	addExplanationRows(table, claim.VerdictCommit, &dissent.Explanation)
	addOriginRows(table, claim.Submitter{}, event.Record.GetTime(), event.Certificate.Index, dissent.Simulated)
}

func describeLateDissent(dissent *record.LateDissent) string {
	return fmt.Sprintf("the late ballots of replicas %v would have contested the commit of %s", dissent.LateVoters, dissent.ContestedClaimID)
}

func addResolutionRows(table io.Writer, event *verify.Event) {
	resolution := event.Record.Resolution
	fmt.Fprintf(table, "claim\t%s (record %d of its history)\n", resolution.ClaimID, resolution.Sequence)
	switch resolution.Action {
	case record.KeepTotal:
		fmt.Fprintf(table, "outcome\tresolution by a person, who kept the total\ntotal\t%s\n", formatDollars(resolution.PayoutCents))
	case record.AcceptDecision:
		fmt.Fprint(table, "outcome\tresolution by a person, who accepted the held decision\n")
		addFormRows(table, resolution.GetForm())
	default:
		fmt.Fprint(table, "outcome\tresolution by a person\n")
		addFormRows(table, resolution.GetForm())
	}
	if text := event.GetNoteText(); text != "" {
		fmt.Fprintf(table, "note\t%s\n", escapeText(text))
	} else if event.NoteAbsence != "" {
		fmt.Fprintf(table, "note\t(%s)\n", escapeText(string(event.NoteAbsence)))
	}
	addOriginRows(table, resolution.Submitter, event.Record.GetTime(), event.Certificate.Index, resolution.Simulated)
}

func addFormRows(table io.Writer, form claim.Form) {
	fmt.Fprintf(table, "verdict\t%s\npayout\t%s\nreason codes\t%s\n", form.Verdict, formatDollars(form.PayoutCents), joinText(form.ReasonCodes))
}

func addOriginRows(table io.Writer, submitter claim.Submitter, instant time.Time, logIndex uint64, isSimulated bool) {
	if submitter.TokenName != "" {
		fmt.Fprintf(table, "token\t%s\n", escapeText(submitter.TokenName))
	}
	if !instant.IsZero() {
		fmt.Fprintf(table, "time\t%s\n", formatTime(instant))
	}
	fmt.Fprintf(table, "log index\t%d\n", logIndex)
	if isSimulated {
		fmt.Fprintf(table, "warning\t%s\n", simulationWarning)
	}
}

func addExplanationRows(table io.Writer, outcome claim.Outcome, explanation *claim.Explanation) {
	fmt.Fprintf(table, "cause\t%s\nvotes\t%s\n", describeObstacle(outcome, explanation), formatTally(explanation))
	addVoteCountRow(table, "denial codes", explanation.DenialCodes)
	addVoteCountRow(table, "abstentions", explanation.AbstentionReasons)
	for _, failure := range explanation.FailedRules {
		fmt.Fprintf(table, "failed rule\t%s (%d): %s\n", escapeText(failure.Rule), failure.Count, escapeText(cmp.Or(failure.Error, "evaluates to false")))
	}
}

func addVoteCountRow(table io.Writer, label string, counts []claim.VoteCount) {
	var cells []string
	for _, count := range counts {
		cells = append(cells, fmt.Sprintf("%s (%d)", count.Name, count.Count))
	}
	if len(cells) > 0 {
		fmt.Fprintf(table, "%s\t%s\n", label, joinText(cells))
	}
}

func formatTally(explanation *claim.Explanation) string {
	return fmt.Sprintf("%d approve, %d deny, %d abstain, %d missing; a commit needs %d",
		explanation.Approvals, explanation.Denials, explanation.Abstentions, explanation.Missing, explanation.Threshold)
}

func describeObstacle(outcome claim.Outcome, explanation *claim.Explanation) string {
	switch {
	case explanation.Tier != nil:
		return fmt.Sprintf("a payout above %s needs %d supporters, and %d replicas agreed",
			formatDollars(explanation.Tier.AboveCents), explanation.Tier.Supporters, explanation.LargestAgreement)
	case explanation.Obstacle == claim.RivalAnswer:
		return "replicas of two families agreed on another answer, which raises the threshold"
	case explanation.Obstacle == claim.FailedCheck:
		return "the checker rejected the answer on which the replicas agreed"
	case outcome == claim.Abort:
		return fmt.Sprintf("only %d replicas agreed on a verdict", max(explanation.Approvals, explanation.Denials))
	default:
		return fmt.Sprintf("only %d replicas agreed on the payout and the reason codes", explanation.LargestAgreement)
	}
}
