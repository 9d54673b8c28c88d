package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// maxConcurrentClaimReads bounds the reads of single claims, whose replies can be much larger than a batch.
const maxConcurrentClaimReads = 16

// exportedClaim is a line of an export whose record has a claim or a note.
type exportedClaim struct {
	line   *verify.ExportLine
	proven *quorumclient.ProvenRecord
	// result is nil unless the record is a decision.
	result *verify.Result
}

// addExportClaims completes a prefix of lines of about maxPageBytes, and returns its length, which is positive unless there is an error.
// It starts no read in the second half of the time until the deadline of ctx.
func addExportClaims(ctx context.Context, c *quorumclient.Committee, lines []verify.ExportLine, records []*quorumclient.ProvenRecord, maxPageBytes int) (completeCount int, _ error) {
	deadline, _ := ctx.Deadline()
	lastStartTime := time.Now().Add(time.Until(deadline) / 2)
	for pageBytes := 0; ; {
		roundSize := c.ExportRoundLimit.GetLimit(maxPageBytes - pageBytes)
		var claims []*exportedClaim
		start, end := time.Now(), completeCount
		for ; end < len(lines) && len(claims) < roundSize; end++ {
			if entry := &records[end].Entry; entry.Decision != nil || entry.Resolution.HasText() {
				claims = append(claims, &exportedClaim{line: &lines[end], proven: records[end]})
			}
		}
		if err := fetchExportClaims(ctx, c, claims); err != nil {
			c.ExportRoundLimit.ResetLimit()
			if completeCount > 0 && errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return completeCount, nil
			}
			return 0, err
		}
		roundBytes := 0
		for index := completeCount; index < end; index++ {
			if pageBytes+roundBytes < maxPageBytes {
				completeCount++
			}
			roundBytes += estimateLineBytes(&lines[index])
		}
		c.ExportRoundLimit.ObserveRound(len(claims), roundBytes, time.Since(start))
		if pageBytes += roundBytes; end == len(lines) || pageBytes >= maxPageBytes || time.Now().After(lastStartTime) {
			return completeCount, nil
		}
	}
}

// estimateLineBytes returns about the size of line in JSON, which takes a third of an export's time to compute exactly.
func estimateLineBytes(line *verify.ExportLine) int {
	const memberBytes, hashBytes = 512, 47
	byteCount := len(line.Record) + memberBytes/8
	if line.Note != nil {
		byteCount += len(line.Note.Text)
	}
	subject := line.Claim
	if audit := line.Audit; audit != nil {
		subject, byteCount = audit.Claim, byteCount+2*len(line.Record)+len(audit.Policy)+len(audit.Result.Certificate.Checkpoint)+2*memberBytes
		byteCount += estimateEpochBytes(audit.Result.Certificate.Epochs)
		for _, vote := range audit.ListBallots() {
			// The item appears in base64, and again as the answer.
			byteCount += memberBytes + 3*len(vote.Proof.Item) + hashBytes*len(vote.Proof.Proof)
		}
	}
	if subject != nil {
		byteCount += len(subject.Encode())
	}
	return byteCount
}

// fetchExportClaims adds the claim and the votes to the line of each of claims, unless its history is erased.
// Each text comes from one node, and a lagging or faulty one still supplies it after the erasure.
func fetchExportClaims(ctx context.Context, c *quorumclient.Committee, claims []*exportedClaim) error {
	claimIDs := make([]string, len(claims))
	for index, exported := range claims {
		claimIDs[index], _ = exported.proven.GetHistoryPosition()
	}
	var isErased []bool
	reads, ctx := errgroup.WithContext(ctx)
	reads.Go(func() (err error) {
		isErased, err = c.ReadErasures(ctx, claimIDs)
		return err
	})
	reads.Go(func() error { return fetchExportTexts(ctx, c, claims) })
	if err := reads.Wait(); err != nil {
		return err
	}
	for index, exported := range claims {
		if line := exported.line; isErased[index] {
			*line = verify.ExportLine{Index: line.Index, Record: line.Record, Dropped: true}
		}
	}
	return nil
}

func fetchExportTexts(ctx context.Context, c *quorumclient.Committee, claims []*exportedClaim) error {
	decisions := slices.DeleteFunc(slices.Clone(claims), func(exported *exportedClaim) bool { return exported.proven.Entry.Decision == nil })
	err := runConcurrently(ctx, decisions, len(decisions), func(ctx context.Context, exported *exportedClaim) error { return exported.fetchResult(ctx, c) })
	if err != nil {
		return err
	}
	err = runConcurrently(ctx, slices.Collect(slices.Chunk(decisions, auditbatch.MaxAuditCount)), len(decisions), func(ctx context.Context, batch []*exportedClaim) error {
		return fetchAuditBatches(ctx, c, batch)
	})
	if err != nil {
		return err
	}
	return runConcurrently(ctx, claims, maxConcurrentClaimReads, func(ctx context.Context, exported *exportedClaim) error { return exported.completeLine(ctx, c) })
}

// completeLine reads what no batch has supplied.
func (e *exportedClaim) completeLine(ctx context.Context, c *quorumclient.Committee) (err error) {
	line, entry, recordIndex := e.line, &e.proven.Entry, e.proven.Certificate.Index
	if e.result != nil && line.Audit == nil {
		line.Audit, err = fetchAuditBundle(ctx, c, e.result)
	} else if e.result == nil && entry.HasOwnClaim() {
		line.Claim, err = fetchClaim(ctx, c, recordIndex)
	}
	if err == nil && entry.Resolution.HasNoteDigest() {
		line.Note, err = fetchNote(ctx, c, entry.Resolution, recordIndex)
	}
	if line.Dropped = errors.Is(err, ErrDropped); line.Dropped {
		line.Claim, line.Lost = nil, errors.Is(err, ErrLost)
		return nil
	}
	return err
}

func runConcurrently[Item any](ctx context.Context, items []Item, maxConcurrency int, run func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for _, item := range items {
		group.Go(func() error { return run(ctx, item) })
	}
	return group.Wait()
}

// fetchResult gives an open commit its newest finalization, so that no node can omit the late votes behind it.
func (e *exportedClaim) fetchResult(ctx context.Context, c *quorumclient.Committee) error {
	e.result = e.proven.BuildResult()
	if decided := &e.result.Decision; decided.IsOpen() {
		newest, err := c.ReadNewest(ctx, decided.ClaimID, quorumclient.SelectAttempt(decided.ClaimID, decided.Attempt), quorumclient.SelectFinalization(decided.ClaimID))
		if err != nil {
			return err
		}
		(&quorumclient.LaterRecords{Finalization: newest[1]}).AnnotateResult(e.result)
	}
	return nil
}

// fetchAuditBatches sets the audit of each of decisions that a batch supplies. Nodes of earlier releases supply none.
func fetchAuditBatches(ctx context.Context, c *quorumclient.Committee, decisions []*exportedClaim) error {
	for len(decisions) > 0 {
		requested := decisions
		bundles, err := quorumclient.HedgedCall[[]*verify.AuditBundle]{
			Ranking: c.ReadRanking, IsSpread: true, FinalCode: codes.Unimplemented, FinalCount: c.GetVoters().WeakQuorumSize,
			Call: func(ctx context.Context, n *quorumclient.Node) ([]*verify.AuditBundle, error) {
				return readAuditBatch(ctx, n, requested)
			},
		}.CallNodes(ctx, c)
		if status.Code(err) == codes.Unimplemented {
			return nil
		} else if err != nil {
			return err
		}
		for index, bundle := range bundles {
			decisions[index].line.Audit = bundle
		}
		decisions = decisions[len(bundles):]
	}
	return nil
}

// readAuditBatch returns the verified bundles of a non-empty prefix of decisions. An element is nil if its audit needs a read of its own.
func readAuditBatch(ctx context.Context, n *quorumclient.Node, decisions []*exportedClaim) ([]*verify.AuditBundle, error) {
	request := &wire.CompactAuditsRequest{ReadsArchive: true}
	for _, exported := range decisions {
		request.RecordIndexes = append(request.RecordIndexes, exported.result.Certificate.Index)
	}
	batch, err := n.GetService().GetCompactAudits(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(batch.Audits) == 0 || len(batch.Audits) > len(decisions) {
		return nil, n.ReportInvalidReply(fmt.Errorf("the batch has %d audits for %d records", len(batch.Audits), len(decisions)))
	}
	bundles := make([]*verify.AuditBundle, len(batch.Audits))
	for index := range bundles {
		bundle, err := auditbatch.DecodeBundle(batch, index)
		if err != nil {
			return nil, n.ReportInvalidReply(err)
		}
		result := decisions[index].result
		// A late vote can be of a later epoch than the certificate.
		isOfLaterEpoch := func(vote *verify.AuditVote) bool {
			return int(vote.Proof.Header.Epoch) > len(result.Certificate.Epochs)
		}
		if bundle == nil || slices.ContainsFunc(bundle.ListBallots(), isOfLaterEpoch) {
			n.Committee.ReadRanking.DemoteNode(n)
			continue
		}
		bundle.Result, bundles[index] = *result, bundle
		if err := n.Committee.Runtime.Verifier.VerifyAudit(bundle); err != nil {
			return nil, n.ReportInvalidReply(err)
		}
	}
	return bundles, nil
}
