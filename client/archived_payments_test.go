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
				require.Len(t, mustGet(reader.ReadPayments(f.ctx, "", 10)).Payments, honest.paymentCount)
				require.Len(t, mustGet(reader.ReadFeed(f.ctx, "", 10)).Results, 3)
			}
		}
	})
}
