package gateway

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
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
	if download, isDownload := body.(csvDownload); isDownload && err == nil {
		writeDownload(writer, download)
		return http.StatusOK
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
	byteCount, writeBody, err := prepareBody(body)
	if err != nil {
		return writeResponse(writer, nil, err)
	}
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(byteCount+1))
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
	// A failed write means that the caller has gone, and every request is safe to repeat.
	_ = writeBody(deadlineWriter{writer})
	_, _ = io.WriteString(writer, "\n")
	return status
}

// responseChunkBytes must be written within transferTimeout, which takes 18 kbit/s.
const responseChunkBytes = 64 << 10

// deadlineWriter limits the time of each chunk instead of that of the whole body, so a slow link can carry any page.
type deadlineWriter struct{ writer http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (byteCount int, err error) {
	for chunk := range slices.Chunk(data, responseChunkBytes) {
		_ = http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(transferTimeout))
		writtenCount, err := w.writer.Write(chunk)
		if byteCount += writtenCount; err != nil {
			return byteCount, err
		}
	}
	return byteCount, nil
}

// prepareBody returns the size of the JSON encoding of body, and the function that writes it. An audit bundle is
// encoded twice instead of buffered, because faulty replicas choose replies whose encoding is 6 times their size.
func prepareBody(body any) (byteCount int, writeBody func(io.Writer) error, err error) {
	// A problem can quote input that is not UTF-8.
	options := jsontext.AllowInvalidUTF8(true)
	if _, isAudit := body.(*verify.AuditBundle); isAudit {
		var counter byteCounter
		err := json.MarshalWrite(&counter, body, options)
		return int(counter), func(writer io.Writer) error { return json.MarshalWrite(writer, body, options) }, err
	}
	encoded, err := json.Marshal(body, options)
	return len(encoded), func(writer io.Writer) error { _, err := writer.Write(encoded); return err }, err
}

// byteCounter is a writer that only counts.
type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}
