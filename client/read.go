package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/verify"
)

// Get returns the commit of claimID, or else its latest abort, with its newest finalization, the resolution that
// settled it and any late dissent against it. SupersededBy names the claim ID of
// the history's newest resolution or commit in effect if that is a later one. Like every read, Get is
// linearizable, and returns ErrNotFound, ErrPending or, within Options.ReadTimeout, ErrUnavailable.
// For the ID of an overturning resolution it returns an *OverturnError with that record.
func (c *Client) Get(ctx context.Context, claimID string) (_ *verify.Result, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	for wasClosed := false; ; {
		newest, err := c.readNewest(ctx, claimID, quorumclient.SelectWithLaterRecords(claimID, quorumclient.SelectClaim(claimID))...)
		if errors.Is(err, ErrNotFound) {
			if resolved := quorumclient.NewLaterRecords(newest).Resolution; resolved != nil && resolved.Entry.Resolution.Overturns {
				overturn := new(resolved.BuildEvent())
				addNotes(ctx, c.findCommittee(claimID), overturn)
				return nil, &OverturnError{overturn}
			}
		}
		if err != nil {
			return nil, err
		}
		result, later := newest[0].BuildResult(), quorumclient.NewLaterRecords(newest)
		later.AnnotateResult(result)
		// The next read covers every record before those of this one, and no record of claimID follows a closing one.
		if wasClosed || !later.MayOmitRecord(result) {
			addNotes(ctx, c.findCommittee(claimID), result.Resolution)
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
	// Each of Results has its newest finalization, or else the resolution that has ended its wait, unless SupersededBy names that.
	Results       []verify.Result `json:"results"`
	Resolutions   []verify.Event  `json:"resolutions"`
	LateDissents  []verify.Event  `json:"late_dissents,omitempty"`
	Finalizations []verify.Event  `json:"finalizations,omitempty"`
	// OwedCents and Sequence are as in LatestState.
	OwedCents int64  `json:"owed_cents"`
	Sequence  uint64 `json:"sequence"`
	// QueueCause is the cause of the history's item in the review queue, or empty if it has none.
	QueueCause string `json:"queue_cause,omitzero"`
	RetentionState
}

// newestFinalizations maps the sequence of a commit to its newest finalization.
type newestFinalizations map[uint64]*verify.Event

// addEarlierRecord takes a finalization that precedes all those that it has taken.
func (f newestFinalizations) addEarlierRecord(proven *quorumclient.ProvenRecord) {
	if sequence := proven.Entry.Finalization.DecisionSequence; f[sequence] == nil {
		f[sequence] = new(proven.BuildEvent())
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
	readContext, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	newest, err := c.readNewest(readContext, claimID, quorumclient.SelectHistory(claimID))
	if err != nil {
		return nil, err
	}
	var (
		state                LatestState
		decision, resolution *quorumclient.ProvenRecord
		isOwedKnown          bool
		lateDissents         = map[uint64]*verify.Event{}
		// Any number of finalizations can follow the newest commit, whose own one has the highest DecisionSequence.
		finalization *quorumclient.ProvenRecord
	)
	hasCommit := func() bool { return decision != nil && decision.Entry.Decision.IsCommit() }
	visitRecord := func(proven *quorumclient.ProvenRecord) (isDone bool) {
		if !isOwedKnown {
			state.OwedCents, isOwedKnown = proven.Entry.GetOwedCents()
		}
		switch {
		case hasCommit():
		case proven.Entry.LateDissent != nil:
			lateDissents[proven.Entry.LateDissent.ContestedSequence] = new(proven.BuildEvent())
		case proven.Entry.Finalization != nil:
			if finalization == nil || proven.Entry.Finalization.DecisionSequence > finalization.Entry.Finalization.DecisionSequence {
				finalization = proven
			}
		case proven.Entry.Resolution != nil:
			resolution = cmp.Or(resolution, proven)
		case decision == nil || proven.Entry.Decision.IsCommit():
			decision = proven
		}
		return isOwedKnown && hasCommit()
	}
	deadline, _ := readContext.Deadline()
	if !visitRecord(newest[0]) {
		if deadline, err = c.visitEarlierRecords(ctx, newest[0], deadline, visitRecord); err != nil {
			return nil, err
		}
	}
	// decision is set, because every history starts with one.
	state.Result = *decision.BuildResult()
	state.LateDissent = lateDissents[state.Decision.Sequence]
	if finalization != nil && finalization.Entry.Finalization.DecisionSequence == state.Decision.Sequence {
		state.Finalization = new(finalization.BuildEvent())
	}
	_, state.Sequence = newest[0].GetHistoryPosition()
	if resolution != nil {
		state.Resolution = new(resolution.BuildEvent())
		quorumclient.MarkSuperseded(&state.Result, resolution)
		notesContext, cancelNotes := context.WithDeadline(ctx, deadline)
		defer cancelNotes()
		addNotes(notesContext, c.findCommittee(claimID), state.Resolution)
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
	readContext, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	newest, err := c.readNewest(readContext, claimID, quorumclient.SelectWithRetentionState(claimID)...)
	if err != nil {
		return nil, err
	}
	_, recordCount := newest[0].GetHistoryPosition()
	if err := reservation.Resize(readContext, int(recordCount)); err != nil {
		return nil, err
	}
	var (
		full          History
		superseding   *quorumclient.ProvenRecord
		isOwedKnown   bool
		finalizations = newestFinalizations{}
	)
	visitRecord := func(proven *quorumclient.ProvenRecord) (isDone bool) {
		if !isOwedKnown {
			full.OwedCents, isOwedKnown = proven.Entry.GetOwedCents()
		}
		switch {
		case proven.Entry.Resolution != nil:
			full.Resolutions = append(full.Resolutions, proven.BuildEvent())
		case proven.Entry.LateDissent != nil:
			full.LateDissents = append(full.LateDissents, proven.BuildEvent())
		case proven.Entry.Finalization != nil:
			full.Finalizations = append(full.Finalizations, proven.BuildEvent())
			finalizations.addEarlierRecord(proven)
		default:
			result := proven.BuildResult()
			result.Finalization = finalizations[result.Decision.Sequence]
			quorumclient.MarkSuperseded(result, superseding)
			if result.IsWaiting() && superseding != nil && superseding.Entry.Resolution != nil {
				result.Resolution = new(superseding.BuildEvent())
			}
			full.Results = append(full.Results, *result)
		}
		if superseding == nil && proven.IsSuperseding() {
			superseding = proven
		}
		return false
	}
	visitRecord(newest[0])
	deadline, _ := readContext.Deadline()
	if deadline, err = c.visitEarlierRecords(ctx, newest[0], deadline, visitRecord); err != nil {
		return nil, err
	}
	slices.Reverse(full.Results)
	slices.Reverse(full.Resolutions)
	slices.Reverse(full.LateDissents)
	slices.Reverse(full.Finalizations)
	full.Sequence, full.RetentionState = recordCount, newRetentionState(newest)
	resolutions := make([]*verify.Event, len(full.Resolutions))
	for index := range resolutions {
		resolutions[index] = &full.Resolutions[index]
	}
	notesContext, cancelNotes := context.WithDeadline(ctx, deadline)
	defer cancelNotes()
	addNotes(notesContext, c.findCommittee(claimID), resolutions...)
	full.QueueCause = newest[0].Entry.GetQueueCause()
	return &full, nil
}

// visitEarlierRecords visits the records of a history that precede last, newest first, until visit
// returns true. Records carry their sequence numbers, so last proves how many precede it, and any one
// node can supply them. The pages grow, because most callers need only the first record.
//
// Each verified page extends deadline in proportion to its size, a full one by Options.ReadTimeout. At most twice
// that remains, which tolerates one slow page and bounds a stall. It returns the extended deadline.
func (c *Client) visitEarlierRecords(
	ctx context.Context, last *quorumclient.ProvenRecord, deadline time.Time, visit func(*quorumclient.ProvenRecord) (isDone bool),
) (time.Time, error) {
	originalID, sequence := last.GetHistoryPosition()
	for pageSize := uint64(2); sequence > 1; pageSize = min(16*pageSize, quorumclient.MaxRecordCount) {
		count := min(pageSize, sequence-1)
		sequence -= count
		pageContext, cancel := context.WithDeadline(ctx, deadline)
		page, err := c.findCommittee(originalID).ReadHistoryPage(pageContext, originalID, sequence, int(count))
		cancel()
		if err != nil {
			return deadline, err
		}
		extension := c.runtime.ReadTimeout / quorumclient.MaxRecordCount * time.Duration(count)
		deadline = time.Now().Add(min(time.Until(deadline)+extension, 2*c.runtime.ReadTimeout))
		for _, proven := range slices.Backward(page) {
			if visit(proven) {
				return deadline, nil
			}
		}
	}
	return deadline, nil
}

func (c *Client) readNewest(ctx context.Context, claimID string, selectors ...quorumclient.Selector) ([]*quorumclient.ProvenRecord, error) {
	if err := claim.ValidateID(claimID); err != nil {
		return nil, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	return c.findCommittee(claimID).ReadNewest(ctx, claimID, selectors...)
}
