package lossacceptance

import (
	"context"
	"slices"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// ReadArchivedLogSize returns the largest archived_log_size that more than f nodes, and so an honest one, reach.
func ReadArchivedLogSize(ctx context.Context, c *quorumclient.Committee) (uint64, error) {
	report := c.BuildTrustedReport()
	report.IsDrafting = true
	states, _ := CollectStates(ctx, c, report)
	sizes := make([]uint64, len(states))
	for replica, state := range states {
		sizes[replica] = state.GetArchivedLogSize()
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-c.GetVoters().WeakQuorumSize], ctx.Err()
}
