package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestALossNeedsAQuorumThatIncludesAnHonestWitness(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		failAudits := func(message string) script {
			return interceptMethod("GetAudit", func(scriptedCall) (any, error) { return nil, status.Error(codes.DataLoss, message) })
		}
		f.setScript(0, replicaCount, failAudits("the bucket is down"))
		f.setScript(0, faultLimit, failAudits(wire.EvidenceLostMessage))
		_, err := c.GetAudit(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)

		f.setScript(0, replicaCount, failAudits(wire.EvidenceLostMessage))
		_, err = c.GetAudit(f.ctx, "A")
		require.ErrorIs(t, err, ErrLost)

		f.setScript(0, replicaCount, editReplies(func(reply *wire.AuditResponse) { reply.Bundle, reply.HasLostVotes = []byte("{}"), true }))
		_, err = c.GetAudit(f.ctx, "A")
		require.ErrorIs(t, err, ErrLost)
	})
}

func TestALossIsConfirmedInThreeRoundTrips(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const bucketLatency = 100 * time.Millisecond
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		f.setScript(0, replicaCount, interceptMethod("GetAudit", func(call scriptedCall) (any, error) {
			delay.Sleep(call.ctx, bucketLatency)
			return nil, status.Error(codes.DataLoss, wire.EvidenceLostMessage)
		}))
		start := time.Now()
		_, err := c.GetAudit(f.ctx, "A")
		require.ErrorIs(t, err, ErrLost)
		require.Less(t, time.Since(start), 4*bucketLatency)
	})
}
