package quorumclient

import (
	"context"
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ReadErasures reports for each of claimIDs whether its history is erased. It misses no erasure that was certified
// before the call, because a quorum must deny it. An erasure needs f+1 nodes, so an honest one has executed it.
func (c *Committee) ReadErasures(ctx context.Context, claimIDs []string) (isErased []bool, err error) {
	if len(claimIDs) == 0 {
		return nil, nil
	}
	request := &wire.LookupRequest{ClaimIds: claimIDs, SelectsErasures: true}
	isErased = make([]bool, len(claimIDs))
	err = PollNodesInEpoch(ctx, c, func(ctx context.Context, n *Node) ([]*wire.ClaimState, uint32, error) {
		response, err := n.GetService().Lookup(ctx, request)
		if err == nil && len(response.States) != len(claimIDs) {
			err = n.ReportInvalidReply(fmt.Errorf("%d states answer %d claim IDs", len(response.States), len(claimIDs)))
		}
		return response.GetStates(), response.GetMembershipEpoch(), err
	}, func(voters *Voters, replies [][]*wire.ClaimState) bool {
		for index := range claimIDs {
			erasedCount := 0
			for _, states := range replies {
				if states[index].ErasureRecordIndex != nil {
					erasedCount++
				}
			}
			if isErased[index] = erasedCount >= voters.WeakQuorumSize; !isErased[index] && len(replies)-erasedCount < voters.Quorum {
				return false
			}
		}
		return true
	})
	return isErased, err
}
