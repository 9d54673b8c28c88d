package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/verify"
)

// writeSizeRecorder discards the body.
type writeSizeRecorder struct {
	http.ResponseWriter
	totalBytes, maxWriteBytes int
}

func (r *writeSizeRecorder) Write(data []byte) (int, error) {
	r.totalBytes, r.maxWriteBytes = r.totalBytes+len(data), max(r.maxWriteBytes, len(data))
	return len(data), nil
}

// JSON encodes a zero byte as 6 bytes.
func TestLargestAuditFitsItsReservation(t *testing.T) {
	bundle := &verify.AuditBundle{Votes: make([]verify.AuditVote, 13), SecondVotes: make([]verify.AuditVote, 13)}
	for _, vote := range bundle.ListBallots() {
		vote.SetRationale(make([]byte, claim.MaxReplyBytes))
	}
	recorder := &writeSizeRecorder{ResponseWriter: httptest.NewRecorder()}
	require.Equal(t, http.StatusOK, writeResponse(recorder, bundle, nil, auditReadSize*readUnitBytes))
	require.Equal(t, strconv.Itoa(recorder.totalBytes), recorder.Header().Get("Content-Length"))
	require.LessOrEqual(t, len(bundle.ListBallots())*claim.MaxReplyBytes+2*recorder.maxWriteBytes, auditReadSize*readUnitBytes)
}

func TestAuditIsEncodedOnceIfItsRepliesLeaveSpace(t *testing.T) {
	for replyBytes, isBuffered := range map[int]bool{20_000: true, claim.MaxReplyBytes/2 + 1: false} {
		bundle := &verify.AuditBundle{Votes: make([]verify.AuditVote, 2*13)}
		for _, vote := range bundle.ListBallots() {
			vote.SetRationale(bytes.Repeat([]byte("a"), replyBytes))
		}
		byteCount, writeBody, err := prepareBody(bundle, auditReadSize*readUnitBytes)
		require.NoError(t, err)
		bundle.Votes = nil // Only a second encoding shows this.
		var written bytes.Buffer
		require.NoError(t, writeBody(&written))
		require.Equal(t, isBuffered, written.Len() == byteCount, replyBytes)
	}
}
