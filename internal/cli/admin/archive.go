package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

// SetArchive makes urls the buckets of every committee. Unless abandonsCurrent is set, it refuses to keep none of the
// current buckets, which may hold the only copy of old claims.
func (s *Session) SetArchive(ctx context.Context, urls []string, abandonsCurrent bool) ([]Outcome, error) {
	if err := cluster.ValidateArchives(urls); err != nil {
		return nil, err
	}
	statuses, err := s.readStatuses(ctx)
	if err != nil {
		return nil, err
	}
	for _, status := range statuses {
		if !rules.GetNearestDefinition(status.RulesVersion).Ledger.HasArchiveSettings {
			return nil, fmt.Errorf("committee %d has rules version %d; run quorate admin activate-rules first", status.Committee, status.RulesVersion)
		}
		isKept := func(url string) bool { return slices.Contains(urls, url) }
		if len(status.Archives) > 0 && !abandonsCurrent && !slices.ContainsFunc(status.Archives, isKept) {
			return nil, fmt.Errorf("the new list keeps none of %q, which may hold the only copy of old claims; "+
				"keep one until quorate archive verify passes on the new bucket, or pass --abandon-current", status.Archives)
		}
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetArchive, Archives: urls})
}
