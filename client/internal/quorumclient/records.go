package quorumclient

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
	// MaxRecordCount limits the indexes of one GetRecords call.
	MaxRecordCount = 256
	// MaxLogReadCount limits the records of one ReadLog call.
	MaxLogReadCount = 2048
	// minFullReplyCount is well below the number of decisions that fit one ReadLog reply.
	minFullReplyCount = 256
	// fullReplyBytes is the size of the records with which a node ends a ReadLog reply.
	fullReplyBytes = 1 << 20
)

// ProvenRecord is a log record with its verified certificate. It is immutable.
type ProvenRecord struct {
	Entry       record.Entry
	Certificate verify.Certificate
	generation  uint32
}

// BuildResult requires a decision record.
func (r *ProvenRecord) BuildResult() *verify.Result {
	return &verify.Result{Decision: *r.Entry.Decision, Certificate: r.Certificate}
}

// BuildEvent returns the record with its certificate.
func (r *ProvenRecord) BuildEvent() verify.Event {
	return verify.Event{Record: r.Entry, Certificate: r.Certificate}
}

// readLog returns between 1 and maxCount records from firstIndex, once that index is certified.
func (n *Node) readLog(ctx context.Context, firstIndex uint64, maxCount int) ([]*ProvenRecord, error) {
	request := &wire.ReadLogRequest{FirstIndex: firstIndex, MaxCount: uint32(maxCount), KnownEpoch: n.Committee.GetEpoch()}
	response, err := n.GetService().ReadLog(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Ranges) != 1 || response.Ranges[0].FirstIndex != firstIndex || len(response.Ranges[0].Records) > maxCount {
		return nil, n.ReportInvalidReply(fmt.Errorf("the reply is not one range of at most %d records from index %d", maxCount, firstIndex))
	}
	records, err := n.VerifyRecords(ctx, request.KnownEpoch, response)
	if err != nil {
		return nil, n.ReportInvalidReply(err)
	}
	return records, nil
}

// GetRecords returns the record at each of indexes, once all are certified.
func (n *Node) GetRecords(ctx context.Context, indexes []uint64) ([]*ProvenRecord, error) {
	request := &wire.RecordsRequest{Indexes: indexes, KnownEpoch: n.Committee.GetEpoch()}
	response, err := n.GetService().GetRecords(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Ranges) != len(indexes) {
		return nil, n.ReportInvalidReply(fmt.Errorf("the reply has %d ranges for %d indexes", len(response.Ranges), len(indexes)))
	}
	for position, logRange := range response.Ranges {
		if logRange.FirstIndex != indexes[position] || len(logRange.Records) != 1 {
			return nil, n.ReportInvalidReply(fmt.Errorf("range %d is not the record at index %d", position, indexes[position]))
		}
	}
	records, err := n.VerifyRecords(ctx, request.KnownEpoch, response)
	if err != nil {
		return nil, n.ReportInvalidReply(err)
	}
	return records, nil
}

// ReportInvalidReply logs err and returns it.
func (n *Node) ReportInvalidReply(err error) error {
	n.Committee.Runtime.Logger.Debug("invalid reply", "committee", n.Committee.Index, "replica", n.Index, "error", err)
	return err
}

// GetCachedRecord ignores the void records that a reply from before an accepted loss adds after it.
func (c *Committee) GetCachedRecord(index uint64) (*ProvenRecord, bool) {
	cached, found := c.records.Get(index)
	return cached, found && cached.generation == c.GetGeneration()
}

// FetchRecord returns the record at an index that an honest node has executed.
func (c *Committee) FetchRecord(ctx context.Context, index uint64) (*ProvenRecord, error) {
	if cached, found := c.GetCachedRecord(index); found {
		return cached, nil
	}
	records, err := HedgedCall[[]*ProvenRecord]{
		Ranking: c.ReadRanking,
		Call: func(ctx context.Context, n *Node) ([]*ProvenRecord, error) {
			return n.GetRecords(ctx, []uint64{index})
		},
	}.CallNodes(ctx, c)
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// VerifyRecords checks the node's untrusted response, and returns and caches its records.
func (n *Node) VerifyRecords(ctx context.Context, knownEpoch uint32, response *wire.CertifiedRecords) ([]*ProvenRecord, error) {
	c := n.Committee
	if err := c.learnEpochs(knownEpoch, response.EpochCertificates); err != nil {
		return nil, err
	}
	chain := c.GetChain()
	certified, ranges, err := n.verifyRanges(ctx, chain, response)
	if err != nil {
		return nil, err
	}
	var records []*ProvenRecord
	for _, verified := range ranges {
		for offset, encoded := range verified.Records {
			index := verified.FirstIndex + uint64(offset)
			entry, err := record.Decode(encoded)
			if err != nil {
				return nil, fmt.Errorf("record %d: %w", index, err)
			}
			proven := &ProvenRecord{Entry: entry, generation: certified.Generation, Certificate: verify.Certificate{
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
	if certified.Generation != c.GetGeneration() {
		c.records.Purge()
		return nil, errGenerationChanged
	}
	return records, nil
}

// verifyRanges checks the ranges of response against its checkpoint, and that against chain and the
// trusted checkpoint. The cache holds the notes that have passed both checks.
func (n *Node) verifyRanges(ctx context.Context, chain *epochchain.Chain, response *wire.CertifiedRecords) (*trustedCheckpoint, []*merklelog.Range, error) {
	var (
		c         = n.Committee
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
