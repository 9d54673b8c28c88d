package client

import (
	"context"
	"time"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// maxArchiveWait exceeds the time that a healthy archiver needs for a record.
const maxArchiveWait = 2 * time.Second

// limitToArchived ends each span at the archived size of its committee, so that no restore can void a payment. While that
// leaves none of the unread records, it waits. A reader thus neither takes the archiver's lag for the end of the log, nor spins on WaitFeed.
func (c *Client) limitToArchived(ctx context.Context, spans []logSpan) {
	ctx, cancel := context.WithTimeout(ctx, min(maxArchiveWait, c.runtime.GetReadTimeout(ctx)/2))
	defer cancel()
	for ends := make([]uint64, len(spans)); ; {
		var hasCertified, hasArchived bool
		for index, span := range spans {
			ends[index] = min(span.end, c.committees[index].GetArchivedSize())
			hasCertified, hasArchived = hasCertified || span.end > span.start, hasArchived || ends[index] > span.start
		}
		if hasArchived || !hasCertified || c.runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval) != nil {
			for index := range spans {
				spans[index].end = ends[index]
			}
			return
		}
	}
}
