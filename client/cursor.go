package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
)

// A cursor is its format, a tag of the cluster and one position for each committee, joined by dots.
const (
	feedCursorFormat = "v2"
	// queueCursorFormat is distinct so that a queue cursor, which skips records, cannot resume a feed.
	queueCursorFormat = "q2"
	// legacyCursorFormat is the feed cursor of format 1, whose positions have no root.
	legacyCursorFormat = "v1"

	cursorRootBytes = 8
)

// logPosition is a prefix of a committee's log. The root identifies every record of the prefix, so a
// position is valid in exactly the logs and generations that hold those records.
type logPosition struct {
	// size is the length of the prefix, and so the index of the next record.
	size uint64
	// root is the start of the prefix's Merkle root in hexadecimal. It is empty if size is 0.
	root string
}

func formatPosition(position logPosition) string {
	return strings.TrimSuffix(fmt.Sprintf("%d-%s", position.size, position.root), "-")
}

func parsePosition(text string) (logPosition, error) {
	sizeText, root, _ := strings.Cut(text, "-")
	size, err := strconv.ParseUint(sizeText, 10, 63)
	return logPosition{size, root}, err
}

// getPositionAfter returns the position that ends with proven.
func getPositionAfter(proven *quorumclient.ProvenRecord) logPosition {
	certificate := &proven.Certificate
	certified, _ := checkpoint.ParseUnverified([]byte(certificate.Checkpoint)) // The record's verification has parsed it.
	prefix := merklelog.ExtractPrefix(certificate.Index, certificate.InclusionProof, certified.Size)
	prefix.Append(certificate.Record)
	root := prefix.GetRoot()
	return logPosition{size: prefix.GetSize(), root: hex.EncodeToString(root[:cursorRootBytes])}
}

// fetchPosition returns the position after the first size records. A certified record was executed by
// a quorum, so a quorum that lacks the last of them proves that size is from another log.
func fetchPosition(ctx context.Context, c *quorumclient.Committee, size uint64) (logPosition, error) {
	if size == 0 {
		return logPosition{}, nil
	}
	if cached, found := c.GetCachedRecord(size - 1); found {
		return getPositionAfter(cached), nil
	}
	records, err := quorumclient.HedgedCall[[]*quorumclient.ProvenRecord]{
		Ranking: c.ReadRanking, FinalCode: codes.NotFound, FinalCount: c.GetVoters().Quorum,
		Call: func(ctx context.Context, n *quorumclient.Node) ([]*quorumclient.ProvenRecord, error) {
			return n.GetRecords(ctx, []uint64{size - 1})
		},
	}.CallNodes(ctx, c)
	if status.Code(err) == codes.NotFound {
		return logPosition{}, newVoidCursorError(c.Index, size)
	}
	if err != nil {
		return logPosition{}, err
	}
	return getPositionAfter(records[0]), nil
}

func newVoidCursorError(committeeIndex int, size uint64) error {
	return fmt.Errorf("%w: the log of committee %d does not hold the %d records that the cursor refers to, which happens after a restore that lost records; read again without a cursor",
		ErrInvalidCursor, committeeIndex, size)
}

// unverifiableCursorError matches ErrInvalidCursor, but does not assert that the cursor is from another log.
type unverifiableCursorError struct{ committeeIndex int }

func (unverifiableCursorError) Unwrap() error { return ErrInvalidCursor }
func (e unverifiableCursorError) Error() string {
	return fmt.Sprintf("the cursor is from an earlier release and has no hash of its records, so it cannot be verified after the accepted loss of committee %d; read again without a cursor", e.committeeIndex)
}

func (c *Client) getCursorPrefix(format string) string {
	digest := sha256.Sum256([]byte(c.config.ID))
	return fmt.Sprintf("%s.%x.", format, digest[:4])
}

func (c *Client) formatCursor(format string, positions []logPosition) string {
	fields := make([]string, len(positions))
	for index, position := range positions {
		fields[index] = formatPosition(position)
	}
	return c.getCursorPrefix(format) + strings.Join(fields, ".")
}

// parseCursor returns the unverified position of each committee. An empty cursor is the start of the log.
func (c *Client) parseCursor(format, cursor string) ([]logPosition, error) {
	positions := make([]logPosition, len(c.committees))
	if cursor == "" {
		return positions, nil
	}
	if format == feedCursorFormat && strings.HasPrefix(cursor, legacyCursorFormat) {
		format = legacyCursorFormat
	}
	suffix, hasPrefix := strings.CutPrefix(cursor, c.getCursorPrefix(format))
	fields := strings.Split(suffix, ".")
	if !hasPrefix || len(fields) != len(positions) {
		return nil, ErrInvalidCursor
	}
	for index, field := range fields {
		position, err := parsePosition(field)
		if needsRoot := position.size > 0 && format != legacyCursorFormat; err != nil || needsRoot != (position.root != "") {
			return nil, ErrInvalidCursor
		}
		positions[index] = position
	}
	return positions, nil
}

// HasReachedCursor reports whether cursor is at or after end in every committee. Both must be cursors
// that a page of the feed or of the payments of one cluster has returned.
func HasReachedCursor(cursor, end string) bool {
	const prefixFieldCount = 2
	parseSize := func(field string) uint64 {
		sizeText, _, _ := strings.Cut(field, "-")
		size, _ := strconv.ParseUint(sizeText, 10, 63)
		return size
	}
	fields, endFields := strings.Split(cursor, "."), strings.Split(end, ".")
	return min(len(fields), len(endFields)) > prefixFieldCount &&
		slices.EqualFunc(fields[prefixFieldCount:], endFields[prefixFieldCount:], func(field, endField string) bool { return parseSize(field) >= parseSize(endField) })
}

// verifyCursor waits for a quorum, and returns the positions of cursor if each is a prefix of its
// committee's current log.
func (c *Client) verifyCursor(ctx context.Context, format, cursor string) ([]logPosition, error) {
	positions, err := c.parseCursor(format, cursor)
	if err != nil {
		return nil, err
	}
	if err := c.WaitReady(ctx); err != nil {
		return nil, err
	}
	return mapCommittees(c, func(committee *quorumclient.Committee) (logPosition, error) {
		return verifyPosition(ctx, committee, positions[committee.Index])
	})
}

// verifyPosition returns asserted with its root, if it is a prefix of the current log.
func verifyPosition(ctx context.Context, c *quorumclient.Committee, asserted logPosition) (logPosition, error) {
	actual, err := fetchPosition(ctx, c, asserted.size)
	if err != nil {
		return logPosition{}, err
	}
	return actual, checkPosition(c.Index, c.GetGeneration(), asserted, actual)
}

// checkPosition returns nil if asserted, which may lack its root, is the position actual in the log of generation.
func checkPosition(committeeIndex int, generation uint32, asserted, actual logPosition) error {
	if asserted.root != "" && asserted != actual {
		return newVoidCursorError(committeeIndex, asserted.size)
	}
	// A size within the kept records proves nothing, because an accepted loss can keep either side of a fork.
	if asserted != actual && generation > 0 {
		return unverifiableCursorError{committeeIndex}
	}
	return nil
}
