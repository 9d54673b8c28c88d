package gateway

import (
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// noContent is the body of a 204 response.
type noContent struct{}

// writeResponse writes the problem for err, or else body, and returns the status.
func writeResponse(writer http.ResponseWriter, body any, err error) int {
	header := writer.Header()
	if _, isEmpty := body.(noContent); isEmpty {
		writer.WriteHeader(http.StatusNoContent)
		return http.StatusNoContent
	}
	status, contentType := http.StatusOK, "application/json"
	if pending, isPending := body.(*api.PendingResponse); isPending {
		status = http.StatusAccepted
		header.Set("Location", "/v1/claims/"+pending.ClaimID)
	}
	if err != nil {
		problem := api.ConvertError(err)
		body, status, contentType = problem, problem.Status, api.ProblemContentType
		if problem.RetryAfter > 0 {
			header.Set("Retry-After", strconv.Itoa(int(problem.RetryAfter.Seconds())))
		}
		if status == http.StatusUnauthorized {
			header.Set("WWW-Authenticate", "Bearer")
		}
	}
	// A problem can quote input that is not UTF-8.
	encoded, err := json.Marshal(body, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return writeResponse(writer, nil, err)
	}
	encoded = append(encoded, '\n')
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(encoded)))
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	writer.WriteHeader(status)
	// A failed write means that the caller has gone, and every request is safe to repeat.
	_, _ = writer.Write(encoded)
	return status
}
