package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// removeLastReplica leaves 6 voters, whose quorum is still 5. It returns once reader has verified the epoch.
func (f *fixture) removeLastReplica(reader *Client) {
	command := record.AdminCommand{Action: record.ActionChangeMembership, Changes: []cluster.Change{{Action: cluster.RemoveReplica, Replica: replicaCount - 1}}}
	_, err := f.newClient(adminKey, Options{}).Administer(f.ctx, 0, command)
	require.NoError(f.t, err)
	f.waitUntil(func() bool { return len(reader.ListNodeHealth()[0]) == replicaCount-1 })
}

func TestReadCountsOnlyVotersInTheClientsMembershipEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		reader := f.newClient(clientKey, Options{ReadTimeout: shortReadTimeout})
		f.decideClaim(f.newClient(clientKey, Options{}), newClaim("A"))
		f.removeLastReplica(reader)
		_, err := reader.Get(f.ctx, "A")
		require.NoError(t, err)

		// A quorum of the former voters may lack a record that the new ones have certified.
		f.setScript(0, replicaCount, interceptMethod("Lookup", func(scriptedCall) (any, error) {
			return &wire.LookupResponse{States: []*wire.ClaimState{{}}}, nil
		}))
		_, err = reader.Get(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)

		// The removed replica would be the fifth.
		f.setScript(0, replicaCount, script{})
		f.setScript(0, 2, interceptMethod("Lookup", scriptedCall.stallCall))
		_, err = reader.Get(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestReadInProgressStartsAgainWithTheNewVoters(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		reader := f.newClient(clientKey, Options{})
		f.decideClaim(f.newClient(clientKey, Options{}), newClaim("A"))
		isReleased := make(chan struct{})
		f.setScript(0, replicaCount, interceptMethod("Lookup", func(call scriptedCall) (any, error) {
			<-isReleased
			return call.serve()
		}))
		readErrors := make(chan error)
		go func() {
			_, err := reader.Get(f.ctx, "A")
			readErrors <- err
		}()
		f.removeLastReplica(reader)
		close(isReleased)
		require.NoError(t, <-readErrors)
	})
}

func TestReceiptsFromALaterMembershipEpochWaitForItsCertificate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		f.holdVotes()
		f.setScript(0, faultLimit+1, script{editNotification: func(notification *wire.Notification) { notification.MembershipEpoch = 1 }})
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		pending, err := writer.Enqueue(ctx, newClaim("A"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Equal(t, []string{"A"}, f.listAdmittedIDs()[:1])
		require.False(t, isResolved(pending))

		f.removeLastReplica(writer)
		require.NoError(t, pending.WaitAdmitted())
	})
}

func TestRetryTakesNoRemovalForAWaiverOfDissent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c, adminClient := f.newClient(clientKey, Options{}), f.newClient(adminKey, Options{})
		f.decideWithBallots(f.ctx, c, "A", "aaaaadd")
		f.removeLastReplica(c)
		require.Equal(t, map[string]RetryStatus{"A": RetryDisputed}, retryAllAborts(f.ctx, c, func() {}))
		mustGet(adminClient.Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionAddDissentWaiver, Replica: replicaCount - 1}))
		require.Equal(t, map[string]RetryStatus{"A": RetrySubmitted}, retryAllAborts(f.ctx, c, func() {}))
	})
}
