package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// droppedBucketTimeout exceeds the time that a healthy archiver needs to notice a change of the buckets and publish it.
const droppedBucketTimeout = 8 * time.Second

// ListOutdatedBuckets returns the buckets that outcomes have abandoned, and that are not known to hold that set_archive record.
// A restore from an older backup would end in them. It waits for the archiver.
func (s *Session) ListOutdatedBuckets(ctx context.Context, outcomes []Outcome) (urls []string) {
	ctx, cancel := context.WithTimeout(ctx, droppedBucketTimeout)
	defer cancel()
	for _, outcome := range outcomes {
		if outcome.Event == nil || outcome.Event.Record.Admin.Command.Action != record.ActionSetArchive || s.config.Cluster.IsRehearsal {
			continue
		}
		for _, url := range s.abandonedURLs[outcome.Committee] {
			if !s.waitForRecord(ctx, url, outcome.Committee, outcome.Event.Certificate) && !slices.Contains(urls, url) {
				urls = append(urls, url)
			}
		}
	}
	return urls
}

// waitForRecord reports whether the bucket at url has the record of certificate. Another generation can have
// another record at that index. It waits only for a readable one.
func (s *Session) waitForRecord(ctx context.Context, url string, committee int, certificate verify.Certificate) bool {
	objects, err := bucket.Open(url)
	for err == nil {
		var view *archive.View
		if view, err = archive.FindPublishedView(ctx, objects, s.config.Cluster, committee); view != nil && view.Checkpoint.Size > certificate.Index {
			archived, err := view.ReadRecord(ctx, certificate.Index)
			return err == nil && bytes.Equal(archived.Certificate.Record, certificate.Record)
		}
		if err == nil && !delay.Sleep(ctx, minBucketPollInterval/4) {
			break
		}
	}
	return false
}
