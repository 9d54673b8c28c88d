package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestFeedShowsARecordThatOnlyOneNodeReportsAsCertified(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		for index, size := range []uint64{1 << 60, 0, 0, 0, 0, 0} {
			f.setScript(index, index+1, script{editNotification: func(notification *wire.Notification) { notification.CertifiedLogSize = size }})
		}
		reader := f.newClient(clientKey, Options{})
		f.decideClaim(f.newClient(clientKey, Options{}), newClaim("A"))
		time.Sleep(400 * time.Millisecond)
		require.Len(t, mustGet(reader.ReadFeed(f.ctx, "", 10)).Results, 1)
	})
}

func TestListsAreNotServedFromOutdatedReports(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.setScript(0, replicaCount, script{isWatchSilent: true})
		time.Sleep(400 * time.Millisecond)
		_, err := c.ReadPayments(f.ctx, "", 10)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}
