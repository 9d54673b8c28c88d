package display

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
)

// ListWriter writes a list page by page, so that its length is not limited by memory. A column of
// a table keeps its width from page to page, unless a later cell is wider.
type ListWriter[Item any] struct {
	output io.Writer
	isJSON bool
	// heading is empty once it has been written.
	heading   string
	formatRow func(*Item) string
	// columnWidths holds the rune count of the widest cell so far in each column.
	columnWidths map[int]int
}

func newListWriter[Item any](output io.Writer, isJSON bool, heading string, formatRow func(*Item) string) *ListWriter[Item] {
	return &ListWriter[Item]{output: output, isJSON: isJSON, heading: heading, formatRow: formatRow, columnWidths: map[int]int{}}
}

// NewQueueWriter returns a writer of a table, or of JSON Lines if isJSON is set.
func NewQueueWriter(output io.Writer, isJSON bool) *ListWriter[client.QueueItem] {
	return newListWriter(output, isJSON, "CLAIM\tSEQUENCE\tTIME\tCAUSE\tDETAIL\n", func(item *client.QueueItem) string {
		return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\n", item.ClaimID, item.Sequence, formatTime(item.Record.GetTime()), item.Cause, describeQueueItem(item))
	})
}

func describeQueueItem(item *client.QueueItem) string {
	if dissent := item.Record.LateDissent; dissent != nil {
		return describeLateDissent(dissent)
	}
	if finalized := item.Record.Finalization; finalized != nil {
		return describeQueuedFinalization(item, finalized)
	}
	decided := item.Record.Decision
	switch cents, isSet := decided.GetProposedCents(); {
	case decided.Hold == claim.AwaitingBallots:
		return "an earlier record of the history needs a person; the newest commit awaits ballots"
	case item.PredatesMigration:
		return "predates the migration; it may be settled already"
	case isSet:
		return describeHeldTotal(cents)
	case decided.Explanation == nil:
		return "-"
	}
	details := []string{formatTally(decided.Explanation)}
	// The tally counts verdicts, so it does not show what a verdict commit lacks.
	if decided.Outcome == claim.VerdictCommit {
		details = append(details, describeObstacle(claim.VerdictCommit, decided.Explanation))
	}
	if item.SuggestedCents != nil {
		details = append(details, "suggested payout "+formatDollars(*item.SuggestedCents))
	}
	for _, failure := range decided.Explanation.FailedRules {
		details = append(details, "failed rule "+escapeText(failure.Rule))
	}
	return strings.Join(details, "; ")
}

func describeQueuedFinalization(item *client.QueueItem, finalized *record.Finalization) string {
	if finalized.NewestClaimID != "" || finalized.GetOwnQueueCause() != item.Cause {
		return "several claims of the history are involved; see quorate get --history"
	}
	details := []string{"no amount has the supporters that the threshold and its payout tier require"}
	if cents, isSet := finalized.ApplyTo(claim.Decision{}).GetProposedCents(); isSet {
		details[0] = describeHeldTotal(cents)
	} else if item.SuggestedCents != nil {
		details = append(details, "suggested payout "+formatDollars(*item.SuggestedCents))
	}
	for _, dissent := range finalized.Dissents {
		details = append(details, describeDissent(dissent))
	}
	return strings.Join(details, "; ")
}

func describeHeldTotal(cents int64) string {
	return "the held decision would set the total to " + formatDollars(cents)
}

// NewWaitingWriter returns a writer of a table, or of JSON Lines if isJSON is set.
func NewWaitingWriter(output io.Writer, isJSON bool) *ListWriter[client.WaitingClaim] {
	return newListWriter(output, isJSON, "CLAIM\tWAITING SINCE\tVERDICT\tNOT YET OWED\tMISSING REPLICAS\n", func(waiting *client.WaitingClaim) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\n", waiting.ClaimID, formatTime(waiting.Record.GetTime()), waiting.Record.Decision.Verdict,
			formatDollars(waiting.Cents), formatReplicas(waiting.MissingReplicas))
	})
}

// NewPaymentWriter returns a writer of a table, or of JSON Lines if isJSON is set.
func NewPaymentWriter(output io.Writer, isJSON bool) *ListWriter[client.Payment] {
	return newListWriter(output, isJSON, "CLAIM\tSEQUENCE\tTIME\tRECORD\tOWED\tPREVIOUSLY OWED\n", func(payment *client.Payment) string {
		return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%s\n", payment.ClaimID, payment.Sequence, formatTime(payment.Record.GetTime()),
			payment.Record.Kind, formatDollars(payment.OwedCents), formatDollars(payment.PreviousOwedCents))
	})
}

// NewTrialPaymentWriter returns a writer of trial payments.
func NewTrialPaymentWriter(output io.Writer, isJSON bool) *ListWriter[client.TrialPayment] {
	return newListWriter(output, isJSON, "CLAIM\tSEQUENCE\tTIME\tRECORD\tTRIAL TOTAL (NOT OWED)\tPREVIOUS TRIAL TOTAL\n", func(payment *client.TrialPayment) string {
		return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%s\n", payment.ClaimID, payment.Sequence, formatTime(payment.Record.GetTime()),
			payment.Record.Kind, formatDollars(payment.TrialCents), formatDollars(payment.PreviousTrialCents))
	})
}

// WritePage writes the next items of the list.
func (w *ListWriter[Item]) WritePage(items []Item) error {
	buffered := bufio.NewWriter(w.output)
	if w.isJSON {
		return cmp.Or(WriteJSONLines(buffered, items), buffered.Flush())
	}
	var rows [][]string
	if w.heading != "" {
		rows, w.heading = append(rows, w.measureRow(w.heading)), ""
	}
	for index := range items {
		rows = append(rows, w.measureRow(w.formatRow(&items[index])))
	}
	for _, cells := range rows {
		for column, cell := range cells[:len(cells)-1] {
			fmt.Fprintf(buffered, "%-*s  ", w.columnWidths[column], cell)
		}
		fmt.Fprint(buffered, cells[len(cells)-1])
	}
	return buffered.Flush()
}

// measureRow returns the tab-separated cells of row, and widens the columns to fit them.
func (w *ListWriter[Item]) measureRow(row string) []string {
	cells := strings.Split(row, "\t")
	for column, cell := range cells {
		w.columnWidths[column] = max(w.columnWidths[column], utf8.RuneCountInString(cell))
	}
	return cells
}
