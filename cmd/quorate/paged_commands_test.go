package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// scriptedPage is the response to one request. An empty body stands for status 503.
type scriptedPage struct{ expectedCursor, body string }

func serveScriptedPages(t *testing.T, pages ...scriptedPage) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		index := int(requestCount.Add(1) - 1)
		switch {
		case !assert.Less(t, index, len(pages)) || !assert.Equal(t, pages[index].expectedCursor, request.URL.Query().Get("after")):
			writer.WriteHeader(http.StatusBadRequest)
		case pages[index].body == "":
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			fmt.Fprint(writer, pages[index].body)
		}
	}))
	t.Cleanup(func() {
		server.Close()
		assert.EqualValues(t, len(pages), requestCount.Load())
	})
	t.Setenv("QUORATE_GATEWAY", server.URL)
	t.Setenv("QUORATE_TOKEN", "token")
}

func TestExportRetriesAPage(t *testing.T) {
	serveScriptedPages(t, scriptedPage{"", `{"lines": [{"index": 0}], "cursor": "next"}`}, scriptedPage{"next", ""}, scriptedPage{"next", `{"lines": [{"index": 1}]}`})
	output, err := executeCommandLine(t, "", "export", "--claims")
	require.NoError(t, err)
	require.Equal(t, "{\"index\":0}\n{\"index\":1}\n", output)
}

func TestPaymentsRetriesAPageAndEndsWhileTheLogGrows(t *testing.T) {
	serveScriptedPages(t,
		scriptedPage{"now", `{"cursor": "v2.ab.9-aa.10-bb"}`},
		scriptedPage{"", `{"payments": [{"claim_id": "FIRST"}], "cursor": "v2.ab.12-cc.9-dd"}`},
		scriptedPage{"v2.ab.12-cc.9-dd", ""},
		scriptedPage{"v2.ab.12-cc.9-dd", `{"payments": [{"claim_id": "SECOND"}], "cursor": "v2.ab.13-ee.11-ff"}`})
	output, err := executeCommandLine(t, "", "payments")
	require.NoError(t, err)
	require.Regexp(t, `^CLAIM.*\nFIRST.*\nSECOND.*\n$`, output)
}

func TestPaymentsShrinksAPageAfterAnIncompleteResponse(t *testing.T) {
	const body = `{"payments": [{"claim_id": "FIRST"}], "cursor": "v2.ab.9-aa"}`
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
		if request.URL.Query().Get("limit") == fmt.Sprint(api.MaxFeedLimit) {
			fmt.Fprint(writer, body[:len(body)/2])
		} else {
			fmt.Fprint(writer, body)
		}
	}))
	defer server.Close()
	t.Setenv("QUORATE_GATEWAY", server.URL)
	t.Setenv("QUORATE_TOKEN", "token")
	output, err := executeCommandLine(t, "", "payments", "--retry-timeout", "10s")
	require.NoError(t, err)
	require.Regexp(t, `^CLAIM.*\nFIRST.*\n$`, output)
}

func TestPagedCommandsAwaitAGatewayThatStopsBetweenPages(t *testing.T) {
	for _, name := range []string{"export", "payments"} {
		server := httptest.NewUnstartedServer(nil)
		server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			server.Listener.Close()
			writer.Header().Set("Connection", "close")
			fmt.Fprint(writer, `{"cursor": "next"}`)
		})
		server.Start()
		t.Cleanup(server.Close)
		t.Setenv("QUORATE_GATEWAY", server.URL)
		t.Setenv("QUORATE_TOKEN", "token")
		_, err := executeCommandLine(t, "", name, "--retry-timeout", "1ms")
		require.ErrorContains(t, err, "no request succeeded within the retry timeout", name)
	}
}

func TestPaymentsConfirmsARecoveryAndThenWaitsAgain(t *testing.T) {
	const emptyPage = `{"cursor": "v2.ab.9-aa"}`
	serveScriptedPages(t, scriptedPage{"now", emptyPage}, scriptedPage{"v2.ab.9-aa", ""}, scriptedPage{"v2.ab.9-aa", emptyPage},
		scriptedPage{"v2.ab.9-aa", `{"payments": [{"claim_id": "FIRST"}], "cursor": "v2.ab.10-bb"}`})
	output, err := executeCommandLine(t, "", "payments", "--after", "now", "--wait", "10m")
	require.NoError(t, err)
	require.Contains(t, output, "FIRST")
}

func TestPaymentsWaitsLongerThanOneRequest(t *testing.T) {
	serveScriptedPages(t, scriptedPage{"now", `{"cursor": "v2.ab.9-aa"}`}, scriptedPage{"v2.ab.9-aa", `{"cursor": "v2.ab.10-bb"}`},
		scriptedPage{"v2.ab.10-bb", `{"payments": [{"claim_id": "FIRST"}], "cursor": "v2.ab.11-cc"}`})
	output, err := executeCommandLine(t, "", "payments", "--after", "now", "--wait", "1h")
	require.NoError(t, err)
	require.Contains(t, output, "FIRST")
}
