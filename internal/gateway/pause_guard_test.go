package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func describeClaimIDs(claimIDs ...string) requestContent {
	var subjects []*claim.Claim
	for _, claimID := range claimIDs {
		subjects = append(subjects, &claim.Claim{Terms: claim.Terms{ID: claimID}})
	}
	return describeClaims(subjects...)
}

func changeBody(content requestContent) requestContent {
	content.bodyDigest[0]++
	return content
}

// submitAfterPause returns the errors of requests that the gateway reads in the order of contents.
func (h *handler) submitAfterPause(pause time.Duration, contents ...requestContent) []error {
	h.pauses.detectPause()
	time.Sleep(pause)
	results := make([]error, len(contents))
	var requests sync.WaitGroup
	for index, content := range contents {
		requests.Go(func() {
			r := &request{ticket: h.arrivals.takeTicket(), bodyDigest: content.bodyDigest}
			defer r.ticket.leaveQueue()
			results[index] = h.assignHistory(r, content)
		})
		time.Sleep(pauseCheckInterval)
	}
	for range maxBacklogDuration / pauseCheckInterval {
		h.pauses.detectPause()
		time.Sleep(pauseCheckInterval)
	}
	requests.Wait()
	return results
}

func TestPauseRefusesOnlySubmissionsOfUnknownOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			h        handler
			contents []requestContent
		)
		for _, claimID := range []string{"A", "A~1", "A~2", "B", "B~1", "B~1"} {
			contents = append(contents, describeClaimIDs(claimID))
		}
		require.Equal(t, []error{nil, errOrderUnknown, errOrderUnknown, nil, nil, nil}, h.submitAfterPause(time.Minute, contents...))
		require.Equal(t, make([]error, len(contents)), h.submitAfterPause(minPauseDuration-time.Millisecond, contents...))
		require.Empty(t, h.pauses.groups)
	})
}

func TestPauseGuardCoversEveryKindOfSubmission(t *testing.T) {
	bothRefused := []error{errOrderUnknown, errOrderUnknown}
	for name, testCase := range map[string]struct {
		first, second requestContent
		expected      []error
	}{
		"original after its amendment":    {describeClaimIDs("A~1"), describeClaimIDs("A"), []error{errOrderUnknown, nil}},
		"original after its resolution":   {describeResolution("A"), describeClaimIDs("A"), []error{errOrderUnknown, nil}},
		"overturn and amendment":          {describeResolution("A~2"), describeClaimIDs("A~1"), bothRefused},
		"overturn with an amendment's ID": {describeResolution("A~1"), describeClaimIDs("A~1"), bothRefused},
		"batches with one first line":     {describeClaimIDs("A~1", "A~3"), describeClaimIDs("A~1", "A~2"), bothRefused},
		"two amendments with one ID":      {describeClaimIDs("A~1"), changeBody(describeClaimIDs("A~1")), bothRefused},
		"two resolutions with one ID":     {describeResolution("A"), changeBody(describeResolution("A")), bothRefused},
		"repeated batch":                  {describeClaimIDs("A~1", "A~2"), describeClaimIDs("A~1", "A~2"), []error{nil, nil}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var h handler
				require.Equal(t, testCase.expected, h.submitAfterPause(time.Minute, testCase.first, testCase.second))
				require.Empty(t, h.pauses.groups)
			})
		})
	}
}

func TestPauseRefusesConflictingOriginals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h handler
		original, amendment := describeClaimIDs("A"), describeClaimIDs("A~1")
		require.Equal(t, []error{errOrderUnknown, errOrderUnknown}, h.submitAfterPause(time.Minute, original, changeBody(original)))
		require.Equal(t, []error{errOrderUnknown, errOrderUnknown, errOrderUnknown}, h.submitAfterPause(time.Minute, original, changeBody(original), amendment))
		require.Equal(t, []error{nil, nil, nil}, h.submitAfterPause(time.Minute, original, original, amendment))
		require.Empty(t, h.pauses.groups)
	})
}

func TestPauseGuardComparesTicketsOfOriginalAndAmendment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h handler
		h.pauses.detectPause()
		time.Sleep(minPauseDuration)
		amendment, original := h.receiveRequest(), h.receiveRequest()
		originalResult := make(chan error, 1)
		go func() { originalResult <- h.assignHistory(original, describeClaimIDs("A")) }()
		synctest.Wait()
		require.Equal(t, error(errOrderUnknown), h.assignHistory(amendment, describeClaimIDs("A~1")))
		require.NoError(t, <-originalResult)
	})
}

func TestPauseGuardCoversARequestThatIsParsedAfterTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h handler
		h.pauses.detectPause()
		time.Sleep(minPauseDuration)
		first, second := h.receiveRequest(), h.receiveRequest()
		firstResult := make(chan error, 1)
		go func() { firstResult <- h.assignHistory(first, describeClaimIDs("A~2")) }()
		for range maxBacklogDuration / pauseCheckInterval {
			h.pauses.detectPause()
			time.Sleep(pauseCheckInterval)
		}
		require.Equal(t, error(errOrderUnknown), h.assignHistory(second, describeClaimIDs("A~1")))
		require.Equal(t, error(errOrderUnknown), <-firstResult)
	})
}
