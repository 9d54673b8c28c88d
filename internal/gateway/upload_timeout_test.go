package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
)

func TestUploadThatTimesOutIsNotAnInvalidClaim(t *testing.T) {
	for cause, expectedStatus := range map[error]int{os.ErrDeadlineExceeded: http.StatusServiceUnavailable, io.ErrUnexpectedEOF: http.StatusBadRequest} {
		r := &request{
			Request: httptest.NewRequest(http.MethodPost, "/v1/claims", iotest.ErrReader(cause)),
			writer:  httptest.NewRecorder(), bodyReservation: t.Context(), ticket: new(arrivalQueue).takeTicket(),
		}
		_, err := r.readClaim()
		require.Equal(t, expectedStatus, api.ConvertError(err).Status)
	}
}
