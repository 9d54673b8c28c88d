package gateway

import (
	"io"
	"net"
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

// writeResponse writes the problem for err, or else body, and returns the status. It buffers at most bufferLimit bytes.
func writeResponse(writer http.ResponseWriter, body any, err error, bufferLimit int, encoding ...json.Options) int {
	header := writer.Header()
	if _, isEmpty := body.(noContent); isEmpty && err == nil {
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
	byteCount, writeBody, err := prepareBody(body, bufferLimit, encoding...)
	if err != nil {
		return writeResponse(writer, nil, err, bufferLimit)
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

// prepareBody returns the size of the JSON encoding of body, and the function that writes it. An encoding above bufferLimit
// bytes is made twice instead of buffered. No reservation can cover it, because each certificate repeats all epochs,
// and faulty replicas choose replies whose encoding is 6 times their size.
func prepareBody(body any, bufferLimit int, encoding ...json.Options) (byteCount int, writeBody func(io.Writer) error, err error) {
	// A problem can quote input that is not UTF-8.
	options := json.JoinOptions(append(encoding, jsontext.AllowInvalidUTF8(true))...)
	if bundle, isAudit := body.(*verify.AuditBundle); isAudit {
		bufferLimit = min(bufferLimit, computeUnusedReplyBytes(bundle))
	}
	buffer := boundedBuffer{limit: bufferLimit}
	err = json.MarshalWrite(&buffer, body, options)
	return buffer.byteCount, func(writer io.Writer) error {
		if buffer.byteCount > buffer.limit {
			return json.MarshalWrite(writer, body, options)
		}
		_, err := buffer.chunks.WriteTo(writer)
		return err
	}, err
}

// computeUnusedReplyBytes returns the part of an audit's reservation for replies that those of bundle leave.
func computeUnusedReplyBytes(bundle *verify.AuditBundle) int {
	byteCount := auditReplyBytes
	for _, vote := range bundle.ListBallots() {
		if byteCount -= len(vote.RationaleBytes); vote.Rationale != nil {
			byteCount -= len(*vote.Rationale)
		}
	}
	return byteCount
}

// boundedBuffer counts the bytes that are written to it. It holds them as long as they do not exceed limit.
type boundedBuffer struct {
	limit, byteCount int
	chunks           net.Buffers
}

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if b.byteCount += len(data); b.byteCount > b.limit {
		b.chunks = nil
		return len(data), nil
	}
	// The encoder writes about 4 KB at a time, and each chunk costs a system call.
	if last := len(b.chunks) - 1; last >= 0 && len(b.chunks[last])+len(data) <= cap(b.chunks[last]) {
		b.chunks[last] = append(b.chunks[last], data...)
	} else {
		b.chunks = append(b.chunks, append(make([]byte, 0, max(len(data), min(b.byteCount, responseChunkBytes))), data...))
	}
	return len(data), nil
}
