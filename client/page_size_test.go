package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestPagesShrinkWithTheEpochsAndOmitNoRecord(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const claimCount = 700
		f := newFixture(t)
		admin, c := f.newClient(adminKey, Options{}), f.newClient(clientKey, Options{})
		for replica, n := range f.nodes {
			mustGet(admin.Administer(f.ctx, 0, record.AdminCommand{
				Action: record.ActionReplaceReplica, Replica: replica, VerifierKey: simkeys.FormatVerifierKey(replica, deriveReplacementKey(replica)),
			}))
			n.stopServer()
			n.startServer()
		}
		f.setScript(0, len(f.nodes), script{showsEpochs: true})
		var claims []*claim.Claim
		for number := range claimCount {
			claims = append(claims, newAbortingClaim(fmt.Sprint("A", number), 1))
		}
		for _, pending := range f.enqueueAll(f.ctx, c, claims...) {
			mustGet(pending.Wait(f.ctx))
		}
		epochBytes := len(mustGet(json.Marshal(mustGet(c.Get(f.ctx, "A0")).Certificate.Epochs)))
		require.Greater(t, claimCount*epochBytes, maxPageEpochBytes*5/4)
		exported := mustGet(c.ReadExport(f.ctx, ExportRequest{Claims: true, Limit: 50}, ""))
		require.Greater(t, len(exported.Lines), 20)
		epochListCount := strings.Count(string(mustGet(json.Marshal(exported))), `"epochs":`)
		knownissue.ExpectFailure(t, "epochs-slow-the-feed.md", func(t testing.TB) {
			require.LessOrEqual(t, epochListCount, 3, "an export must not repeat the epochs for each decision")
		})
		for name, readPage := range map[string]func(cursor string) (recordCount int, nextCursor string){
			"feed": func(cursor string) (int, string) {
				page := mustGet(c.ReadFeed(f.ctx, cursor, c.CapPageLimit(claimCount)))
				return len(page.Results), page.Cursor
			},
			"queue": func(cursor string) (int, string) {
				page := mustGet(c.ReadQueue(f.ctx, cursor, c.CapPageLimit(claimCount)))
				return len(page.Items), page.Cursor
			},
		} {
			totalCount := 0
			for recordCount, cursor := readPage(""); recordCount > 0; recordCount, cursor = readPage(cursor) {
				require.LessOrEqual(t, recordCount*epochBytes, maxPageEpochBytes, name)
				totalCount += recordCount
			}
			require.Equal(t, claimCount, totalCount, name)
		}
	})
}

func TestPageLimitFallsToOneRecord(t *testing.T) {
	for epochCount, expectedLimit := range map[int]int{10: 99, 100: 9, 2000: 1} {
		epochs := slices.Repeat([]verify.Certificate{{Checkpoint: strings.Repeat("a", 4<<10)}}, epochCount)
		require.Equal(t, expectedLimit, computeMaxPageLimit(epochs), "%d epochs", epochCount)
	}
}
