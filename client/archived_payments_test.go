package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestLiarsNeitherAdvanceNorDelayTheArchivedPayments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithLog(t, "", "a", "b", "c")
		reportSize := func(size *uint64) script {
			return script{editNotification: func(notification *wire.Notification) { notification.ArchivedLogSize = size }}
		}
		for _, honest := range []struct {
			size         *uint64
			paymentCount int
		}{{nil, 3}, {new(uint64(0)), 0}, {new(uint64(2)), 2}} {
			f.setScript(faultLimit, replicaCount, reportSize(honest.size))
			for _, falseSize := range []*uint64{nil, new(uint64(0)), new(uint64(1000))} {
				f.setScript(0, faultLimit, reportSize(falseSize))
				reader := f.newClient(clientKey, Options{})
				time.Sleep(time.Second)
				page, err := reader.ReadPayments(f.ctx, "", 10)
				require.Len(t, page.Payments, honest.paymentCount)
				require.Equal(t, honest.paymentCount > 0, err == nil, err)
				require.Len(t, mustGet(reader.ReadFeed(f.ctx, "", 10)).Results, 3)
			}
		}
	})
}

func TestPaymentsFailWhileTheNodesReportNoArchivedRecord(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithLog(t, "", "a", "b", "c")
		earlierReader := f.newClient(clientKey, Options{})
		time.Sleep(time.Second)
		middleCursor, endCursor := mustGet(earlierReader.ReadPayments(f.ctx, "", 1)).Cursor, mustGet(earlierReader.ReadPayments(f.ctx, "", 10)).Cursor

		f.setScript(0, replicaCount, script{editNotification: func(notification *wire.Notification) { notification.ArchivedLogSize = new(uint64(0)) }})
		reader := f.newClient(clientKey, Options{})
		time.Sleep(time.Second)
		for _, cursor := range []string{"", middleCursor} {
			_, err := reader.ReadPayments(f.ctx, cursor, 10)
			require.ErrorIs(t, err, ErrUnavailable)
			require.ErrorContains(t, err, "quorate archiver take-over")
		}
		require.Equal(t, PaymentPage{Cursor: endCursor, Complete: true}, mustGet(reader.ReadPayments(f.ctx, endCursor, 10)))
	})
}
