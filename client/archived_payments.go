package client

import (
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
//
// An archived size of 0 is not the end of the payments: nodes report it while an earlier read may have shown more than they find in a bucket.
func (c *Client) limitToArchived(ctx context.Context, spans []logSpan) error {
	ctx, cancel := context.WithTimeout(ctx, min(maxArchiveWait, c.runtime.GetReadTimeout(ctx)/2))
	defer cancel()
	for ends := make([]uint64, len(spans)); ; {
		var (
			hasCertified, hasArchived bool
			err                       error
		)
		for index, span := range spans {
			ends[index] = min(span.end, c.committees[index].GetArchivedSize())
			hasCertified, hasArchived = hasCertified || span.end > span.start, hasArchived || ends[index] > span.start
			if ends[index] == 0 && span.end > span.start {
				err = unknownArchivedSizeError(index)
			}
		}
		if hasArchived && err == nil || !hasCertified || c.runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval) != nil {
			for index := range spans {
				spans[index].end = ends[index]
			}
			return err
		}
	}
}
