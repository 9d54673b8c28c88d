package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// maxArchiveWait exceeds the time that a healthy archiver needs for a record.
const maxArchiveWait = 2 * time.Second

// unknownArchivedSizeError holds the index of a committee. It matches ErrUnavailable, whose own text would blame the nodes.
type unknownArchivedSizeError int

func (unknownArchivedSizeError) Unwrap() error { return ErrUnavailable }

func (e unknownArchivedSizeError) Error() string {
	return fmt.Sprintf("payments are unavailable until the nodes of committee %d find their log in the archive; check that an archiver runs "+
		"and that the nodes can read the bucket; after a restore or accept-loss, run `quorate archiver take-over`, except on a rehearsal copy", int(e))
}

// limitToArchived ends each span at the archived size of its committee, so that no restore can void a payment. While that
// leaves none of the unread records, it waits. A reader thus neither takes the archiver's lag for the end of the log, nor spins on WaitFeed.
func (c *Client) limitToArchived(ctx context.Context, spans []logSpan) error {
	waitContext, cancel := context.WithTimeout(ctx, min(maxArchiveWait, c.runtime.GetReadTimeout(ctx)/2))
	defer cancel()
	_, err := mapCommittees(c, func(committee *quorumclient.Committee) (isReached bool, err error) {
		isReached, err = committee.WaitForShownPayments(ctx, waitContext.Done(), spans[committee.Index].start)
		if err == nil && !isReached {
			err = unknownArchivedSizeError(committee.Index)
		}
		return isReached, err
	})
	if err != nil {
		return err
	}
	for ends := make([]uint64, len(spans)); ; {
		var (
			hasCertified, hasArchived bool
			err                       error
		)
		for index, span := range spans {
			// The archived size is certified, although the client may not have heard of that yet.
			if ends[index] = c.committees[index].GetArchivedSize(); ends[index] == quorumclient.NoArchive {
				ends[index] = span.end
			}
			hasCertified, hasArchived = hasCertified || span.end > span.start, hasArchived || ends[index] > span.start
			if ends[index] == 0 && span.end > span.start {
				err = unknownArchivedSizeError(index)
			}
		}
		if hasArchived && err == nil || !hasCertified || c.runtime.SleepUnlessClosed(waitContext, quorumclient.PollInterval) != nil {
			for index := range spans {
				spans[index].end, err = ends[index], cmp.Or(err, c.committees[index].SaveShownLog())
			}
			return err
		}
	}
}

// GetPaymentsEndCursor returns the cursor at which a Complete page of ReadPayments would end. Unlike that of GetTailCursor,
// it precedes the payments that still wait for the archive. It fails whenever ReadPayments without a cursor would.
func (c *Client) GetPaymentsEndCursor(ctx context.Context) (_ string, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		return "", err
	}
	spans := make([]logSpan, len(c.committees))
	for index, committee := range c.committees {
		spans[index].end = committee.GetCertifiedSize()
	}
	if err := c.limitToArchived(ctx, spans); err != nil {
		return "", err
	}
	positions, err := mapCommittees(c, func(committee *quorumclient.Committee) (logPosition, error) {
		return fetchPosition(ctx, committee, spans[committee.Index].end)
	})
	if err != nil {
		return "", err
	}
	return c.formatCursor(feedCursorFormat, positions), nil
}
