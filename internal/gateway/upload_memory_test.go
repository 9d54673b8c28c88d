package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// The gateway sends 100 Continue when it starts to buffer a body.
func TestConcurrentUploadsOfOneTokenAreBounded(t *testing.T) {
	const maxBufferedBytes = 128 << 20
	f := newFixture(t, testcluster.Options{})
	secret := f.addToken("intake", deployment.ScopeSubmit)
	f.decideClaim(newClaim("A", 1, denyNarrative))
	for bufferedBytes := 0; bufferedBytes <= maxBufferedBytes; bufferedBytes += api.MaxAmendmentsBytes {
		connection, err := net.Dial("tcp", strings.TrimPrefix(f.GatewayURL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "POST /v1/amendments HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
			secret, api.MaxAmendmentsBytes)
		require.NoError(t, err)
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		expectedStatus := " 100 "
		if bufferedBytes == maxBufferedBytes {
			expectedStatus = " 429 "
		}
		require.Contains(t, statusLine, expectedStatus)
	}
	received := f.sendRequest(http.MethodPost, "/v1/amendments", string(newClaim("A~1", 1, denyNarrative).Encode()))
	require.Equal(t, http.StatusOK, received.status, "another token is not affected")
}
