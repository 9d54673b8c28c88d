package client

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/verify"
)

// Page is one step of the feed. Each committee's records appear in log order, with no gaps.
type Page struct {
	Results []verify.Result `json:"results"`
	// Events holds the records other than decisions.
	Events []verify.Event `json:"events"`
	// Cursor resumes the feed after this page, on any client of the cluster.
	Cursor string `json:"cursor"`
	// Complete means that the requested period has ended in the log, and that no page follows.
	Complete bool `json:"complete,omitzero"`
}

// Period selects the records whose certified time is at or after Since, and before Until. A zero
// field sets no bound. Records that have no time, because they predate format 2, precede every time.
type Period struct{ Since, Until time.Time }

// logPage holds consecutive records of each committee.
type logPage struct {
	// All four slices are indexed by committee. cursorPositions are those of the request, and endPositions follow records.
	records                       [][]*quorumclient.ProvenRecord
	cursorPositions, endPositions []logPosition
	spans                         []logSpan
	isComplete                    bool
}

// logSpan is the part of a committee's certified log that a reader has not read yet.
type logSpan struct {
	start, end uint64
	// isFinal means that a record past the period is certified, so that end cannot grow.
	isFinal bool
}

// ReadFeed returns the records after cursor, or from the start of the log if cursor is empty.
// The page is empty at the end of the log. It holds at most limit records, and may hold fewer
// before the end.
func (c *Client) ReadFeed(ctx context.Context, cursor string, limit int) (Page, error) {
	return c.ReadPeriod(ctx, Period{}, cursor, limit)
}

// ReadPeriod is ReadFeed for the records of period.
func (c *Client) ReadPeriod(ctx context.Context, period Period, cursor string, limit int) (_ Page, err error) {
	defer c.guardGeneration()(&err)
	read, err := c.readLogPage(ctx, period, cursor, limit, nil)
	if err != nil {
		return Page{}, err
	}
	page := Page{Cursor: c.formatCursor(feedCursorFormat, read.endPositions), Complete: read.isComplete}
	for _, proven := range slices.Concat(read.records...) {
		if proven.Entry.Decision != nil {
			page.Results = append(page.Results, *proven.BuildResult())
		} else {
			page.Events = append(page.Events, proven.BuildEvent())
		}
	}
	return page, nil
}

func checkLimit(limit int) error {
	if limit < 1 {
		return fmt.Errorf("limit is %d; it must be positive", limit)
	}
	return nil
}

// readLogPage calls limitSpans, unless that is nil, to shorten the unread span of each committee.
func (c *Client) readLogPage(ctx context.Context, period Period, cursor string, limit int, limitSpans func(context.Context, []logSpan) error) (logPage, error) {
	if err := checkLimit(limit); err != nil {
		return logPage{}, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	positions, err := c.verifyCursor(ctx, feedCursorFormat, cursor)
	if err != nil {
		return logPage{}, err
	}
	spans, err := mapCommittees(c, func(committee *quorumclient.Committee) (logSpan, error) {
		return findSpan(ctx, committee, period, positions[committee.Index].size)
	})
	if err != nil {
		return logPage{}, err
	}
	if limitSpans != nil {
		if err := limitSpans(ctx, spans); err != nil {
			return logPage{}, err
		}
	}
	counts, cursorPositions := divideLimit(spans, limit), slices.Clone(positions)
	records, err := mapCommittees(c, func(committee *quorumclient.Committee) (records []*quorumclient.ProvenRecord, err error) {
		index, start := committee.Index, spans[committee.Index].start
		if counts[index] > 0 {
			if records, err = committee.ReadCertifiedLog(ctx, start, counts[index]); err != nil {
				return nil, err
			}
		}
		positions[index], err = fetchPosition(ctx, committee, start+uint64(len(records)))
		return records, err
	})
	if err != nil {
		return logPage{}, err
	}
	isComplete := true
	for index, span := range spans {
		isComplete = isComplete && span.isFinal && positions[index].size >= span.end
	}
	return logPage{records, cursorPositions, positions, spans, isComplete}, nil
}

// findSpan returns the certified records of period from firstIndex on.
func findSpan(ctx context.Context, c *quorumclient.Committee, period Period, firstIndex uint64) (span logSpan, err error) {
	size := c.GetCertifiedSize()
	span.end = size
	if !period.Since.IsZero() {
		span.start, err = searchTime(ctx, c, period.Since, size)
	}
	if err == nil && !period.Until.IsZero() {
		span.end, err = searchTime(ctx, c, period.Until, size)
	}
	span.start, span.isFinal = max(span.start, firstIndex), span.end < size
	return span, err
}

// FindTimeIndex returns the index of committee's first record whose certified time is at or after
// instant, or the certified size of the log if there is none.
func (c *Client) FindTimeIndex(ctx context.Context, committee int, instant time.Time) (uint64, error) {
	if err := c.checkCommittee(committee); err != nil {
		return 0, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	searched := c.committees[committee]
	if err := searched.WaitForQuorum(ctx); err != nil {
		return 0, err
	}
	return searchTime(ctx, searched, instant, searched.GetCertifiedSize())
}

// maxRecordTimeLead is how far the time of a record may be ahead of the client's clock and still bound a period.
const maxRecordTimeLead = 5 * time.Minute

// searchTime returns how many of the first size records precede instant. Times never decrease along
// the log, so a binary search over certified records proves the answer. The steps are powers of two,
// which do not depend on size, so a repeated search finds its records in the cache.
func searchTime(ctx context.Context, c *quorumclient.Committee, instant time.Time, size uint64) (count uint64, err error) {
	var followingTime time.Time
	for step := uint64(1) << bits.Len64(size); step > 0; step /= 2 {
		if count+step > size {
			continue
		}
		proven, err := c.FetchRecord(ctx, count+step-1)
		if err != nil {
			return 0, err
		}
		if proven.Entry.GetTime().Before(instant) {
			count += step
		} else {
			followingTime = proven.Entry.GetTime()
		}
	}
	// Such a record may well have been made before instant, so it proves no bound of a period.
	if !instant.IsZero() && time.Until(followingTime) > maxRecordTimeLead {
		return 0, &claim.FieldError{Field: "period", Problem: fmt.Sprintf("record %d of committee %d has the future time %s, so this clock "+
			"or the nodes' clocks have been wrong; select the records without this bound", count, c.Index, followingTime.Format(time.RFC3339))}
	}
	return count, nil
}

// WaitFeed blocks until the log has a record after cursor, which is a cursor of the feed or of the payments.
func (c *Client) WaitFeed(ctx context.Context, cursor string) error {
	return c.WaitPeriod(ctx, Period{}, cursor)
}

// WaitPeriod is WaitFeed for a cursor of ReadPeriod. It ignores the records after period, until every committee has one.
func (c *Client) WaitPeriod(ctx context.Context, period Period, cursor string) error {
	positions, err := c.parseCursor(feedCursorFormat, cursor)
	isFinished := make([]bool, len(c.committees))
	for err == nil {
		for index, committee := range c.committees {
			if isFinished[index] || committee.GetCertifiedSize() <= positions[index].size {
				continue
			}
			if period.Until.IsZero() {
				return nil
			}
			next, err := committee.FetchRecord(ctx, positions[index].size)
			if err != nil || next.Entry.GetTime().Before(period.Until) {
				return err
			}
			isFinished[index] = true
		}
		if !slices.Contains(isFinished, false) {
			return nil
		}
		err = c.runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval)
	}
	return err
}

// GetTailCursor returns the cursor before the last recordCount records of each committee. With
// recordCount 0 it is the current end of the feed.
func (c *Client) GetTailCursor(ctx context.Context, recordCount uint64) (string, error) {
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		return "", err
	}
	positions, err := mapCommittees(c, func(committee *quorumclient.Committee) (logPosition, error) {
		size := committee.GetCertifiedSize()
		return fetchPosition(ctx, committee, size-min(size, recordCount))
	})
	if err != nil {
		return "", err
	}
	return c.formatCursor(feedCursorFormat, positions), nil
}

// divideLimit shares limit among the committees that have unread records. The first share
// rotates with the cursor, so that a small limit starves no committee.
func divideLimit(spans []logSpan, limit int) []int {
	var (
		unread   []int
		startSum uint64
	)
	for index, span := range spans {
		startSum += span.start
		if span.end > span.start {
			unread = append(unread, index)
		}
	}
	limit = min(limit, len(spans)*quorumclient.MaxLogReadCount)
	counts := make([]int, len(spans))
	for offset := range unread {
		index := unread[(startSum+uint64(offset))%uint64(len(unread))]
		share := (limit + len(unread) - 1 - offset) / len(unread)
		counts[index] = int(min(uint64(share), spans[index].end-spans[index].start))
	}
	return counts
}
