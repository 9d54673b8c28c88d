package archiver

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/verify"
)

// bundleSource returns bundles for any requests.
type bundleSource struct {
	Source
	bundles []*verify.AuditBundle
}

func (s bundleSource) FetchAudits(context.Context, int, []client.AuditRequest) ([]*verify.AuditBundle, error) {
	return s.bundles, nil
}

func TestABuildThatMeetsLargerRationalesFetchesThemInParts(t *testing.T) {
	const recordCount, replicaCount = 50, 13
	var (
		source  bundleSource
		updates []*slotUpdate
	)
	for range recordCount {
		bundle := &verify.AuditBundle{Votes: make([]verify.AuditVote, replicaCount)}
		for replica := range bundle.Votes {
			bundle.Votes[replica].Replica = replica
		}
		source.bundles, updates = append(source.bundles, bundle), append(updates, &slotUpdate{event: &verify.Event{}, state: client.AuditState{Status: client.AuditOpen}})
	}
	builder := extentBuilder{source: source, compressor: new(archive.Compressor), encodeSlots: make(chan struct{}, 1)}
	builder.rationaleBytes.Store(typicalRationaleBytes)
	text, filledCounts := strings.Repeat("x", claim.MaxReplyBytes), []int{}
	extents := builder.buildExtents(t.Context(), func(_ context.Context, votes []*verify.AuditVote, maxBytes int64) (err error) {
		filledCount := min(len(votes), int(maxBytes/claim.MaxReplyBytes))
		for position, vote := range votes {
			require.Nil(t, vote.Rationale, "no rationale is fetched twice")
			if vote.RationaleUnreachable = position >= filledCount; vote.RationaleUnreachable {
				err = client.ErrRationaleLimit
			} else {
				vote.Rationale = &text
			}
		}
		filledCounts = append(filledCounts, filledCount)
		return err
	}, updates)
	require.Equal(t, []int{480, recordCount*replicaCount - 480}, filledCounts)
	for _, extent := range extents {
		require.NoError(t, extent.err)
	}
}
