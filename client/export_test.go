package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportCursorIsValidOnlyInItsOwnLog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		openLog := func(claimIDs ...string) *Client {
			return newFixtureWithLog(t, "", claimIDs...).newClient(clientKey, Options{})
		}
		c := openLog("a", "b", "c", "d", "e")
		c.committees[0].logPageLimit.limit.Store(4)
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
