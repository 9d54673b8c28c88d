package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ShardVerification is what one voter claims of its rationale shards. Nobody else confirms it.
type ShardVerification struct {
	// HasHighRateSegments means that it stores rationales in the code of formats 2 and 3, which needs n-f-1 shards.
	HasHighRateSegments bool
	// UnreplicatedHolders may have the only readable copy of a rationale, because an erasure in its segment is incomplete.
	UnreplicatedHolders []int
}

// VerifyShards has one voter compare its shards with the votes and erasures of at least logSize records. It needs an admin key.
// It fails unless the voter has all its shards. The text of the error completes a sentence about the replica.
func (c *Client) VerifyShards(ctx context.Context, committee, replica int, logSize uint64) (ShardVerification, error) {
	if err := c.checkCommittee(committee); err != nil {
		return ShardVerification{}, err
	}
	target := c.committees[committee]
	if !target.GetMembership().GetVoters().Contains(replica) {
		return ShardVerification{}, errors.New("is no voter")
	}
	node := target.GetNode(replica)
	if health := node.GetHealth(); !health.Reachable {
		return ShardVerification{}, errors.New(health.Problem)
	}
	response, err := node.GetService().VerifyShards(ctx, &wire.ShardVerificationRequest{LogSize: logSize})
	if code := status.Code(err); code == codes.Unimplemented {
		return ShardVerification{}, errors.New("runs an earlier release, and must be upgraded")
	} else if err != nil {
		return ShardVerification{}, fmt.Errorf("has not verified its shards (%s)", code)
	}
	switch response.State {
	case wire.ShardVerification_STATE_VERIFIED:
		return ShardVerification{response.HasHighRateSegments, replicaset.Set(response.UnreplicatedHolders).ListReplicas()}, nil
	case wire.ShardVerification_STATE_LACKS_VOTES:
		err = errors.New("lacks votes, and waits for them until its eviction_delay has passed")
	case wire.ShardVerification_STATE_ERASING:
		err = errors.New("has pending erasures")
	case wire.ShardVerification_STATE_NEEDS_HOLDERS:
		err = errors.New("needs the shards of stopped nodes")
	default:
		err = errors.New("is reading or rebuilding its shards")
	}
	return ShardVerification{}, err
}
