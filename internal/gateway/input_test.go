package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

const validClaim = `{"claim_id":"A","attempt":1,"loss_date":"2027-01-03","claimed_cents":482500,` +
	`"coverage":{"type":"auto","limit_cents":2500000,"deductible_cents":50000,"effective_from":"2026-06-01","effective_to":"2027-05-31"},` +
	`"narrative":"Rear-ended."}`

func TestBadInputNamesItsCauseAndChangesNothing(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	for _, test := range []struct{ substring, replacement, expectedField string }{
		{`"attempt":1`, `"attempt":1,"attempt":2`, "attempt"},
		{`"attempt":1`, `"Attempt":1`, "Attempt"},
		{`"attempt":1`, `"attempt":0`, "attempt"},
		{`"attempt":1`, `"note":1`, "note"},
		{`482500`, `-1`, "claimed_cents"},
		{`482500`, `99999999999999999999`, "claimed_cents"},
		{`482500`, `4825.50`, "claimed_cents"},
		{`2500000`, `"2500000"`, "coverage.limit_cents"},
		{`2027-01-03`, `2027-02-30`, "loss_date"},
		{`"A"`, `"A B"`, "claim_id"},
		{`"A"`, `"A~1~2"`, "claim_id"},
		{`Rear-ended.`, "\xff", "narrative"},
	} {
		received := f.sendRequest(http.MethodPost, "/v1/claims", strings.Replace(validClaim, test.substring, test.replacement, 1))
		problem := f.requireProblem(received, http.StatusBadRequest, api.CodeInvalidClaim)
		require.Equal(t, test.expectedField, problem.Field)
		require.Contains(t, problem.Detail, test.expectedField)
	}
	for _, body := range []string{"", "null", "[]", validClaim[:50], validClaim + validClaim} {
		f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims", body), http.StatusBadRequest, api.CodeInvalidClaim)
	}
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claims/A%20B", ""), http.StatusBadRequest, api.CodeInvalidClaim)

	for _, query := range []string{"wait=60", "wait=-1s", "wait=11m", "wait=1s&wait=2s", "wiat=1s"} {
		problem := f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims?"+query, validClaim), http.StatusBadRequest, api.CodeInvalidParameter)
		require.Equal(t, query[:4], problem.Field)
	}
	for _, target := range []string{
		"/v1/decisions?limit=0", "/v1/decisions?outcome=approve", "/v1/decisions?cursor=1", "/v1/status?committee=1",
		"/v1/decisions?since=yesterday", "/v1/decisions?since=2027-02-01T00:00:00Z&until=2027-01-01T00:00:00Z",
		"/v1/queue?cause=abort", "/v1/payments?limit=2001", "/v1/claims/A/audit?attempt=0",
	} {
		f.requireProblem(f.sendRequest(http.MethodGet, target, ""), http.StatusBadRequest, api.CodeInvalidParameter)
	}
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/decisions?after=12", ""), http.StatusBadRequest, api.CodeInvalidCursor)
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claim", ""), http.StatusNotFound, api.CodeUnknownRoute)
	wrongMethod := f.sendRequest(http.MethodPut, "/v1/claims", validClaim)
	f.requireProblem(wrongMethod, http.StatusMethodNotAllowed, api.CodeMethodNotAllowed)
	require.Equal(t, http.MethodPost, wrongMethod.header.Get("Allow"))

	for _, authorization := range []string{"", "Bearer ", "Bearer wrong", "Bearer " + f.Token + "x", "Basic " + f.Token, f.Token} {
		received := f.sendWithAuthorization(authorization, http.MethodPost, "/v1/claims", strings.NewReader(validClaim))
		f.requireProblem(received, http.StatusUnauthorized, api.CodeUnauthorized)
		require.Equal(t, "Bearer", received.header.Get("WWW-Authenticate"))
	}
	for _, path := range []string{"claims/A", "claims/A/latest", "claims/A/history", "claims/A/audit", "decisions", "status", "evidence", "activity"} {
		f.requireProblem(f.sendWithAuthorization("", http.MethodGet, "/v1/"+path, nil), http.StatusUnauthorized, api.CodeUnauthorized)
	}
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/openapi.json", "/console/"} {
		require.Equal(t, http.StatusOK, f.sendWithAuthorization("", http.MethodGet, path, nil).status, path)
	}

	largest := strings.Replace(validClaim, "Rear", strings.Repeat("x", claim.MaxBytes-len(validClaim))+"Rear", 1)
	f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims", largest+" "), http.StatusRequestEntityTooLarge, api.CodeClaimTooLarge)
	chunked := io.MultiReader(strings.NewReader(largest + " "))
	f.requireProblem(f.sendWithAuthorization("Bearer "+f.Token, http.MethodPost, "/v1/claims", chunked), http.StatusRequestEntityTooLarge, api.CodeClaimTooLarge)

	// The refusal must not wait for a body, which this request never sends.
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.GatewayURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "POST /v1/claims HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: 100000\r\n\r\n", f.Token)
	statusLine, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, statusLine, " 413 ")

	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claims/A", ""), http.StatusNotFound, api.CodeNotFound)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodPost, "/v1/claims", largest).status)
	page, err := f.api.ReadFeed(t.Context(), "", 10)
	require.NoError(t, err)
	require.Len(t, page.Results, 1)
}
