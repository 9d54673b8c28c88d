package quorumclient

import (
	"context"
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// listCachedRecords returns up to maxCount consecutive records from firstIndex. It omits a certificate of an earlier
// epoch, which cannot prove the key of a later vote on its record.
func (c *Committee) listCachedRecords(firstIndex uint64, maxCount int) (records []*ProvenRecord) {
	for len(records) < maxCount {
		cached, exists := c.records.Peek(firstIndex + uint64(len(records)))
		if !exists || cached.generation != c.GetGeneration() || len(cached.Certificate.Epochs) < int(c.GetEpoch()) {
			break
		}
		records = append(records, cached)
	}
	return records
}

// ReadCertifiedLog returns 1 to maxCount records from firstIndex, which must be certified.
func (c *Committee) ReadCertifiedLog(ctx context.Context, firstIndex uint64, maxCount int) ([]*ProvenRecord, error) {
	// The readers of a gateway's feed mostly want the same recent records, which then cross the nodes' links once.
	// A record that a lookup has cached must not end a page.
	pageCount := int(min(c.GetCertifiedSize()-firstIndex, uint64(maxCount), MaxLogReadCount))
	if cached := c.listCachedRecords(firstIndex, pageCount); len(cached) >= max(pageCount, 1) {
		return cached, nil
	}
	maxCount = min(maxCount, c.LogPageLimit.getLimit())
	start := time.Now()
	records, err := HedgedCall[[]*ProvenRecord]{
		Ranking: c.LogRanking,
		Call: func(ctx context.Context, n *Node) ([]*ProvenRecord, error) {
			availableCount := min(c.GetCertifiedSize()-firstIndex, uint64(maxCount), minFullReplyCount)
			records, err := n.readLog(ctx, firstIndex, maxCount)
			// An honest node can be one commit behind. One that is far short slows the feed.
			if err == nil && availableCount == minFullReplyCount && len(records) < minFullReplyCount/8 {
				c.LogRanking.DemoteNode(n)
			}
			return records, err
		},
	}.CallNodes(ctx, c)
	c.LogPageLimit.observeRead(min(pageCount, maxCount), time.Since(start), err)
	return records, err
}

// ReadHistoryPage returns the count records of a history from firstSequence, which must exist.
func (c *Committee) ReadHistoryPage(ctx context.Context, originalID string, firstSequence uint64, count int) ([]*ProvenRecord, error) {
	request := &wire.HistoryRequest{OriginalId: originalID, FirstSequence: firstSequence, MaxCount: uint32(count)}
	readPage := func(ctx context.Context, n *Node) ([]*ProvenRecord, error) {
		response, err := n.GetService().ListHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.RecordIndexes) != count {
			return nil, fmt.Errorf("the reply lists %d of %d records", len(response.RecordIndexes), count)
		}
		records, err := n.GetRecords(ctx, response.RecordIndexes)
		if err != nil {
			return nil, err
		}
		for offset, proven := range records {
			sequence := firstSequence + uint64(offset)
			if actualID, actualSequence := proven.GetHistoryPosition(); actualID != originalID || actualSequence != sequence {
				return nil, n.ReportInvalidReply(fmt.Errorf("record %d does not have sequence %d in the history", proven.Certificate.Index, sequence))
			}
		}
		return records, nil
	}
	return HedgedCall[[]*ProvenRecord]{Ranking: c.ReadRanking, Call: readPage}.CallNodes(ctx, c)
}
