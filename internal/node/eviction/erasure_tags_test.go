package eviction_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// abandoningDisperser first disperses a reply that no vote will name, as a node does that crashes before its vote.
type abandoningDisperser struct {
	voter.Disperser
	author    int
	once      *sync.Once
	abandoned chan *wire.RationaleRequest
}

func (d abandoningDisperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	d.once.Do(func() {
		locator, _ := d.Disperser.Disperse(context.WithoutCancel(ctx), []byte("The reply of the first process."))
		select {
		case d.abandoned <- &wire.RationaleRequest{Author: uint32(d.author), Segment: locator.Segment, Digest: locator.Digest[:]}:
		default:
		}
	})
	return d.Disperser.Disperse(ctx, text)
}

// waitForRationale repeats request on the node until its answer has expectedCode.
func (c *evictingCluster) waitForRationale(nodeIndex int, request *wire.RationaleRequest, expectedCode codes.Code) {
	service := c.dialNode(nodeIndex)
	require.Eventually(c.t, func() bool {
		_, err := service.GetRationale(c.t.Context(), request)
		return status.Code(err) == expectedCode
	}, testTimeout, 100*time.Millisecond, "node %d", nodeIndex)
}

func TestErasureRemovesAReplyWhoseVoteWasNotCounted(t *testing.T) {
	selection.SkipUnlessSelected(t)
	abandoned := make(chan *wire.RationaleRequest, 1)
	c := startEvictingCluster(t, 0, time.Second, testcluster.Options{ConfigureNode: func(nodeIndex int, options *node.Options) {
		options.Hooks.WrapDisperser = func(inner voter.Disperser) voter.Disperser {
			return abandoningDisperser{inner, nodeIndex, new(sync.Once), abandoned}
		}
	}})
	c.decideClaims(1)
	request := <-abandoned
	c.waitForRationale(1, request, codes.OK)
	c.changeHistory(record.ActionEraseHistory, 0)
	for nodeIndex := range c.Nodes {
		c.waitForRationale(nodeIndex, request, codes.NotFound)
	}
}

func TestErasureCompletesAlthoughOneOfItsVotesHasNoIntactCopy(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 0, time.Second, testcluster.Options{})
	c.decideClaims(2)
	bundle, err := c.client.GetAudit(t.Context(), c.results[1].Decision.ClaimID)
	require.NoError(t, err)
	vote := &bundle.Votes[slices.IndexFunc(bundle.Votes, func(vote verify.AuditVote) bool { return !vote.Late })]
	request := evidence.NewRationaleRequest(vote)
	// An erasure takes a snapshot, so no replay writes the entry again.
	c.changeHistory(record.ActionEraseHistory, 0)
	for nodeIndex := range c.Nodes {
		c.waitForErasure(nodeIndex, 0)
	}
	c.waitForMetric("quorate_pending_erasures", 0, 0, 1, 2, 3)
	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.damageBytes(nodeIndex, vote.Proof.Header.Signature[20:36])
		c.StartNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.waitForRationale(1, request, codes.OK)
	c.changeHistory(record.ActionEraseHistory, 1)
	for nodeIndex := range c.Nodes {
		c.waitForErasure(nodeIndex, 1)
		c.waitForRationale(nodeIndex, request, codes.NotFound)
	}
	c.waitForMetric("quorate_archive_incomplete", 1, 0, 1, 2, 3)
	c.waitForMetric("quorate_pending_erasures", 0, 0, 1, 2, 3)
}

// waitForErasure returns once the node has executed the erasure of a result, and has therefore saved a snapshot.
func (c *evictingCluster) waitForErasure(nodeIndex, resultIndex int) {
	service, request := c.dialNode(nodeIndex), &wire.LookupRequest{ClaimIds: []string{c.results[resultIndex].Decision.ClaimID}}
	require.Eventually(c.t, func() bool {
		response, err := service.Lookup(c.t.Context(), request)
		return err == nil && response.States[0].ErasureRecordIndex != nil
	}, testTimeout, 100*time.Millisecond)
}
