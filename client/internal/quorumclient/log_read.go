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
	cached := c.listCachedRecords(firstIndex, pageCount)
	maxCount = min(maxCount, c.LogPageLimit.getLimit())
	if len(cached) >= max(min(pageCount, maxCount), 1) {
		return cached, nil
	}
	firstIndex, maxCount = firstIndex+uint64(len(cached)), maxCount-len(cached)
	certifiedCount, start := min(pageCount-len(cached), maxCount), time.Now()
	records, err := HedgedCall[[]*ProvenRecord]{
		Ranking: c.LogRanking,
		Call: func(ctx context.Context, n *Node) ([]*ProvenRecord, error) {
			return n.readLogPage(ctx, firstIndex, certifiedCount, maxCount)
		},
	}.CallNodes(ctx, c)
	if c.LogPageLimit.observeRead(len(cached)+certifiedCount, time.Since(start), err); err != nil {
		return nil, err
	}
	return append(cached, records...), nil
}

// readLogPage repeats readLog until it has certifiedCount records, or as many as fit one reply. A node that sends
// short replies thus becomes overdue like a slow one, and an honest one that is a commit behind catches up meanwhile.
func (n *Node) readLogPage(ctx context.Context, firstIndex uint64, certifiedCount, maxCount int) (records []*ProvenRecord, err error) {
	for byteCount := 0; len(records) < max(certifiedCount, 1) && byteCount < fullReplyBytes; {
		received, err := n.readLog(ctx, firstIndex+uint64(len(records)), maxCount-len(records))
		if err != nil {
			return nil, err
		}
		for _, proven := range received {
			records, byteCount = append(records, proven), byteCount+len(proven.Certificate.Record)
		}
	}
	return records, nil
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
