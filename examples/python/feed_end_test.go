package python_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

const (
	listTransfers = "SELECT claim_id, cents FROM payer.transfers ORDER BY claim_id, transfer_number"
	sumTransfers  = "SELECT claim_id, sum(cents) FROM payer.transfers GROUP BY claim_id ORDER BY claim_id"
)

// If records are certified more often than the payer sends requests, no response repeats its cursor.
func TestPayerPaysWhileTheLogGrows(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const maxRequestCount = 5
	f := newFixture(t, testcluster.Options{IsReal: true})
	_, _, err := f.writeHistory(0, 5000)
	require.NoError(t, err)
	gatewayURL, err := url.Parse(f.GatewayURL)
	require.NoError(t, err)
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		count := requestCount.Add(1)
		if count > maxRequestCount {
			http.Error(writer, "too many requests without a transfer", http.StatusForbidden)
			return
		}
		_, err := api.NewClient(f.GatewayURL, f.Token).Decide(t.Context(), testcluster.NewClaim(int(count)))
		assert.NoError(t, err)
		httputil.NewSingleHostReverseProxy(gatewayURL).ServeHTTP(writer, request)
	}))
	defer proxy.Close()

	output, err := f.runToEnd(proxy.URL)
	require.NoError(t, err, output)
	require.Contains(t, f.queryRows(listTransfers), "H000|5000")
}

// A feed ends early if the gateway lies, or if it has no report of the archive's size.
func TestPayerPaysNoEarlierTotalAfterAnInvalidCursor(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{IsReal: true})
	_, _, err := f.writeHistory(0, 7000, 5000)
	require.NoError(t, err)
	f.waitForRows(sumTransfers, []string{"H000|5000"})
	expected := f.queryRows(listTransfers)
	page, err := f.client.ReadPayments(t.Context(), "", 100)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if after := request.URL.Query().Get("after"); after != "" && after != "early" {
			http.Error(writer, `{"code": "invalid_cursor"}`, http.StatusBadRequest)
			return
		}
		_ = json.MarshalWrite(writer, client.PaymentPage{Payments: page.Payments[:len(page.Payments)-1], Cursor: "early", Complete: true})
	}))
	defer server.Close()

	for _, gatewayURL := range []string{server.URL, f.GatewayURL} {
		output, err := f.runToEnd(gatewayURL)
		require.NoError(t, err, output)
		require.Equal(t, expected, f.queryRows(listTransfers))
	}
	require.Empty(t, f.queryRows("SELECT claim_id FROM payer.discrepancies"))
}

// restartNodes calls change for each node while all are stopped.
func (f *fixture) restartNodes(change func(nodeIndex int)) {
	for nodeIndex := range f.Nodes {
		f.StopNode(nodeIndex)
	}
	for nodeIndex := range f.Nodes {
		change(nodeIndex)
		f.StartNode(nodeIndex)
	}
}

func TestPayerPaysNothingTwiceAfterAnAcceptedLoss(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{IsReal: true})
	writeHistory := func(index int, totals ...int64) {
		_, _, err := f.writeHistory(index, totals...)
		require.NoError(t, err)
	}
	for index := range 3 {
		writeHistory(index, 7000)
	}
	backupDirectory := t.TempDir()
	getBackupPath := func(nodeIndex int) string { return filepath.Join(backupDirectory, string(rune('a'+nodeIndex))) }
	f.restartNodes(func(nodeIndex int) {
		require.NoError(t, os.CopyFS(getBackupPath(nodeIndex), os.DirFS(f.GetDataDirectory(nodeIndex))))
	})
	// The loss voids the second totals of H001 and H002, and all of H003 and H004.
	writeHistory(1, 7000, 5000)
	writeHistory(2, 7000, 5000)
	writeHistory(3, 4000)
	writeHistory(4, 4000)
	f.waitForRows(sumTransfers, []string{"H000|7000", "H001|5000", "H002|5000", "H003|4000", "H004|4000"})
	f.queryRows("TRUNCATE payer.transfers")

	f.restartNodes(func(nodeIndex int) {
		require.NoError(t, os.RemoveAll(f.GetDataDirectory(nodeIndex)))
		require.NoError(t, os.CopyFS(f.GetDataDirectory(nodeIndex), os.DirFS(getBackupPath(nodeIndex))))
	})
	session, err := admin.Open(deployment.GetAdminDirectory(f.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, _, err := session.AcceptLoss(f.t.Context(), "")
		require.NoError(t, err)
	}, time.Minute, time.Second)
	require.Eventually(t, func() bool { return f.client.CheckReady() == nil }, time.Minute, 10*time.Millisecond)
	writeHistory(2, 7000, 6000)
	writeHistory(3, 4000)
	writeHistory(5, 3000)
	require.Eventually(t, func() bool {
		history, err := api.NewClient(f.GatewayURL, f.Token).GetLatestState(t.Context(), "H005")
		return err == nil && history.OwedCents == 3000
	}, time.Minute, 10*time.Millisecond)

	f.waitForRows(listTransfers, []string{"H002|1000", "H005|3000"})
	require.Equal(t, []string{"H001|7000|5000", "H004||4000"}, f.queryRows("SELECT claim_id, owed_cents, paid_cents FROM payer.discrepancies ORDER BY claim_id"))
	sums, err := api.NewClient(f.GatewayURL, f.Token).SumPayments(t.Context(), nil)
	require.NoError(t, err)
	var netCents int64
	for _, day := range sums.Periods {
		netCents += day.NetCents
	}
	require.EqualValues(t, 7000+7000+6000+4000+3000, netCents, "the gateway's index has dropped the void records")
	f.queryRows("UPDATE payer.histories SET min_time = DEFAULT WHERE claim_id = 'H001'")
	f.waitForRows(listTransfers, []string{"H001|2000", "H002|1000", "H005|3000"})
}
