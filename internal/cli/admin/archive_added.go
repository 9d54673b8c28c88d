package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// checkAddedBuckets fails if a new one of urls has the log of another instance of the cluster, such as a rehearsal.
// A bucket that the admin cannot read passes, because the nodes and the archivers refuse such a log too.
func (s *Session) checkAddedBuckets(ctx context.Context, urls []string) error {
	statuses, err := s.readStatuses(ctx)
	for _, status := range statuses {
		for _, url := range urls {
			objects, err := bucket.Open(url)
			if err != nil || slices.Contains(status.Archives, url) {
				continue
			}
			view, err := archive.FindPublishedView(ctx, objects, s.config.Cluster, status.Committee)
			if view != nil {
				err = view.CheckGenerationKnown(s.client.GetLossAcceptance(status.Committee))
			}
			if errors.Is(err, archive.ErrOtherInstance) {
				return fmt.Errorf("%s: %w; name an empty bucket", url, err)
			}
		}
	}
	return err
}
