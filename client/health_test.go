package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestNodeWhoseLogDoesNotAdvanceCountsAgainstTheBudget(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.setScript(0, 1, script{editNotification: func(notification *wire.Notification) {
			notification.CertifiedLogSize = 0
		}})
		f.setScript(1, 2, script{editNotification: func(notification *wire.Notification) { notification.ShardRebuildProgress = new(float32(0.5)) }})
		c := f.newClient(clientKey, Options{})
		countStalled := func() int {
			time.Sleep(quorumclient.StallTimeout + time.Second)
			return mustGet(c.GetCommitteeStatus(f.ctx, 0)).FaultBudget.Stalled
		}
		require.Zero(t, countStalled(), "an idle node is not stalled")
		f.decideClaim(c, newClaim("A"))
		require.Equal(t, 1, countStalled())
		require.Equal(t, []NodeHealth{
			{Index: 0, Reachable: true, Stalled: true, ModelAvailable: true},
			{Index: 1, Reachable: true, CertifiedSize: 1, ModelAvailable: true, ShardRebuildProgress: new(float32(0.5))},
		}, c.ListNodeHealth()[0][:2])
		f.setScript(0, 1, script{})
		require.Zero(t, countStalled())
	})
}

func TestNewClaimsNeedAQuorumOfModels(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		outage := script{editNotification: func(notification *wire.Notification) { notification.ModelUnavailable = true }}
		f.setScript(0, faultLimit, outage)
		c := f.newClient(clientKey, Options{})
		require.NoError(t, c.CheckReady())
		f.decideClaim(c, newAbortingClaim("A", 1))

		f.nodes[faultLimit].stopServer()
		f.waitUntil(func() bool { return c.CheckReady() != nil })
		for _, subject := range []*claim.Claim{newClaim("B"), newClaim("A~1"), newAbortingClaim("A", 2)} {
			_, err := c.Submit(f.ctx, subject)
			require.ErrorIs(t, err, ErrModelsUnavailable)
			require.ErrorIs(t, err, ErrUnavailable)
		}
		f.decideClaim(c, newAbortingClaim("A", 1))
		require.Equal(t, []string{"A"}, f.listAdmittedIDs())
	})
}

func TestModelsOfExcludedReplicasDoNotCount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		exclusion := script{editNotification: func(notification *wire.Notification) { notification.ExcludedReplicas = 1<<63 | 1<<(faultLimit+1) - 1 }}
		f.setScript(0, faultLimit, exclusion)
		c := f.newClient(clientKey, Options{})
		require.NoError(t, c.CheckReady(), "f nodes prove no exclusion")
		f.setScript(0, faultLimit+1, exclusion)
		f.waitUntil(func() bool { return c.CheckReady() != nil })
		require.ErrorIs(t, c.CheckReady(), ErrModelsUnavailable)
	})
}

func TestBrieflySilentNodeCausesNoRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.setScript(0, faultLimit, script{editNotification: func(notification *wire.Notification) { notification.ModelUnavailable = true }})
		f.committees[0].nodes[faultLimit].stopServer()
		c := f.newClient(clientKey, Options{})
		f.waitUntil(func() bool { return len(c.ListResponsiveNodes()[0]) == 3*faultLimit })
		require.NoError(t, c.CheckReady())
		f.waitUntil(func() bool { return c.CheckReady() != nil })
		require.ErrorIs(t, c.CheckReady(), ErrModelsUnavailable)
	})
}

func TestNodesThatCompleteNoRoundAreReadableButNotReady(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		stall := script{editNotification: func(notification *wire.Notification) { notification.OrderingStalled = true }}
		f.setScript(0, faultLimit, stall)
		c := f.newClient(clientKey, Options{})
		f.waitUntil(func() bool { return c.CheckReady() == nil })
		f.setScript(0, faultLimit+1, stall)
		f.waitUntil(func() bool { return c.CheckReady() != nil })
		require.ErrorIs(t, c.CheckReady(), ErrUnavailable)
		require.NoError(t, c.CheckReadable())
	})
}

func TestElapsedTimeShortensTheReadTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{ReadTimeout: 8 * time.Second})
		for _, n := range f.nodes {
			n.stopServer()
		}
		start := time.Now()
		_, err := c.GetLatestState(WithElapsedTime(f.ctx, 7*time.Second), "A")
		require.ErrorIs(t, err, ErrUnavailable)
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestModelOfAnIsolatedNodeDoesNotCount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		stall := script{editNotification: func(notification *wire.Notification) { notification.OrderingStalled = true }}
		f.setScript(0, faultLimit, script{editNotification: func(notification *wire.Notification) { notification.ModelUnavailable = true }})
		f.setScript(faultLimit, faultLimit+1, stall)
		c := f.newClient(clientKey, Options{})
		require.ErrorIs(t, c.CheckReady(), ErrModelsUnavailable)
		_, err := c.Submit(f.ctx, newClaim("A"))
		require.ErrorIs(t, err, ErrModelsUnavailable)

		f.setScript(0, replicaCount, stall)
		time.Sleep(time.Second)
		require.ErrorIs(t, c.CheckReady(), ErrUnavailable)
		_, err = c.Submit(f.ctx, newClaim("A"))
		require.NoError(t, err, "a partition of the whole committee refuses no submission")
	})
}
