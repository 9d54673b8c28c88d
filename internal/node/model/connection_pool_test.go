package model_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
)

func TestBackupCallAvoidsTheHTTP2ConnectionOfItsPrimaryCall(t *testing.T) {
	requests := make(chan *http.Request, 3)
	replyContext, releaseReplies := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requests <- request
		<-replyContext.Done()
		_, _ = io.WriteString(writer, buildReply(denial).body)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer releaseReplies()
	source := openSettings(t, strings.Replace(defaultSettings, "https://models.invalid", server.URL, 1))
	model.GetTransport(source).TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()

	results := make(chan error, cap(requests))
	startCall := func(isBackup bool) (remoteAddress string) {
		go func() {
			_, err := source.Ask(t.Context(), model.Call{Claim: buildClaim("Dent."), Policy: checker.GetDefaultPolicy(), IsBackup: isBackup})
			results <- err
		}()
		select {
		case request := <-requests:
			require.Equal(t, 2, request.ProtoMajor)
			return request.RemoteAddr
		case err := <-results:
			require.FailNow(t, "a call ended before its reply", "error: %v", err)
			return ""
		}
	}
	primaryAddress, backupAddress := startCall(false), startCall(true)
	require.NotEqual(t, primaryAddress, backupAddress)
	require.Equal(t, backupAddress, startCall(false))
	releaseReplies()
	for range cap(results) {
		require.NoError(t, <-results)
	}
}
