package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func (h *handler) receiveRequest() *request {
	return &request{Request: &http.Request{}, ticket: h.arrivals.takeTicket()}
}

// forwardRequest returns the error of beginAdmission, and then lets the next request of the history proceed.
func forwardRequest(r *request) error {
	defer r.ticket.leaveQueue()
	_, cancel, err := r.beginAdmission()
	if err == nil {
		cancel()
	}
	return err
}

func TestSlowUploadKeepsItsPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h handler
		requests := []*request{h.receiveRequest(), h.receiveRequest(), h.receiveRequest(), h.receiveRequest()}
		require.NoError(t, h.assignHistory(requests[0], describeClaimIDs("A")))
		requests[1].ticket.holdDuringUpload(func() {
			require.NoError(t, h.assignHistory(requests[2], describeClaimIDs("A~2")))
			time.Sleep(2 * uploadHoldTimeout)
		})
		require.NoError(t, h.assignHistory(requests[3], describeClaimIDs("A~3")))
		require.NoError(t, h.assignHistory(requests[1], describeClaimIDs("A~1")))
		for _, r := range requests {
			require.Same(t, r.ticket, h.arrivals.histories["A"][0])
			require.NoError(t, forwardRequest(r))
		}
		require.Empty(t, h.arrivals.histories)
		require.Empty(t, h.arrivals.unassigned)
	})
}

func TestOvertakenUploadIsNotForwarded(t *testing.T) {
	for name, testCase := range map[string]struct {
		slow, later requestContent
		expected    error
	}{
		"amendment":              {describeClaimIDs("A~1"), describeClaimIDs("A~2"), errUploadOvertaken},
		"resolution":             {describeResolution("A"), describeClaimIDs("A~2"), errUploadOvertaken},
		"batch":                  {describeClaimIDs("A", "A~1"), describeClaimIDs("A~2"), errUploadOvertaken},
		"original":               {describeClaimIDs("A"), describeClaimIDs("A~1"), nil},
		"repeated original":      {describeClaimIDs("A~1"), describeClaimIDs("A"), nil},
		"batch with an original": {describeClaimIDs("A~1"), describeClaimIDs("A", "A~2"), errUploadOvertaken},
		"other history":          {describeClaimIDs("A~1"), describeClaimIDs("B~2"), nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var h handler
				slow, later := h.receiveRequest(), h.receiveRequest()
				slow.ticket.holdDuringUpload(func() {
					require.NoError(t, h.assignHistory(later, testCase.later))
					require.NoError(t, forwardRequest(later))
				})
				require.NoError(t, h.assignHistory(slow, testCase.slow))
				require.Equal(t, testCase.expected, forwardRequest(slow))
				require.Empty(t, h.arrivals.histories)
			})
		})
	}
}

func TestReceivedBodyHoldsLaterRequestsUntilItsHandlerRuns(t *testing.T) {
	for _, uploadDuration := range []time.Duration{0, 2 * uploadHoldTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var queue arrivalQueue
			first, second := queue.takeTicket(), queue.takeTicket()
			first.holdDuringUpload(func() {
				time.Sleep(uploadDuration)
				first.endUpload()
				second.setHistory("A~2")
				time.Sleep(2 * uploadHoldTimeout)
			})
			first.setHistory("A~1")
			require.Same(t, first, queue.histories["A"][0])
			require.False(t, first.isOvertaken)
		})
	}
}

func TestUploadThatOutlastsABacklogIsOvertakenAtAnyPosition(t *testing.T) {
	for claimID, expected := range map[string]error{"A~2": errUploadOvertaken, "A": nil, "B~2": nil} {
		synctest.Test(t, func(t *testing.T) {
			var h handler
			h.pauses.detectPause()
			time.Sleep(minPauseDuration)
			complete, slow := h.receiveRequest(), h.receiveRequest()
			slow.ticket.holdDuringUpload(func() {
				require.NoError(t, h.assignHistory(complete, describeClaimIDs(claimID)))
				require.NoError(t, forwardRequest(complete))
			})
			require.NoError(t, h.assignHistory(slow, describeClaimIDs("A~1")))
			require.Equal(t, expected, forwardRequest(slow), claimID)
		})
	}
}

func TestUploadThatNamesItsPredecessorIsNeverOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h handler
		slow, repeat := h.receiveRequest(), h.receiveRequest()
		slow.options.PredecessorID = "A~1"
		slow.ticket.holdDuringUpload(func() {
			require.NoError(t, h.assignHistory(repeat, describeClaimIDs("A~1")))
			require.NoError(t, forwardRequest(repeat))
		})
		require.NoError(t, h.assignHistory(slow, describeClaimIDs("A~2")))
		require.NoError(t, forwardRequest(slow))
		require.Empty(t, h.arrivals.unassigned)
	})
}

func TestAmendmentIsNotForwardedDuringTheUploadOfItsOriginal(t *testing.T) {
	var result error
	synctest.Test(t, func(t *testing.T) {
		var h handler
		original := h.receiveRequest()
		original.ticket.holdDuringUpload(func() {
			amendment := h.receiveRequest()
			require.NoError(t, h.assignHistory(amendment, describeClaimIDs("A~1")))
			result = forwardRequest(amendment)
		})
		require.NoError(t, h.assignHistory(original, describeClaimIDs("A")))
		require.NoError(t, forwardRequest(original))
	})
	knownissue.ExpectFailure(t, "amendment-passes-uploading-original.md", func(t testing.TB) { require.Error(t, result) })
}
