package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// QueueItem is a history that needs a person.
type QueueItem struct {
	// ClaimID and Sequence are the claim ID and the expected sequence of the item's resolution.
	ClaimID  string `json:"claim_id"`
	Sequence uint64 `json:"sequence"`
	// Cause is one of record.ListQueueCauses.
	Cause string `json:"cause"`
	// SuggestedCents is the median payout of the approvals of an approving verdict commit.
	SuggestedCents *int64 `json:"suggested_cents,omitzero"`
	// PredatesMigration marks a decision of format 1, which a person may have settled outside the log.
	PredatesMigration bool `json:"predates_migration,omitzero"`
	// Progress is set by AddProgress and LeaseNext.
	Progress
	// Event is the history's newest record: an abort, an approving verdict commit, a held commit, a finalization
	// or late dissent.
	verify.Event
}

// QueuePage is one step through the review queue. It has no items at its end.
type QueuePage struct {
	Items []QueueItem `json:"items"`
	// Total is the number of items with the requested causes, before and after the cursor.
	Total  uint64 `json:"total"`
	Cursor string `json:"cursor"`
	// MissingCommittees lists the committees that Items and Total omit. Only SelectAvailableQueue omits any.
	MissingCommittees []int `json:"missing_committees,omitempty"`
}

// queuePart is one committee's contribution to a QueuePage.
type queuePart struct {
	records []*quorumclient.ProvenRecord
	total   uint64
}

// ReadQueue returns at most limit of the histories after cursor that need a person, oldest first.
// If causes are given, it returns only the items that have one of them.
func (v QueueView) ReadQueue(ctx context.Context, cursor string, limit int, causes ...string) (QueuePage, error) {
	if err := checkCauses(causes); err != nil {
		return QueuePage{}, err
	}
	return v.readItems(ctx, cursor, limit, causes)
}

func checkCauses(causes []string) error {
	for _, cause := range causes {
		if !slices.Contains(record.ListQueueCauses(), cause) {
			return fmt.Errorf("cause %q is not one of %q", cause, record.ListQueueCauses())
		}
	}
	return nil
}

func normalizeCauses(causes []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(causes)))
}

func newQueueItem(proven *quorumclient.ProvenRecord) QueueItem {
	entry := proven.Entry
	_, sequence := proven.GetHistoryPosition()
	return QueueItem{
		ClaimID: entry.GetNewestClaimID(), Sequence: sequence, Cause: entry.GetQueueCause(), SuggestedCents: entry.GetSuggestedCents(),
		PredatesMigration: entry.Decision != nil && entry.Decision.RulesVersion == 0, Event: proven.BuildEvent(),
	}
}

// readItems also takes claim.AwaitingBallots as a cause, which selects the decisions of the waiting commits.
func (v QueueView) readItems(ctx context.Context, cursor string, limit int, causes []string) (_ QueuePage, err error) {
	c := v.client
	defer c.guardGeneration()(&err)
	if err := checkLimit(limit); err != nil {
		return QueuePage{}, err
	}
	limit, causes = min(limit, quorumclient.MaxLogReadCount), normalizeCauses(causes)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	positions, err := c.parseCursor(queueCursorFormat, cursor)
	if err != nil {
		return QueuePage{}, err
	}
	parts, err := mapViewCommittees(v, func(committee *quorumclient.Committee) (queuePart, error) {
		if err := committee.WaitForQuorum(ctx); err != nil {
			return queuePart{}, err
		}
		if _, err := verifyPosition(ctx, committee, positions[committee.Index]); err != nil {
			return queuePart{}, err
		}
		return readQueue(ctx, committee, &wire.QueueRequest{
			LogSize: committee.GetCertifiedSize(), FirstIndex: positions[committee.Index].size, MaxCount: uint32(limit), Causes: causes,
		})
	})
	if err != nil {
		return QueuePage{}, err
	}
	var (
		page    QueuePage
		records []*quorumclient.ProvenRecord
	)
	for _, part := range parts {
		records, page.Total = append(records, part.records...), page.Total+part.total
	}
	// Times never decrease along a log, so the stable sort keeps each committee's records in log order.
	slices.SortStableFunc(records, func(a, b *quorumclient.ProvenRecord) int { return a.Entry.GetTime().Compare(b.Entry.GetTime()) })
	for _, proven := range records[:min(len(records), limit)] {
		item := newQueueItem(proven)
		positions[c.config.FindCommittee(item.ClaimID)], page.Items = getPositionAfter(proven), append(page.Items, item)
	}
	page.Cursor, page.MissingCommittees = c.formatCursor(queueCursorFormat, positions), v.ListMissingCommittees()
	return page, nil
}

// QueueBacklog describes the items of the review queue that have one cause.
type QueueBacklog struct {
	Cause string
	Count uint64
	// OldestTime is the time of the oldest item's record, or zero if Count is 0. For a record of format 1, which
	// has no time, it is that of the committee's first record with one.
	OldestTime time.Time
}

// ReadQueueBacklogs returns one element for each of record.ListQueueCauses, in that order.
func (c *Client) ReadQueueBacklogs(ctx context.Context) ([]QueueBacklog, error) {
	causes := record.ListQueueCauses()
	backlogs := make([]QueueBacklog, len(causes))
	reads, ctx := errgroup.WithContext(ctx)
	for index, cause := range causes {
		reads.Go(func() (err error) {
			backlogs[index], err = c.readBacklog(ctx, cause)
			return err
		})
	}
	return backlogs, reads.Wait()
}

// ReadWaitingBacklog describes the commits that await ballots, which are not in the review queue.
func (c *Client) ReadWaitingBacklog(ctx context.Context) (QueueBacklog, error) {
	return c.readBacklog(ctx, string(claim.AwaitingBallots))
}

func (c *Client) readBacklog(ctx context.Context, cause string) (QueueBacklog, error) {
	page, err := c.SelectWholeQueue().readItems(ctx, "", 1, []string{cause})
	backlog := QueueBacklog{Cause: cause, Count: page.Total}
	if len(page.Items) > 0 {
		backlog.OldestTime, err = c.findItemTime(ctx, &page.Items[0])
	}
	return backlog, err
}

// findItemTime returns the earliest certified time at which item was in the review queue.
func (c *Client) findItemTime(ctx context.Context, item *QueueItem) (time.Time, error) {
	if recordTime := item.Record.GetTime(); !recordTime.IsZero() {
		return recordTime, nil
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	owner := c.committees[c.config.FindCommittee(item.ClaimID)]
	size := owner.GetCertifiedSize()
	index, err := searchTime(ctx, owner, time.UnixMilli(1), size)
	if err != nil || index == size {
		return time.Time{}, err
	}
	proven, err := owner.FetchRecord(ctx, index)
	if err != nil {
		return time.Time{}, err
	}
	return proven.Entry.GetTime(), nil
}

// listQueue returns a list that f+1 nodes report. The request names a certified log size, so
// all honest nodes report the same list under any load, and one of the f+1 is honest.
func listQueue(ctx context.Context, c *quorumclient.Committee, request *wire.QueueRequest) (*wire.QueueResponse, error) {
	return quorumclient.ReadAgreedReply(ctx, c, func(ctx context.Context, n *quorumclient.Node) (*wire.QueueResponse, error) {
		return n.GetService().ListQueue(ctx, request)
	})
}

func readQueue(ctx context.Context, c *quorumclient.Committee, request *wire.QueueRequest) (queuePart, error) {
	agreed, err := listQueue(ctx, c, request)
	if err != nil {
		return queuePart{}, err
	}
	records, err := fetchQueuedRecords(ctx, c, agreed.RecordIndexes)
	return queuePart{records: records, total: agreed.Total}, err
}

func fetchQueuedRecords(ctx context.Context, c *quorumclient.Committee, recordIndexes []uint64) ([]*quorumclient.ProvenRecord, error) {
	// Each record needs its own proof, which is most of the cost of a page, so the chunks run concurrently.
	fetched := make([]*quorumclient.ProvenRecord, len(recordIndexes))
	fetches, ctx := errgroup.WithContext(ctx)
	for start := 0; start < len(fetched); start += quorumclient.MaxRecordCount {
		fetches.Go(func() error {
			indexes := recordIndexes[start:min(start+quorumclient.MaxRecordCount, len(fetched))]
			records, err := quorumclient.HedgedCall[[]*quorumclient.ProvenRecord]{
				Ranking: c.ReadRanking,
				Call: func(ctx context.Context, n *quorumclient.Node) ([]*quorumclient.ProvenRecord, error) {
					return n.GetRecords(ctx, indexes)
				},
			}.CallNodes(ctx, c)
			copy(fetched[start:], records)
			return err
		})
	}
	return fetched, fetches.Wait()
}
