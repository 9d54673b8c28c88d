package batch

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

func (*fakeGateway) CheckSubmissionRoute(context.Context) error { return api.ErrUnreachable }

// submitThroughFirewall submits the claims A, B and C. The firewall answers B, or every request, with status and
// body. For status 0 it closes the connection.
func submitThroughFirewall(t *testing.T, status int, body string, blocksAll bool) (rowErrors []error, err error) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		switch subject, err := claim.Parse(content); {
		case blocksAll || err == nil && subject.ID == "B":
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, body)
		case err != nil:
			writer.WriteHeader(http.StatusBadRequest)
			_ = json.MarshalWrite(writer, api.ConvertError(err))
		default:
			_ = json.MarshalWrite(writer, verify.Result{Decision: claim.Decision{ClaimID: subject.ID}})
		}
	}))
	defer server.Close()
	gateway := api.NewClient(server.URL, "token")
	defer gateway.Close()
	err = Submit(t.Context(), gateway, readLines(formatJSON("A"), formatJSON("B"), formatJSON("C")), SubmitOptions{Concurrency: 1}, func(outcome Outcome) error {
		rowErrors = append(rowErrors, outcome.Err)
		return nil
	})
	return rowErrors, err
}

func TestResponseOfAnIntermediaryFailsOnlyItsRow(t *testing.T) {
	for _, status := range []int{0, 200, 202, 302, 400, 401, 403, 406, 413, 429, 500, 502} {
		for _, body := range []string{"<h1>Blocked</h1>", `{"code":"blocked"}`} {
			rowErrors, err := submitThroughFirewall(t, status, body, false)
			require.NoError(t, err, "%d %s", status, body)
			require.ErrorIs(t, rowErrors[1], errRowBlocked, "%d %s", status, body)
			require.Equal(t, []error{nil, rowErrors[1], nil}, rowErrors)

			rowErrors, err = submitThroughFirewall(t, status, body, true)
			require.Error(t, err, "%d %s for every request stops the run", status, body)
			require.Empty(t, rowErrors)
		}
	}
}
