package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"path"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/batch"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/verify"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [--since TIME] [--until TIME] [--claims]",
		Short: "Write the records of a period, with proof that none is missing",
		Long: `Print every certified record with a time from --since up to, but not including, --until, as JSON
Lines. "quorate verify FILE --complete" checks the result offline.

A time is in RFC 3339, such as 2027-01-31T09:00:00Z, or is a date, which means midnight in UTC.`,
		Args: cobra.NoArgs,
	}
	request := client.ExportRequest{Limit: client.MaxExportLimit}
	var checkpointPath string
	flags, timeFormats := addGatewayFlags(command), []string{time.RFC3339, time.DateOnly}
	command.Flags().TimeVar(&request.Since, "since", time.Time{}, timeFormats, "start of the period (default: the first record)")
	command.Flags().TimeVar(&request.Until, "until", time.Time{}, timeFormats, "end of the period (default: the newest record)")
	command.Flags().BoolVar(&request.Claims, "claims", false, "add each claim and its votes, without rationales; needs the audit scope")
	command.Flags().StringVar(&checkpointPath, "extends", "", "add the proof that the log extends the newest checkpoint in this `file`")
	command.Flags().Bool("json", true, "the export is always JSON Lines")
	retryTimeout := command.Flags().Duration("retry-timeout", 2*time.Minute, "stop retrying when no request has succeeded for this long")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		if request.CheckpointSizes, err = readCheckpointSizes(checkpointPath); err != nil {
			return err
		}
		sendWithRetries := batch.NewRetrier(*retryTimeout)
		// Each page is written while the next one is read.
		writes, ctx := errgroup.WithContext(command.Context())
		writes.SetLimit(1)
		for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
			var page *api.ExportPage
			err := sendWithRetries(ctx, func(ctx context.Context) (err error) {
				page, err = gateway.ReadExport(ctx, request, cursor)
				return err
			})
			if err != nil {
				return fmt.Errorf("export: %w", cmp.Or(writes.Wait(), err))
			}
			cursor = page.Cursor
			writes.Go(func() error { return writeExportPage(command.OutOrStdout(), page, request) })
		}
		return writes.Wait()
	}
	return command
}

func writeExportPage(output io.Writer, page *api.ExportPage, request client.ExportRequest) error {
	buffered := bufio.NewWriterSize(output, 1<<20)
	encoder := jsontext.NewEncoder(buffered)
	for index, line := range page.Lines {
		var last verify.ExportLine
		if index == len(page.Lines)-1 && json.Unmarshal(line, &last) == nil && last.End != nil && last.End.Until.IsZero() && !request.Until.IsZero() {
			slog.Warn("the log has no record at or after --until yet, so the export ends at the newest record")
		}
		if err := encoder.WriteValue(line); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// readCheckpointSizes returns the sizes of the checkpoints in a file, indexed by committee.
func readCheckpointSizes(filePath string) (sizes []uint64, err error) {
	signedNotes, err := readCheckpointFile(filePath)
	for _, signedNote := range signedNotes {
		parsed, err := checkpoint.ParseUnverified([]byte(signedNote))
		if err != nil {
			return nil, err
		}
		committee, err := strconv.ParseUint(path.Base(parsed.Origin), 10, 16)
		if err != nil {
			return nil, fmt.Errorf("--extends %s: origin %.100q does not end in a committee number", filePath, parsed.Origin)
		}
		for uint64(len(sizes)) <= committee {
			sizes = append(sizes, 0)
		}
		sizes[committee] = parsed.Size
	}
	return sizes, err
}
