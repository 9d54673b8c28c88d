package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestRecordFromTheFutureBoundsNoPeriod(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		decideAt := func(claimID string, clock time.Time) {
			report := wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: &wire.Report{UnixMilliseconds: clock.UnixMilli()}}})
			f.mutex.Lock()
			f.commitLocked(slices.Repeat([][][]byte{{report}}, replicaCount))
			f.mutex.Unlock()
			f.decideClaim(c, newClaim(claimID))
		}
		decideAt("A", time.Now())
		decideAt("B", time.Now().Add(3*time.Hour))
		_, err := c.ReadExport(f.ctx, ExportRequest{Period: Period{Until: time.Now().Add(time.Hour)}}, "")
		require.ErrorContains(t, err, "record 1 of committee 0 has the future time")
		_, err = c.ReadExport(f.ctx, ExportRequest{Period: Period{Since: time.Now().Add(-time.Hour)}}, "")
		require.NoError(t, err)
	})
}
