package batch

import (
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/lorvane/quorate/claim"
)

const (
	refreshInterval = 100 * time.Millisecond
	unknownRowCount = -1
)

// CountRows returns the number of rows in input without consuming it, or -1
// unless input is a regular file.
func CountRows(input io.Reader, options ReadOptions) int {
	rows := PreviewRows(input, options)
	if rows == nil {
		return unknownRowCount
	}
	rowCount := 0
	for _, err := range rows {
		if err == nil {
			rowCount++
		}
	}
	return rowCount
}

// PreviewRows returns the rows of a regular file without moving its offset, and nil for any other input.
func PreviewRows(input io.Reader, options ReadOptions) iter.Seq2[Row, error] {
	file, isFile := input.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	return ReadRows(io.NewSectionReader(file, 0, info.Size()), options)
}

// Progress shows a progress bar, the row errors and a summary.
type Progress struct {
	diagnostics io.Writer
	bar         *progressbar.ProgressBar
	// isOutputTerminal means that results would be printed on the line of the bar.
	isOutputTerminal                                bool
	outcomeCounts                                   map[claim.Outcome]int
	rowCount, failureCount, heldCount, waitingCount int
}

// NewProgress returns a Progress that writes to diagnostics. expectedRowCount is -1 if unknown.
func NewProgress(output, diagnostics io.Writer, expectedRowCount int) *Progress {
	if expectedRowCount == 0 {
		expectedRowCount = unknownRowCount // The bar rejects a maximum of 0.
	}
	return &Progress{
		diagnostics: diagnostics, isOutputTerminal: isTerminal(output), outcomeCounts: make(map[claim.Outcome]int),
		bar: progressbar.NewOptions(expectedRowCount,
			progressbar.OptionSetWriter(diagnostics), progressbar.OptionSetVisibility(isTerminal(diagnostics)),
			progressbar.OptionThrottle(refreshInterval), progressbar.OptionSetRenderBlankState(true),
			progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionShowCount(), progressbar.OptionShowIts(),
			progressbar.OptionSetItsString("claims"), progressbar.OptionClearOnFinish()),
	}
}

func isTerminal(writer io.Writer) bool {
	file, isFile := writer.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// ReportOutcome counts outcome and passes it to writeOutcome. A failure to draw
// the bar does not affect the run, so it is ignored.
func (p *Progress) ReportOutcome(outcome Outcome, writeOutcome func(Outcome) error) error {
	if outcome.Err != nil || p.isOutputTerminal {
		_ = p.bar.Clear()
	}
	p.rowCount++
	if outcome.Err != nil {
		p.failureCount++
		printRowError(p.diagnostics, outcome.Row)
	} else {
		effective := outcome.Result.GetEffectiveDecision()
		p.outcomeCounts[effective.Outcome]++
		if outcome.Result.IsWaiting() {
			p.waitingCount++
		} else if effective.Hold != "" && effective.Hold != claim.AwaitingBallots {
			p.heldCount++
		}
	}
	err := writeOutcome(outcome)
	_ = p.bar.Add(1)
	return err
}

// Finish prints the summary, and returns an error if any row failed.
func (p *Progress) Finish() error {
	_ = p.bar.Clear()
	fmt.Fprintf(p.diagnostics, "%d rows: %d semantic commits, %d verdict commits, %d aborts, %d failed\n", p.rowCount,
		p.outcomeCounts[claim.SemanticCommit], p.outcomeCounts[claim.VerdictCommit], p.outcomeCounts[claim.Abort], p.failureCount)
	if p.waitingCount > 0 {
		fmt.Fprintf(p.diagnostics, "commits that await ballots, which are not owed yet and need no person (see quorate waiting): %d\n", p.waitingCount)
	}
	if p.heldCount > 0 {
		fmt.Fprintf(p.diagnostics, "held commits, which wait for a person and change no total: %d\n", p.heldCount)
	}
	return newFailureError(p.failureCount, p.rowCount)
}

// PrintClaims writes the valid rows to output as JSON Lines, and the row errors to diagnostics.
func PrintClaims(rows iter.Seq2[Row, error], output, diagnostics io.Writer) error {
	var rowCount, failureCount int
	for row, err := range rows {
		if err != nil {
			return err
		}
		rowCount++
		if row.Err != nil {
			failureCount++
			printRowError(diagnostics, row)
		} else if _, err := output.Write(append(row.Claim.Encode(), '\n')); err != nil {
			return err
		}
	}
	return newFailureError(failureCount, rowCount)
}

func printRowError(diagnostics io.Writer, row Row) {
	if row.ClaimID != "" {
		row.Location += " (" + row.ClaimID + ")"
	}
	fmt.Fprintf(diagnostics, "%s: %v\n", row.Location, row.Err)
}

func newFailureError(failureCount, rowCount int) error {
	if failureCount == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d rows failed", failureCount, rowCount)
}
