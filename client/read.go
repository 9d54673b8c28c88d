package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// Get returns the commit of claimID, or else its latest abort, with its newest finalization, the resolution that
// settled it and any late dissent against it. SupersededBy names the claim ID of
// the history's newest resolution or commit in effect if that is a later one. Like every read, Get is
// linearizable, and returns ErrNotFound, ErrPending or, within Options.ReadTimeout, ErrUnavailable.
// For the ID of an overturning resolution it returns an *OverturnError with that record.
func (c *Client) Get(ctx context.Context, claimID string) (_ *verify.Result, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.limitRead(ctx)
	defer cancel()
	for wasClosed := false; ; {
		newest, err := c.readNewest(ctx, claimID, selectWithLaterRecords(claimID, selectClaim(claimID))...)
		if errors.Is(err, ErrNotFound) {
			if resolved := newLaterRecords(newest).resolution; resolved != nil && resolved.entry.Resolution.Overturns {
				return nil, &OverturnError{new(resolved.buildEvent())}
			}
		}
		if err != nil {
			return nil, err
		}
		result, later := newest[0].buildResult(), newLaterRecords(newest)
		later.annotateResult(result)
		// The next read covers every record before those of this one, and no record of claimID follows a closing one.
		if wasClosed || !later.mayOmitRecord(result) {
			return result, nil
		}
		wasClosed = result.SupersededBy != "" || result.Resolution != nil
	}
}

// LatestState is the current state of a history.
type LatestState struct {
	// Result is the history's newest commit with its finalization, or else its newest abort. Its Resolution is the
	// history's newest resolution, unless a commit follows that.
	verify.Result
	// OwedCents is the total that is owed on the history; see record.Entry.GetOwedCents.
	OwedCents int64 `json:"owed_cents"`
	// Sequence is that of the history's newest record, which a resolution names as its expected sequence.
	Sequence uint64 `json:"sequence"`
}

// History holds every record of a history. They share one sequence.
type History struct {
	// Each of Results has its newest finalization, or else the resolution that has ended its wait.
	Results       []verify.Result `json:"results"`
	Resolutions   []verify.Event  `json:"resolutions"`
	LateDissents  []verify.Event  `json:"late_dissents,omitempty"`
	Finalizations []verify.Event  `json:"finalizations,omitempty"`
	// OwedCents and Sequence are as in LatestState.
	OwedCents int64  `json:"owed_cents"`
	Sequence  uint64 `json:"sequence"`
	// QueueCause is the cause of the history's item in the queue, or empty if it has none.
	QueueCause string `json:"queue_cause,omitzero"`
}

// newestFinalizations maps the sequence of a commit to its newest finalization.
type newestFinalizations map[uint64]*verify.Event

// addEarlierRecord takes a finalization that precedes all those that it has taken.
func (f newestFinalizations) addEarlierRecord(proven *provenRecord) {
	if sequence := proven.entry.Finalization.DecisionSequence; f[sequence] == nil {
		f[sequence] = new(proven.buildEvent())
	}
}

// GetLatest returns the newest commit in the history of claimID, or else the newest abort.
func (c *Client) GetLatest(ctx context.Context, claimID string) (*verify.Result, error) {
	state, err := c.GetLatestState(ctx, claimID)
	if err != nil {
		return nil, err
	}
	return &state.Result, nil
}

// GetLatestState is GetLatest with the history's sequence and the amount that is owed. All of it is
// derived from the newest record and the records before it, so it describes a single moment.
func (c *Client) GetLatestState(ctx context.Context, claimID string) (_ *LatestState, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.limitRead(ctx)
	defer cancel()
	newest, err := c.readNewest(ctx, claimID, selectHistory(claimID))
	if err != nil {
		return nil, err
	}
	var (
		state                LatestState
		decision, resolution *provenRecord
		isOwedKnown          bool
		lateDissents         = map[uint64]*verify.Event{}
		finalizations        = newestFinalizations{}
	)
	hasCommit := func() bool { return decision != nil && decision.entry.Decision.IsCommit() }
	visitRecord := func(proven *provenRecord) (isDone bool) {
		if !isOwedKnown {
			state.OwedCents, isOwedKnown = proven.entry.GetOwedCents()
		}
		switch {
		case hasCommit():
		case proven.entry.LateDissent != nil:
			lateDissents[proven.entry.LateDissent.ContestedSequence] = new(proven.buildEvent())
		case proven.entry.Finalization != nil:
			finalizations.addEarlierRecord(proven)
		case proven.entry.Resolution != nil:
			resolution = cmp.Or(resolution, proven)
		case decision == nil || proven.entry.Decision.IsCommit():
			decision = proven
		}
		return isOwedKnown && hasCommit()
	}
	if !visitRecord(newest[0]) {
		if err := c.visitEarlierRecords(ctx, newest[0], c.runtime.getReadTimeout(ctx), visitRecord); err != nil {
			return nil, err
		}
	}
	// decision is set, because every history starts with one.
	state.Result = *decision.buildResult()
	state.LateDissent, state.Finalization = lateDissents[state.Decision.Sequence], finalizations[state.Decision.Sequence]
	_, state.Sequence = newest[0].getHistoryPosition()
	if resolution != nil {
		state.Resolution = new(resolution.buildEvent())
		markSuperseded(&state.Result, resolution)
	}
	return &state, nil
}

// GetHistory returns every result in the history of claimID, in order.
func (c *Client) GetHistory(ctx context.Context, claimID string) ([]verify.Result, error) {
	full, err := c.GetFullHistory(ctx, claimID)
	if err != nil {
		return nil, err
	}
	return full.Results, nil
}

// GetFullHistory is GetHistory with the history's other records and the amount that is owed.
func (c *Client) GetFullHistory(ctx context.Context, claimID string) (_ *History, err error) {
	defer c.guardGeneration()(&err)
	start := time.Now()
	newest, err := c.readNewest(ctx, claimID, selectHistory(claimID))
	if err != nil {
		return nil, err
	}
	_, recordCount := newest[0].getHistoryPosition()
	remainingTime := c.runtime.getReadTimeout(ctx) - time.Since(start)
	if err := reservation.Resize(ctx, int(recordCount)); err != nil {
		return nil, err
	}
	var (
		full          History
		superseding   *provenRecord
		isOwedKnown   bool
		finalizations = newestFinalizations{}
	)
	visitRecord := func(proven *provenRecord) (isDone bool) {
		if !isOwedKnown {
			full.OwedCents, isOwedKnown = proven.entry.GetOwedCents()
		}
		switch {
		case proven.entry.Resolution != nil:
			full.Resolutions = append(full.Resolutions, proven.buildEvent())
		case proven.entry.LateDissent != nil:
			full.LateDissents = append(full.LateDissents, proven.buildEvent())
		case proven.entry.Finalization != nil:
			full.Finalizations = append(full.Finalizations, proven.buildEvent())
			finalizations.addEarlierRecord(proven)
		default:
			result := proven.buildResult()
			result.Finalization = finalizations[result.Decision.Sequence]
			markSuperseded(result, superseding)
			if result.IsWaiting() && superseding != nil && superseding.entry.Resolution != nil {
				result.Resolution = new(superseding.buildEvent())
			}
			full.Results = append(full.Results, *result)
		}
		if superseding == nil && proven.isSuperseding() {
			superseding = proven
		}
		return false
	}
	visitRecord(newest[0])
	if err := c.visitEarlierRecords(ctx, newest[0], remainingTime, visitRecord); err != nil {
		return nil, err
	}
	slices.Reverse(full.Results)
	slices.Reverse(full.Resolutions)
	slices.Reverse(full.LateDissents)
	slices.Reverse(full.Finalizations)
	full.Sequence = recordCount
	full.QueueCause = newest[0].entry.GetQueueCause()
	return &full, nil
}

// visitEarlierRecords visits the records of a history that precede last, newest first, until visit
// returns true. Records carry their sequence numbers, so last proves how many precede it, and any one
// node can supply them. The pages grow, because most callers need only the first record.
//
// Each verified page extends timeout in proportion to its size, a full one by Options.ReadTimeout. At most twice
// that remains, which tolerates one slow page and bounds a stall.
func (c *Client) visitEarlierRecords(ctx context.Context, last *provenRecord, timeout time.Duration, visit func(*provenRecord) (isDone bool)) error {
	originalID, sequence := last.getHistoryPosition()
	deadline := time.Now().Add(timeout)
	for pageSize := uint64(2); sequence > 1; pageSize = min(16*pageSize, maxRecordCount) {
		count := min(pageSize, sequence-1)
		sequence -= count
		pageContext, cancel := context.WithDeadline(ctx, deadline)
		page, err := c.findCommittee(originalID).readHistoryPage(pageContext, originalID, sequence, int(count))
		cancel()
		if err != nil {
			return err
		}
		extension := c.runtime.ReadTimeout / maxRecordCount * time.Duration(count)
		deadline = time.Now().Add(min(time.Until(deadline)+extension, 2*c.runtime.ReadTimeout))
		for _, proven := range slices.Backward(page) {
			if visit(proven) {
				return nil
			}
		}
	}
	return nil
}

// getHistoryPosition returns the zero values for a record that belongs to no history.
func (r *provenRecord) getHistoryPosition() (originalID string, sequence uint64) {
	claimID, sequence, _ := r.entry.GetHistoryPosition()
	return claim.GetOriginalID(claimID), sequence
}

// isSuperseding reports whether the record is a resolution, or a commit or finalization without a hold, each of which supersedes
// the earlier claim IDs of its history.
func (r *provenRecord) isSuperseding() bool {
	return r.entry.Resolution != nil || r.entry.Finalization != nil && r.entry.Finalization.Hold == "" ||
		r.entry.Decision != nil && r.entry.Decision.IsCommit() && r.entry.Decision.Hold == ""
}

func (c *Client) readNewest(ctx context.Context, claimID string, selectors ...selector) ([]*provenRecord, error) {
	if err := claim.ValidateID(claimID); err != nil {
		return nil, err
	}
	ctx, cancel := c.runtime.limitRead(ctx)
	defer cancel()
	return c.findCommittee(claimID).readNewest(ctx, claimID, selectors...)
}

func markSuperseded(result *verify.Result, superseding *provenRecord) {
	if superseding == nil {
		return
	}
	claimID, sequence, _ := superseding.entry.GetHistoryPosition()
	// The finalization of an earlier claim ID can follow the decision of a later one.
	if finalized := superseding.entry.Finalization; finalized != nil {
		sequence = finalized.DecisionSequence
	}
	if sequence > result.Decision.Sequence && claimID != result.Decision.ClaimID {
		result.SupersededBy = claimID
	}
}

// readHistoryPage returns the count records of a history from firstSequence, which must exist.
func (c *committee) readHistoryPage(ctx context.Context, originalID string, firstSequence uint64, count int) ([]*provenRecord, error) {
	request := &wire.HistoryRequest{OriginalId: originalID, FirstSequence: firstSequence, MaxCount: uint32(count)}
	readPage := func(ctx context.Context, n *node) ([]*provenRecord, error) {
		response, err := n.getService().ListHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.RecordIndexes) != count {
			return nil, fmt.Errorf("the reply lists %d of %d records", len(response.RecordIndexes), count)
		}
		records, err := n.getRecords(ctx, response.RecordIndexes)
		if err != nil {
			return nil, err
		}
		for offset, proven := range records {
			sequence := firstSequence + uint64(offset)
			if actualID, actualSequence := proven.getHistoryPosition(); actualID != originalID || actualSequence != sequence {
				return nil, n.reportInvalidReply(fmt.Errorf("record %d does not have sequence %d in the history", proven.certificate.Index, sequence))
			}
		}
		return records, nil
	}
	return hedgedCall[[]*provenRecord]{ranking: c.readRanking, call: readPage}.callNodes(ctx, c)
}
