package client

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestWaitForAPeriodIgnoresACommitteeThatHasFinishedIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newCustomFixture(t, 2, ledger.Options{})
		c, period, claimCount := f.newClient(clientKey, Options{}), Period{Until: time.Now()}, 0
		addRecord := func(committee int, recordTime time.Time) {
			report := wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: &wire.Report{UnixMilliseconds: recordTime.UnixMilli()}}})
			f.committees[committee].mutex.Lock()
			f.committees[committee].commitLocked(slices.Repeat([][][]byte{{report}}, replicaCount))
			f.committees[committee].mutex.Unlock()
			for claimCount++; f.config.FindCommittee(fmt.Sprint(claimCount)) != committee; {
				claimCount++
			}
			f.decideClaim(c, newClaim(fmt.Sprint(claimCount)))
		}
		waitPeriod := func(cursor string) error {
			ctx, cancel := context.WithTimeout(f.ctx, time.Second)
			defer cancel()
			return c.WaitPeriod(ctx, period, cursor)
		}
		addRecord(0, period.Until.Add(time.Second))
		cursor := mustGet(c.ReadPeriod(f.ctx, period, "", 10)).Cursor
		for _, offset := range []time.Duration{-time.Second, time.Second} {
			require.ErrorIs(t, waitPeriod(cursor), context.DeadlineExceeded)
			addRecord(1, period.Until.Add(offset))
			require.NoError(t, waitPeriod(cursor))
			page := mustGet(c.ReadPeriod(f.ctx, period, cursor, 10))
			require.Equal(t, offset > 0, page.Complete)
			cursor = page.Cursor
		}
	})
}
