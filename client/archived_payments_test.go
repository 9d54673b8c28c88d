package client

import (
	"math/rand/v2"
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

// reportWatermark returns the script of a node that streams streamedSize, and gives current values to a client that asks.
func reportWatermark(streamedSize, size, requiredSize uint64) script {
	reporter := interceptMethod("GetArchiveWatermark", func(scriptedCall) (any, error) {
		return &wire.ArchiveWatermark{Size: &size, RequiredSize: requiredSize}, nil
	})
	reporter.editNotification = func(notification *wire.Notification) {
		notification.ArchivedLogSize, notification.ArchiveWatermark = &streamedSize, &wire.ArchiveWatermark{Size: &streamedSize, RequiredSize: streamedSize}
	}
	return reporter
}

// Honest nodes advance at their own pace, restart and fall silent, and their notifications may lag. The liars report any values.
func TestNoReaderOmitsAShownPaymentFromACompletePage(t *testing.T) {
	const recordCount = 4
	runInVirtualTime(t, func(t *testing.T) {
		f, random := newFixtureWithLog(t, "", "a", "b", "c", "d"), rand.New(rand.NewPCG(1, 2))
		var completeCount, failedCount int
		for range 6 {
			var (
				requiredSizes [replicaCount]uint64
				shownCount    int
			)
			for range 8 {
				falseSize := random.Uint64N(2) * 1000
				f.setScript(0, faultLimit, reportWatermark(falseSize, falseSize, random.Uint64N(2)*1000))
				for index := faultLimit; index < replicaCount; index++ {
					streamedSize := requiredSizes[index]
					if requiredSizes[index] = max(1, streamedSize); random.IntN(5) == 0 {
						requiredSizes[index] += random.Uint64N(recordCount - requiredSizes[index] + 1)
					}
					behavior := reportWatermark(streamedSize, requiredSizes[index], requiredSizes[index])
					if random.IntN(20) == 0 {
						behavior = reportWatermark(0, 0, requiredSizes[index])
					}
					f.setScript(index, index+1, behavior)
				}
				reader := f.newClient(clientKey, Options{})
				time.Sleep(time.Second)
				if page, err := reader.ReadPayments(f.ctx, "", 10); err != nil {
					require.ErrorIs(t, err, ErrUnavailable)
					failedCount++
				} else {
					require.True(t, page.Complete)
					require.GreaterOrEqual(t, len(page.Payments), shownCount)
					shownCount, completeCount = len(page.Payments), completeCount+1
				}
				reader.Close()
			}
		}
		require.Positive(t, min(completeCount, failedCount), "%d pages were complete, and %d reads failed", completeCount, failedCount)
	})
}

func TestOldReportOfASilentNodeDoesNotEndThePayments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithLog(t, "", "a", "b", "c")
		f.setScript(0, replicaCount, reportWatermark(1, 1, 1))
		earlierReader := f.newClient(clientKey, Options{})
		time.Sleep(time.Second)
		require.Len(t, mustGet(earlierReader.ReadPayments(f.ctx, "", 10)).Payments, 1)

		// Another client shows two payments. All but f nodes then restart, and find the bucket behind their logs.
		f.setScript(0, 1, script{isWatchSilent: true, intercept: scriptedCall.stallCall})
		f.setScript(1, faultLimit+1, reportWatermark(2, 2, 2))
		f.setScript(faultLimit+1, replicaCount, reportWatermark(0, 0, 3))
		time.Sleep(time.Second)
		_, err := earlierReader.ReadPayments(f.ctx, "", 10)
		require.ErrorContains(t, err, "check that an archiver runs")
	})
}

func TestEndCursorOfThePaymentsPrecedesThoseThatAwaitTheArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithLog(t, "", "a", "b", "c")
		f.setScript(0, replicaCount, reportWatermark(1, 1, 1))
		reader := f.newClient(clientKey, Options{})
		time.Sleep(time.Second)
		cursor := mustGet(reader.GetPaymentsEndCursor(f.ctx))
		f.setScript(0, replicaCount, reportWatermark(1, 3, 3))
		require.Len(t, mustGet(reader.ReadPayments(f.ctx, cursor, 10)).Payments, 2)
	})
}
