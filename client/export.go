package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// MaxExportLimit is the most records of a page. Without claims, they cross a link of 256 kbit/s in about 15 s.
const MaxExportLimit = 512

const (
	// maxExportedClaimCount limits the records of a default page that holds claims and votes.
	maxExportedClaimCount = 128
	// A cursor holds the committee, the next index and the end index. Within a committee, "-" and the root of the
	// logPosition at the end index follow. The end position of each finished committee follows after ".", so that
	// all pages of an export are from one log.
	exportCursorFormat     = "export.%d.%d.%d"
	exportCursorFieldCount = 4
	// maxExportedClaimBytes of JSON end a page of claims and votes, so that it crosses the same link as a page of records.
	// A request with a limit gets up to maxRequestedPageBytes.
	maxExportedClaimBytes, maxRequestedPageBytes = 512 << 10, 8 << 20
)

// ExportRequest selects the content of an export.
type ExportRequest struct {
	Period
	// Claims adds the claim and the votes of each decision, without rationales.
	Claims bool
	// CheckpointSizes holds, by committee, 0 or the size of a checkpoint
	// that the export must prove its log to extend.
	CheckpointSizes []uint64
	// Limit is the most records of a page, up to MaxExportLimit. With 0, a page is small enough for a link of 256 kbit/s.
	Limit int
}

// ExportPage holds consecutive lines of an export.
type ExportPage struct {
	Lines []verify.ExportLine `json:"lines"`
	// Cursor requests the next page. It is empty in the last one.
	Cursor string `json:"cursor"`
}

// ReadExport returns the page of an export that follows cursor, or the first page if cursor is empty.
// The lines of all pages, as JSON Lines, are the input of verify.Verifier.VerifyExport.
func (c *Client) ReadExport(ctx context.Context, request ExportRequest, cursor string) (page ExportPage, err error) {
	defer c.guardGeneration()(&err)
	var (
		index       int
		next, end   uint64
		endPosition logPosition
	)
	if count := len(request.CheckpointSizes); count > len(c.committees) {
		return page, &claim.FieldError{Field: "extends", Problem: fmt.Sprintf("has %d sizes, but the cluster has %d committees", count, len(c.committees))}
	}
	if cursor == "" {
		header := &verify.ExportHeader{Version: verify.ExportVersion, Since: request.Since, Claims: request.Claims}
		page.Lines = append(page.Lines, verify.ExportLine{Export: header})
	} else if _, err := fmt.Sscanf(cursor, exportCursorFormat, &index, &next, &end); err != nil || c.checkCommittee(index) != nil || next > end {
		return page, ErrInvalidCursor
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	fields := strings.Split(cursor, ".")
	finishedPositions, err := c.verifyFinishedPositions(ctx, fields[min(len(fields), exportCursorFieldCount):], index)
	if err != nil {
		return ExportPage{}, err
	}
	exported := c.committees[index]
	// A cursor with no records left stands for the start of its committee.
	if next == end {
		start := verify.NewExportStart(c.config, index)
		if start.Previous, next, end, err = findExportBounds(ctx, exported, request.Period); err != nil {
			return ExportPage{}, err
		}
		page.Lines = append(page.Lines, verify.ExportLine{Start: start})
		endPosition, err = fetchPosition(ctx, exported, end)
	} else {
		_, root, _ := strings.Cut(fields[exportCursorFieldCount-1], "-")
		endPosition, err = verifyPosition(ctx, exported, logPosition{end, root})
	}
	if err != nil {
		return ExportPage{}, err
	}
	if next < end {
		lines, err := readExportLines(ctx, exported, next, end, request)
		if err != nil {
			return ExportPage{}, err
		}
		page.Lines = append(page.Lines, lines...)
		if next += uint64(len(lines)); next < end {
			page.Cursor = fmt.Sprintf(exportCursorFormat, index, next, end) + "-" + endPosition.root + finishedPositions
			return page, nil
		}
	}
	last, err := proveExportEnd(ctx, exported, request, end)
	if err != nil {
		return ExportPage{}, err
	}
	page.Lines = append(page.Lines, verify.ExportLine{End: last})
	if index+1 < len(c.committees) {
		page.Cursor = fmt.Sprintf(exportCursorFormat, index+1, 0, 0) + finishedPositions + "." + formatPosition(endPosition)
	}
	return page, nil
}

// verifyFinishedPositions returns the end of a cursor for the first finishedCount committees, if each position in
// fields is a prefix of its committee's log. A cursor of an earlier release has no such fields.
func (c *Client) verifyFinishedPositions(ctx context.Context, fields []string, finishedCount int) (suffix string, err error) {
	if len(fields) > finishedCount {
		return "", ErrInvalidCursor
	}
	for index, finished := range c.committees[:finishedCount] {
		var position logPosition
		if index < len(fields) {
			if position, err = parsePosition(fields[index]); err != nil {
				return "", ErrInvalidCursor
			}
		}
		if position, err = verifyPosition(ctx, finished, position); err != nil {
			return "", err
		}
		suffix += "." + formatPosition(position)
	}
	return suffix, nil
}

// findExportBounds returns the indexes [first, end) of the period, and the certificate of the record before them.
func findExportBounds(ctx context.Context, c *quorumclient.Committee, period Period) (previous *verify.Certificate, first, end uint64, err error) {
	if err := c.WaitForQuorum(ctx); err != nil {
		return nil, 0, 0, err
	}
	if end = c.GetCertifiedSize(); !period.Until.IsZero() {
		if end, err = searchTime(ctx, c, period.Until, end); err != nil {
			return nil, 0, 0, err
		}
	}
	if first, err = searchTime(ctx, c, period.Since, end); err != nil || first == 0 {
		return nil, 0, end, err
	}
	proven, err := c.FetchRecord(ctx, first-1)
	if err != nil {
		return nil, 0, 0, err
	}
	return &proven.Certificate, first, end, nil
}

// readExportLines returns at least one of the records [first, end).
func readExportLines(ctx context.Context, c *quorumclient.Committee, first, end uint64, request ExportRequest) ([]verify.ExportLine, error) {
	maxCount, maxPageBytes := MaxExportLimit, maxExportedClaimBytes
	if request.Limit > 0 {
		maxCount, maxPageBytes = min(maxCount, request.Limit), maxRequestedPageBytes
	} else if request.Claims {
		maxCount = maxExportedClaimCount
	}
	records, err := c.ReadCertifiedLog(ctx, first, int(min(end-first, uint64(maxCount))))
	if err != nil {
		return nil, err
	}
	lines := make([]verify.ExportLine, len(records))
	for offset, proven := range records {
		lines[offset] = verify.ExportLine{Index: &proven.Certificate.Index, Record: proven.Certificate.Record}
	}
	if !request.Claims {
		return lines, nil
	}
	completeCount, err := addExportClaims(ctx, c, lines, records, maxPageBytes)
	return lines[:completeCount], err
}

// fetchClaim returns the claim of the decision or overturning resolution at recordIndex.
func fetchClaim(ctx context.Context, c *quorumclient.Committee, recordIndex uint64) (*claim.Claim, error) {
	proven, err := c.FetchRecord(ctx, recordIndex)
	if err != nil {
		return nil, err
	}
	var claimDigest claim.Digest
	if decided := proven.Entry.Decision; decided != nil {
		claimDigest = decided.ClaimDigest
	} else {
		claimDigest = proven.Entry.Resolution.ClaimDigest
	}
	carried, err := quorumclient.HedgedCall[*claim.Claim]{
		Ranking: c.ReadRanking, FinalCode: codes.OutOfRange, FinalCount: c.GetVoters().WeakQuorumSize,
		Call: func(ctx context.Context, n *quorumclient.Node) (*claim.Claim, error) {
			response, err := n.GetService().GetAudit(ctx, &wire.AuditRequest{RecordIndex: recordIndex})
			if err != nil {
				return nil, err
			}
			bundle, err := decodeBundle(response.Bundle)
			if err != nil || bundle.Claim == nil ||
				new(bundle.Claim.GetFacts()).ComputeDigest() != claimDigest {
				return nil, n.ReportInvalidReply(errors.New("the reply is not a claim with the certified claim_digest"))
			}
			return bundle.Claim, nil
		},
	}.CallNodes(ctx, c)
	if status.Code(err) == codes.OutOfRange {
		return nil, explainDrop(ctx, c, proven.Entry.GetNewestClaimID())
	}
	return carried, err
}

// proveExportEnd returns the proof of an export whose records end before index end.
func proveExportEnd(ctx context.Context, c *quorumclient.Committee, request ExportRequest, end uint64) (*verify.ExportEnd, error) {
	last, indexes := &verify.ExportEnd{}, []uint64{end - 1}
	if !request.Until.IsZero() && end < c.GetCertifiedSize() {
		following, err := c.FetchRecord(ctx, end)
		if err != nil {
			return nil, err
		}
		if !following.Entry.GetTime().Before(request.Until) {
			last.Until, indexes[0] = request.Until, end
		}
	}
	if c.Index < len(request.CheckpointSizes) && request.CheckpointSizes[c.Index] > 0 {
		size := request.CheckpointSizes[c.Index]
		if _, err := fetchPosition(ctx, c, size); errors.Is(err, ErrInvalidCursor) {
			return nil, &claim.FieldError{Field: "extends", Problem: fmt.Sprintf("the log of committee %d is shorter than the checkpoint of %d records", c.Index, size)}
		}
		indexes = append(indexes, size-1)
	}
	if end == 0 && last.Until.IsZero() {
		return last, nil
	}
	// One reply has one checkpoint, so it proves that both records are in the same log.
	records, err := quorumclient.HedgedCall[[]*quorumclient.ProvenRecord]{
		Ranking: c.ReadRanking,
		Call: func(ctx context.Context, n *quorumclient.Node) ([]*quorumclient.ProvenRecord, error) {
			return n.GetRecords(ctx, indexes)
		},
	}.CallNodes(ctx, c)
	if err != nil {
		return nil, err
	}
	if last.Certificate = &records[0].Certificate; len(records) > 1 {
		last.Extends = &records[1].Certificate
	}
	return last, nil
}
