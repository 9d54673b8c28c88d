package lossacceptance

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// ReadArchivedLogSize returns the largest archived_log_size that more than f nodes, and so an honest one, reach.
// It fails if that many cannot read a bucket.
func ReadArchivedLogSize(ctx context.Context, c *quorumclient.Committee) (uint64, error) {
	report := c.BuildTrustedReport()
	report.IsDrafting = true
	states, _ := CollectStates(ctx, c, report)
	sizes := make([]uint64, len(states))
	var unread replicaset.Set
	for replica, state := range states {
		sizes[replica] = state.GetArchivedLogSize()
		unread.SetMember(replica, state.GetHasUnreadBucket())
	}
	if unread.Count() >= c.GetVoters().WeakQuorumSize {
		return 0, fmt.Errorf("replicas %v cannot read a bucket, so the size of the archive is unknown", unread.ListReplicas())
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-c.GetVoters().WeakQuorumSize], ctx.Err()
}
