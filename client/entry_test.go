package client

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/client/internal/submission"
)

func TestBurstIsSpreadEvenlyOverAQuorumOfEntryNodes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const quorum, deliveriesPerNode = replicaCount - faultLimit, 2
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		// These claims enlarge the send window, which the whole burst must fit.
		for _, pending := range f.enqueueBurst(c, "W", 4, 60_000) {
			mustGet(pending.Wait(f.ctx))
		}
		var callCounts [replicaCount]atomic.Int32
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			callCounts[call.node.index].Add(1)
			// The upload on a slow link takes longer than minResendTimeout, and must cause no resend.
			time.Sleep(time.Second)
			return call.serve()
		}))
		var pendings []*Pending
		for index := range 2 * quorum * deliveriesPerNode {
			subject := newClaim(fmt.Sprint("A", index))
			subject.Narrative = strings.Repeat("a", submission.DeliveryBytes/2)
			pending, err := c.Enqueue(f.ctx, subject)
			require.NoError(t, err)
			pendings = append(pendings, pending)
		}
		for _, pending := range pendings {
			_, err := pending.Wait(f.ctx)
			require.NoError(t, err)
		}
		var usedCounts []int32
		for index := range callCounts {
			if count := callCounts[index].Load(); count > 0 {
				usedCounts = append(usedCounts, count)
			}
		}
		// The first claim can leave in a delivery of its own, which gives one node a further call.
		slices.Sort(usedCounts)
		require.Len(t, usedCounts, quorum)
		require.Equal(t, slices.Repeat([]int32{deliveriesPerNode}, quorum-1), usedCounts[:quorum-1])
		require.LessOrEqual(t, usedCounts[quorum-1], int32(deliveriesPerNode+1))
	})
}

func TestSubmissionsAndTheLogUseTheNodesOfTheSameSite(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const firstNearIndex = replicaCount - faultLimit - 1
		f := newFixture(t)
		var farCallCount atomic.Int32
		c := f.newClient(clientKey, Options{}, grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, reply any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if slices.ContainsFunc(f.nodes[:firstNearIndex], func(n *fakeNode) bool { return strings.HasSuffix(channel.Target(), n.address) }) {
				if name := path.Base(method); name == "Submit" || name == "ReadLog" {
					farCallCount.Add(1)
				}
				time.Sleep(80 * time.Millisecond)
			}
			return invoke(ctx, method, request, reply, channel, options...)
		}))
		for index := range 20 {
			f.decideClaim(c, newClaim(fmt.Sprint("C", index)))
		}
		require.Zero(t, farCallCount.Load())
	})
}
