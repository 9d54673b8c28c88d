package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxRecordCount limits the indexes of one GetRecords call.
	maxRecordCount = 256
	// maxLogReadCount limits the records of one ReadLog call.
	maxLogReadCount = 2048
	// minFullReplyCount is well below the number of decisions that fit one ReadLog reply.
	minFullReplyCount = 256
)

// provenRecord is a log record with its verified certificate. It is immutable.
type provenRecord struct {
	entry       record.Entry
	certificate verify.Certificate
	generation  uint32
}

// buildResult requires a decision record.
func (r *provenRecord) buildResult() *verify.Result {
	return &verify.Result{Decision: *r.entry.Decision, Certificate: r.certificate}
}

func (r *provenRecord) buildEvent() verify.Event {
	return verify.Event{Record: r.entry, Certificate: r.certificate}
}

// readLog returns between 1 and maxCount records from firstIndex, once that index is certified.
func (n *node) readLog(ctx context.Context, firstIndex uint64, maxCount int) ([]*provenRecord, error) {
	request := &wire.ReadLogRequest{FirstIndex: firstIndex, MaxCount: uint32(maxCount), KnownEpoch: n.committee.getEpoch()}
	response, err := n.getService().ReadLog(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Ranges) != 1 || response.Ranges[0].FirstIndex != firstIndex || len(response.Ranges[0].Records) > maxCount {
		return nil, n.reportInvalidReply(fmt.Errorf("the reply is not one range of at most %d records from index %d", maxCount, firstIndex))
	}
	records, err := n.verifyRecords(ctx, request.KnownEpoch, response)
	if err != nil {
		return nil, n.reportInvalidReply(err)
	}
	return records, nil
}

// getRecords returns the record at each of indexes, once all are certified.
func (n *node) getRecords(ctx context.Context, indexes []uint64) ([]*provenRecord, error) {
	request := &wire.RecordsRequest{Indexes: indexes, KnownEpoch: n.committee.getEpoch()}
	response, err := n.getService().GetRecords(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Ranges) != len(indexes) {
		return nil, n.reportInvalidReply(fmt.Errorf("the reply has %d ranges for %d indexes", len(response.Ranges), len(indexes)))
	}
	for position, logRange := range response.Ranges {
		if logRange.FirstIndex != indexes[position] || len(logRange.Records) != 1 {
			return nil, n.reportInvalidReply(fmt.Errorf("range %d is not the record at index %d", position, indexes[position]))
		}
	}
	records, err := n.verifyRecords(ctx, request.KnownEpoch, response)
	if err != nil {
		return nil, n.reportInvalidReply(err)
	}
	return records, nil
}

func (n *node) reportInvalidReply(err error) error {
	n.committee.runtime.Logger.Debug("invalid reply", "committee", n.committee.index, "replica", n.index, "error", err)
	return err
}

// getCachedRecord ignores the void records that a reply from before an accepted loss adds after it.
func (c *committee) getCachedRecord(index uint64) (*provenRecord, bool) {
	cached, found := c.records.Get(index)
	return cached, found && cached.generation == c.getGeneration()
}

// fetchRecord returns the record at an index that an honest node has executed.
func (c *committee) fetchRecord(ctx context.Context, index uint64) (*provenRecord, error) {
	if cached, found := c.getCachedRecord(index); found {
		return cached, nil
	}
	records, err := hedgedCall[[]*provenRecord]{
		ranking: c.readRanking,
		call: func(ctx context.Context, n *node) ([]*provenRecord, error) {
			return n.getRecords(ctx, []uint64{index})
		},
	}.callNodes(ctx, c)
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// verifyRecords checks the node's untrusted response, and returns and caches its records.
func (n *node) verifyRecords(ctx context.Context, knownEpoch uint32, response *wire.CertifiedRecords) ([]*provenRecord, error) {
	c := n.committee
	if err := c.learnEpochs(knownEpoch, response.EpochCertificates); err != nil {
		return nil, err
	}
	chain := c.getChain()
	certified, ranges, err := n.verifyRanges(ctx, chain, response)
	if err != nil {
		return nil, err
	}
	var records []*provenRecord
	for _, verified := range ranges {
		for offset, encoded := range verified.Records {
			index := verified.FirstIndex + uint64(offset)
			entry, err := record.Decode(encoded)
			if err != nil {
				return nil, fmt.Errorf("record %d: %w", index, err)
			}
			proven := &provenRecord{entry: entry, generation: certified.Generation, certificate: verify.Certificate{
				Version:        verify.CertificateVersion,
				Record:         encoded,
				Index:          index,
				InclusionProof: verified.ProveInclusion(index),
				Checkpoint:     certified.note,
				Epochs:         chain.Certificates[:certified.Epoch:certified.Epoch],
			}}
			c.records.Add(index, proven)
			records = append(records, proven)
		}
	}
	c.wasServed.Store(true)
	if certified.Generation != c.getGeneration() {
		c.records.Purge()
		return nil, errGenerationChanged
	}
	return records, nil
}

// verifyRanges checks the ranges of response against its checkpoint, and that against chain and the
// trusted checkpoint. The cache holds the notes that have passed both checks.
func (n *node) verifyRanges(ctx context.Context, chain *epochchain.Chain, response *wire.CertifiedRecords) (*trustedCheckpoint, []*merklelog.Range, error) {
	var (
		c         = n.committee
		certified = &trustedCheckpoint{note: string(response.Checkpoint)}
		isCached  bool
		err       error
	)
	if certified.Checkpoint, isCached = c.checkpoints.Get(certified.note); !isCached || certified.Generation != chain.GetGeneration() {
		if certified.Checkpoint, err = chain.VerifyNote(response.Checkpoint); errors.Is(err, epochchain.ErrLaterGeneration) {
			err = cmp.Or(n.confirmLog(ctx), err)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if chain.FindMembership(certified.Epoch) == nil {
		return nil, nil, errors.New("the checkpoint is from an epoch that the reply does not prove")
	}
	ranges := make([]*merklelog.Range, len(response.Ranges))
	for position, logRange := range response.Ranges {
		if ranges[position], err = merklelog.VerifyRange(logRange, certified.Size, certified.Root); err != nil {
			return nil, nil, err
		}
	}
	if !isCached {
		if err := n.advanceTrustedCheckpoint(ctx, certified, ranges); err != nil {
			return nil, nil, err
		}
		c.checkpoints.Add(certified.note, certified.Checkpoint)
	}
	return certified, ranges, nil
}
