package client

import (
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestExportCursorIsValidOnlyInItsOwnLog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		openLog := func(claimIDs ...string) *Client {
			return newFixtureWithLog(t, "", claimIDs...).newClient(clientKey, Options{})
		}
		c := openLog("a", "b", "c", "d", "e")
		c.committees[0].LogPageLimit.SetLimit(4)
		cursor := mustGet(c.ReadExport(t.Context(), ExportRequest{}, "")).Cursor
		require.NotEmpty(t, cursor)

		for _, claimIDs := range [][]string{{"a", "x", "c", "d", "e"}, {"a", "b", "c", "d", "x", "y"}, {"a"}} {
			_, err := openLog(claimIDs...).ReadExport(t.Context(), ExportRequest{}, cursor)
			require.ErrorIs(t, err, ErrInvalidCursor, claimIDs)
		}
		extension := openLog("a", "b", "c", "d", "e", "f")
		for _, valid := range []string{cursor, "export.0.4.5"} { // The second is from an earlier release.
			page := mustGet(extension.ReadExport(t.Context(), ExportRequest{}, valid))
			require.Len(t, page.Lines, 2)
			require.EqualValues(t, 4, page.Lines[1].End.Certificate.Index)
		}
	})
}

func TestExportCursorCoversFinishedCommittees(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		// Only committee 0 has a record, which depends on claimedCents.
		openLog := func(claimedCents int64) *Client {
			f := newConfiguredFixture(t, 3, replicaCount, ledger.Options{}, func(*cluster.Config) {})
			c, subject := f.newClient(clientKey, Options{}), newClaim("a")
			for f.config.FindCommittee(subject.ID) != 0 {
				subject.ID += "a"
			}
			subject.ClaimedCents = claimedCents
			f.decideClaim(c, subject)
			return c
		}
		original, restored := openLog(500_000), openLog(600_000)
		page := mustGet(original.ReadExport(t.Context(), ExportRequest{}, ""))
		for range 2 {
			_, err := restored.ReadExport(t.Context(), ExportRequest{}, page.Cursor)
			require.ErrorIs(t, err, ErrInvalidCursor)
			page = mustGet(original.ReadExport(t.Context(), ExportRequest{}, page.Cursor))
		}
		require.Empty(t, page.Cursor)

		page = mustGet(original.ReadExport(t.Context(), ExportRequest{}, "export.1.0.0")) // It is from an earlier release.
		require.Empty(t, mustGet(original.ReadExport(t.Context(), ExportRequest{}, page.Cursor)).Cursor)
		for _, malformed := range []string{"export.1.0.0.x", "export.1.0.0.0.0.0.0"} {
			_, err := original.ReadExport(t.Context(), ExportRequest{}, malformed)
			require.ErrorIs(t, err, ErrInvalidCursor, malformed)
		}
	})
}

func TestExportPageCrossesASlowLinkToTheCaller(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		const bytesPerSecond, transferSeconds = 32_000, 30
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		for _, pending := range f.enqueueBurst(c, "A", 1500, 10) {
			mustGet(pending.Wait(f.ctx))
		}
		for _, includesClaims := range []bool{false, true} {
			page := mustGet(c.ReadExport(f.ctx, ExportRequest{Claims: includesClaims}, ""))
			require.Less(t, len(mustGet(json.Marshal(page))), bytesPerSecond*transferSeconds)
		}
	})
}
