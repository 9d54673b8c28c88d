package client

import (
	"context"
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// Get returns the commit of claimID, or else its latest abort. SupersededBy names the claim ID of
// the history's newest commit if that is a later one. Like every read, Get is linearizable, and
// returns ErrNotFound, ErrPending or, within Options.ReadTimeout, ErrUnavailable.
func (c *Client) Get(ctx context.Context, claimID string) (*verify.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout)
	defer cancel()
	for isFirstRead := true; ; isFirstRead = false {
		newest, err := c.readNewest(ctx, claimID, selectClaim(claimID), selectHistoryCommits(claimID))
		if err != nil {
			return nil, err
		}
		result := newest[0].buildResult()
		markSuperseded(result, newest[1])
		// The amendment may be newer than the replies, which then may omit a later attempt. A
		// second read covers every record before the amendment, and no attempt follows it.
		if !isFirstRead || result.SupersededBy == "" || result.Decision.IsCommit() {
			return result, nil
		}
	}
}

// GetLatest returns the newest commit in the history of claimID, or else the newest abort.
func (c *Client) GetLatest(ctx context.Context, claimID string) (*verify.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout)
	defer cancel()
	var firstAbort *provenRecord
	for {
		newest, err := c.readNewest(ctx, claimID, selectHistory(claimID), selectHistoryCommits(claimID))
		switch {
		case err != nil:
			return nil, err
		case newest[1] != nil:
			return newest[1].buildResult(), nil
		case firstAbort != nil:
			return firstAbort.buildResult(), nil
		case newest[0].entry.Decision.Sequence == 1:
			return newest[0].buildResult(), nil
		}
		// The abort may be newer than the replies, which then may omit a commit before it. A
		// second read covers every record before the abort.
		firstAbort = newest[0]
	}
}

// GetHistory returns every result in the history of claimID, in order.
func (c *Client) GetHistory(ctx context.Context, claimID string) ([]verify.Result, error) {
	newest, err := c.readNewest(ctx, claimID, selectHistory(claimID))
	if err != nil {
		return nil, err
	}
	// Decisions carry their sequence numbers, so the newest one proves how many precede it, and
	// one node can supply the rest.
	var records []*provenRecord
	for precedingCount := newest[0].entry.Decision.Sequence - 1; uint64(len(records)) < precedingCount; {
		count := min(precedingCount-uint64(len(records)), maxRecordCount)
		page, err := c.findCommittee(claimID).readHistoryPage(ctx, claim.GetOriginalID(claimID), uint64(len(records))+1, int(count))
		if err != nil {
			return nil, err
		}
		records = append(records, page...)
	}
	records = append(records, newest[0])

	results := make([]verify.Result, len(records))
	var newestCommit *provenRecord
	for position := len(records) - 1; position >= 0; position-- {
		results[position] = *records[position].buildResult()
		markSuperseded(&results[position], newestCommit)
		if newestCommit == nil && results[position].Decision.IsCommit() {
			newestCommit = records[position]
		}
	}
	return results, nil
}

func (c *Client) readNewest(ctx context.Context, claimID string, selectors ...selector) ([]*provenRecord, error) {
	if err := claim.ValidateID(claimID); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout)
	defer cancel()
	return c.findCommittee(claimID).readNewest(ctx, claimID, selectors...)
}

func markSuperseded(result *verify.Result, newestCommit *provenRecord) {
	if newestCommit == nil || newestCommit.certificate.Index <= result.Certificate.Index {
		return
	}
	if claimID := newestCommit.entry.Decision.ClaimID; claimID != result.Decision.ClaimID {
		result.SupersededBy = claimID
	}
}

// readHistoryPage returns the count decisions of a history from firstSequence, which must exist.
func (c *committee) readHistoryPage(ctx context.Context, originalID string, firstSequence uint64, count int) ([]*provenRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, c.client.options.ReadTimeout)
	defer cancel()
	request := &wire.HistoryRequest{OriginalId: originalID, FirstSequence: firstSequence, MaxCount: uint32(count)}
	readPage := func(ctx context.Context, n *node) ([]*provenRecord, error) {
		response, err := n.getService().ListHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.RecordIndexes) != count {
			return nil, fmt.Errorf("the reply lists %d of %d decisions", len(response.RecordIndexes), count)
		}
		records, err := n.getRecords(ctx, response.RecordIndexes)
		if err != nil {
			return nil, err
		}
		for offset, proven := range records {
			decision, sequence := proven.entry.Decision, firstSequence+uint64(offset)
			if decision == nil || decision.Sequence != sequence || claim.GetOriginalID(decision.ClaimID) != originalID {
				return nil, n.reportInvalidReply(fmt.Errorf("record %d is not decision %d of the history", proven.certificate.Index, sequence))
			}
		}
		return records, nil
	}
	return hedgedCall[[]*provenRecord]{ranking: c.readRanking, call: readPage}.callNodes(ctx, c)
}
