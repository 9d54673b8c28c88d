package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/cli/batch"
)

const (
	maxSubmitConcurrency = 100_000
	// maxLiveRowCount is the size up to which an input is live by default.
	maxLiveRowCount = 10
)

type submitFlags struct {
	gateway          *gatewayFlags
	read             batch.ReadOptions
	submit           batch.SubmitOptions
	policyPath       string
	useCSV, isDryRun bool
}

func newSubmitCommand() *cobra.Command {
	var flags submitFlags
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit claims from JSON, JSON Lines or CSV and print their results",
		Long: "Submit the claims in FILE (- is standard input) and print one result per line, in file order.\n" +
			"An invalid row is reported on standard error and the other rows proceed; the exit status is then 1.\n" +
			"Submission is idempotent: after an interruption, run the same command again.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "-" {
				return flags.submitInput(command, command.InOrStdin())
			}
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			return flags.submitInput(command, file)
		},
	}
	flags.gateway = addGatewayFlags(command)
	set := command.Flags()
	set.Bool("json", false, "print results with certificates as JSON Lines (the default)")
	set.BoolVar(&flags.useCSV, "csv", false, "print decisions and row errors as CSV, without certificates")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "print the parsed claims as JSON Lines and submit nothing")
	set.BoolVar(&flags.submit.IsBulk, "bulk", false, fmt.Sprintf("use only the capacity that live claims leave, and wait for it without a timeout (default: true beyond %d claims)", maxLiveRowCount))
	set.IntVar(&flags.submit.Concurrency, "concurrency", 2000, "maximum number of claims that await a decision")
	set.DurationVar(&flags.submit.RetryTimeout, "retry-timeout", 2*time.Minute, "stop retrying when no request has succeeded for this long")
	set.BoolVar(&flags.submit.RetriesAborted, "retry-aborted", false, "follow each abort with the next attempt, and print only the last result")
	set.StringVar(&flags.read.Encoding, "encoding", "utf-8", "encoding of a file without a byte-order mark, such as windows-1252")
	set.StringVar(&flags.read.DateOrder, "date-order", "", "order of CSV dates such as 01/02/2027: dmy or mdy")
	set.StringVar(&flags.read.ThousandsSeparator, "thousands-separator", "", `thousands separator of CSV amounts: "," or "."`)
	set.BoolVar(&flags.read.IgnoreUnknownColumns, "ignore-unknown-columns", false, "skip CSV columns that are not claim fields")
	set.Bool("text-ids", false, "")
	set.Lookup("text-ids").Deprecated = `it has no effect; write "id:" before each CSV claim ID that looks like a number or a date`
	set.Lookup("text-ids").Hidden = true
	set.StringVar(&flags.policyPath, "policy", "", "policy `file` that gives the types of the CSV columns facts.NAME (default: the gateway's policy)")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	command.MarkFlagsMutuallyExclusive("dry-run", "csv")
	return command
}

func (f *submitFlags) submitInput(command *cobra.Command, input io.Reader) error {
	if f.submit.Concurrency < 1 || f.submit.Concurrency > maxSubmitConcurrency {
		return fmt.Errorf("--concurrency must be between 1 and %d, got %d", maxSubmitConcurrency, f.submit.Concurrency)
	}
	f.read.LoadPolicy = sync.OnceValues(func() (*checker.Policy, error) { return f.loadPolicy(command.Context()) })
	if f.isDryRun {
		return runUntilCanceled(command.Context(), func() error {
			return batch.PrintClaims(batch.ReadRows(input, f.read), command.OutOrStdout(), command.ErrOrStderr())
		})
	}
	gateway, err := f.gateway.newClient()
	if err != nil {
		return err
	}
	defer gateway.Close()
	writeOutcome := batch.NewJSONWriter(command.OutOrStdout())
	if f.useCSV {
		writeOutcome = batch.NewCSVWriter(command.OutOrStdout())
	}
	if f.submit.RetriesAborted {
		if err := runUntilCanceled(command.Context(), func() (err error) { input, err = f.scanAttempts(input); return err }); err != nil {
			return fmt.Errorf("--retry-aborted reads the whole input first, so nothing was submitted: %w", err)
		}
	}
	rows := batch.ReadRows(input, f.read)
	if preview := batch.PreviewRows(input, f.read); preview == nil {
		rows = batch.RefuseOvertakenAmendments(command.Context(), gateway.GetDecidedHistory, rows, f.submit.RetryTimeout)
	} else if f.submit.OvertakenAmendments, err = batch.FindOvertakenAmendments(command.Context(), gateway.GetDecidedHistory, preview, f.submit.RetryTimeout); err != nil {
		return fmt.Errorf("read the histories that have several amendments in the file, before any submission: %w", err)
	}
	rowCount := batch.CountRows(input, f.read)
	if !command.Flags().Changed("bulk") {
		// The row count of a pipe is unknown, so its first rows are live.
		if f.submit.IsBulk = true; rowCount <= maxLiveRowCount {
			f.submit.LiveRowCount = maxLiveRowCount
		}
	}
	progress := batch.NewProgress(command.OutOrStdout(), command.ErrOrStderr(), rowCount)
	err = batch.Submit(command.Context(), gateway, rows, f.submit, func(outcome batch.Outcome) error {
		return progress.ReportOutcome(outcome, writeOutcome)
	})
	rowErr := progress.Finish()
	if err != nil {
		return errors.Join(fmt.Errorf("stopped before the end of the input, which is safe to submit again: %w", err), rowErr)
	}
	return rowErr
}

// scanAttempts sets LastAttempts, and returns a reader that yields input again. It buffers a pipe in memory.
func (f *submitFlags) scanAttempts(input io.Reader) (replay io.Reader, err error) {
	buffer := &bytes.Buffer{}
	firstPass, replay := io.TeeReader(input, buffer), buffer
	if file, isFile := input.(*os.File); isFile {
		if offset, err := file.Seek(0, io.SeekCurrent); err == nil {
			firstPass, replay = io.NewSectionReader(file, offset, math.MaxInt64), file
		}
	}
	f.submit.LastAttempts, err = batch.FindLastAttempts(batch.ReadRows(firstPass, f.read))
	return replay, err
}

func (f *submitFlags) loadPolicy(ctx context.Context) (*checker.Policy, error) {
	if f.policyPath != "" {
		document, err := os.ReadFile(f.policyPath)
		if err != nil {
			return nil, fmt.Errorf("--policy: %w", err)
		}
		return checker.ParsePolicy(document)
	}
	gateway, err := f.gateway.newClient()
	if err != nil {
		return nil, fmt.Errorf("the types of the facts need --policy or a gateway: %w", err)
	}
	defer gateway.Close()
	var policy *checker.Policy
	err = batch.NewRetrier(f.submit.RetryTimeout)(ctx, func(ctx context.Context) (err error) {
		policy, err = gateway.GetPolicy(ctx, 0)
		return err
	})
	return policy, err
}
