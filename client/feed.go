package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/verify"
)

// Page is one step of the feed. Each committee's records appear in log order, with no gaps.
type Page struct {
	Results []verify.Result `json:"results"`
	// Events holds the records other than decisions.
	Events []verify.Event `json:"events"`
	// Cursor resumes the feed after this page, on any client of the cluster.
	Cursor string `json:"cursor"`
}

// ReadFeed returns the records after cursor, or from the start of the log if cursor is empty.
// The page is empty at the end of the log. It holds at most limit records, and may hold fewer
// before the end.
func (c *Client) ReadFeed(ctx context.Context, cursor string, limit int) (Page, error) {
	positions, err := c.parseCursor(cursor)
	if err != nil {
		return Page{}, err
	}
	if limit < 1 {
		return Page{}, fmt.Errorf("limit is %d; it must be positive", limit)
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		return Page{}, err
	}
	records := make([][]*provenRecord, len(c.committees))
	var group errgroup.Group
	for index, count := range c.divideLimit(positions, limit) {
		if count > 0 {
			group.Go(func() (err error) {
				records[index], err = c.committees[index].readCertifiedLog(ctx, positions[index], count)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return Page{}, err
	}
	var page Page
	for index, committeeRecords := range records {
		positions[index] += uint64(len(committeeRecords))
		for _, proven := range committeeRecords {
			if proven.entry.Decision != nil {
				page.Results = append(page.Results, *proven.buildResult())
			} else {
				page.Events = append(page.Events, proven.buildEvent())
			}
		}
	}
	page.Cursor = c.formatCursor(positions)
	return page, nil
}

// WaitFeed blocks until the feed has a record after cursor.
func (c *Client) WaitFeed(ctx context.Context, cursor string) error {
	positions, err := c.parseCursor(cursor)
	for err == nil {
		for index, committee := range c.committees {
			if committee.getCertifiedSize() > positions[index] {
				return nil
			}
		}
		err = c.sleepUnlessClosed(ctx, pollInterval)
	}
	return err
}

// GetTailCursor returns the cursor before the last recordCount records of each committee. With
// recordCount 0 it is the current end of the feed.
func (c *Client) GetTailCursor(ctx context.Context, recordCount uint64) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		return "", err
	}
	positions := make([]uint64, len(c.committees))
	for index, committee := range c.committees {
		size := committee.getCertifiedSize()
		positions[index] = size - min(size, recordCount)
	}
	return c.formatCursor(positions), nil
}

// divideLimit shares limit among the committees that have unread records. The first share
// rotates with the cursor, so that a small limit starves no committee.
func (c *Client) divideLimit(positions []uint64, limit int) []int {
	var (
		unread      []int
		positionSum uint64
	)
	for index, committee := range c.committees {
		positionSum += positions[index]
		if committee.getCertifiedSize() > positions[index] {
			unread = append(unread, index)
		}
	}
	counts := make([]int, len(c.committees))
	for offset := range unread {
		index := unread[(positionSum+uint64(offset))%uint64(len(unread))]
		counts[index] = (limit + len(unread) - 1 - offset) / len(unread)
	}
	return counts
}

// readCertifiedLog returns 1 to maxCount records from firstIndex, which must be certified.
func (c *committee) readCertifiedLog(ctx context.Context, firstIndex uint64, maxCount int) ([]*provenRecord, error) {
	return hedgedCall[[]*provenRecord]{
		ranking: c.logRanking,
		call: func(ctx context.Context, n *node) ([]*provenRecord, error) {
			maxCount := min(maxCount, maxLogReadCount)
			availableCount := min(c.getCertifiedSize()-firstIndex, uint64(maxCount), minFullReplyCount)
			records, err := n.readLog(ctx, firstIndex, maxCount)
			// An honest node can be one commit behind. One that is far short slows the feed.
			if err == nil && availableCount == minFullReplyCount && len(records) < minFullReplyCount/8 {
				c.logRanking.demoteNode(n)
			}
			return records, err
		},
	}.callNodes(ctx, c)
}

// getCursorPrefix names the cursor format and the cluster, so that a cursor of another cluster
// cannot skip records.
func (c *Client) getCursorPrefix() string {
	digest := sha256.Sum256([]byte(c.config.ID))
	return fmt.Sprintf("v1.%x.", digest[:4])
}

func (c *Client) formatCursor(positions []uint64) string {
	fields := make([]string, len(positions))
	for index, position := range positions {
		fields[index] = strconv.FormatUint(position, 10)
	}
	return c.getCursorPrefix() + strings.Join(fields, ".")
}

// parseCursor returns the next log index of each committee.
func (c *Client) parseCursor(cursor string) ([]uint64, error) {
	positions := make([]uint64, len(c.committees))
	if cursor == "" {
		return positions, nil
	}
	suffix, hasPrefix := strings.CutPrefix(cursor, c.getCursorPrefix())
	fields := strings.Split(suffix, ".")
	if !hasPrefix || len(fields) != len(positions) {
		return nil, ErrInvalidCursor
	}
	for index, field := range fields {
		position, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, ErrInvalidCursor
		}
		positions[index] = position
	}
	return positions, nil
}
