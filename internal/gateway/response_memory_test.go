package gateway

import (
	"net/http/httptest"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/verify"
)

func newHistoryWithEpochs(recordCount, epochCount int) *client.History {
	epochs := slices.Repeat([]verify.Certificate{{Checkpoint: strings.Repeat("a", 4<<10)}}, epochCount)
	return &client.History{Results: slices.Repeat([]verify.Result{{Certificate: verify.Certificate{Epochs: epochs}}}, recordCount)}
}

func TestResponseWithManyEpochsFitsItsReservation(t *testing.T) {
	const recordCount, bufferLimit = 200, 200 * readUnitBytes
	history, recorder := newHistoryWithEpochs(recordCount, 50), &writeSizeRecorder{ResponseWriter: httptest.NewRecorder()}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	writeResponse(recorder, history, nil, bufferLimit)
	runtime.ReadMemStats(&after)
	require.Equal(t, strconv.Itoa(recorder.totalBytes), recorder.Header().Get("Content-Length"))
	require.Greater(t, recorder.totalBytes, 25*bufferLimit)
	// The total includes the garbage of the encoder.
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 3*bufferLimit)
}

func TestResponseDoesNotDependOnTheBufferLimit(t *testing.T) {
	history := newHistoryWithEpochs(20, 2)
	expected, err := json.Marshal(history)
	require.NoError(t, err)
	for _, bufferLimit := range []int{0, len(expected) - 1, len(expected), 2 * len(expected)} {
		recorder := httptest.NewRecorder()
		writeResponse(recorder, history, nil, bufferLimit)
		require.Equal(t, string(expected)+"\n", recorder.Body.String())
		require.Equal(t, strconv.Itoa(len(expected)+1), recorder.Header().Get("Content-Length"))
	}
}
