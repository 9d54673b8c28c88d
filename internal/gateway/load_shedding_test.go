package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
)

func measureLongDelay() time.Duration { return 2 * maxSchedulingDelay }

func countAcceptedRequests(s *loadShedder, caller callerKey, requestCount int) (acceptedCount int) {
	for range requestCount {
		if s.tryAddRequest(caller) {
			acceptedCount++
		}
	}
	return acceptedCount
}

func TestSaturatedGatewayTakesABurstAndThenOnlyWhatItHasTimeFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, flood := &loadShedder{measureDelay: measureLongDelay}, callerKey{authorizationHash: 1}
		require.Equal(t, maxBurstCount/2, countAcceptedRequests(s, flood, maxBurstCount/2))
		time.Sleep(time.Minute)
		require.Equal(t, maxBurstCount/2, countAcceptedRequests(s, flood, maxBurstCount))
		for range maxBurstCount - minBacklogCount + 1 {
			s.removeRequest(flood)
		}
		require.Equal(t, 1, countAcceptedRequests(s, flood, maxBurstCount), "an overload allows no further burst")
		require.Equal(t, minBacklogCount, countAcceptedRequests(s, callerKey{authorizationHash: 2}, minBacklogCount))

		s.measureDelay = func() time.Duration { return maxSchedulingDelay }
		require.Equal(t, 2*maxBurstCount, countAcceptedRequests(s, flood, 2*maxBurstCount))

		time.Sleep(sheddingDuration)
		s.measureDelay = measureLongDelay
		require.Equal(t, maxBurstCount, countAcceptedRequests(s, flood, maxBurstCount), "a moment of saturation is no overload")
	})
}

func TestOccasionalLongDelaysDoNotProlongAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, caller := &loadShedder{measureDelay: measureLongDelay}, callerKey{}
		countAcceptedRequests(s, caller, maxBurstCount)
		time.Sleep(saturationDuration)
		require.False(t, s.tryAddRequest(caller))
		sampleCount := 0
		s.measureDelay = func() time.Duration {
			time.Sleep(time.Millisecond)
			if sampleCount++; sampleCount%4 == 0 {
				return measureLongDelay()
			}
			return 0
		}
		countAcceptedRequests(s, caller, int((sheddingDuration+time.Second)/time.Millisecond))
		require.Equal(t, 1000, countAcceptedRequests(s, caller, 1000))
	})
}

func TestSaturatedGatewayRefusesAFloodBeforeItReadsTheToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &handler{shedder: loadShedder{measureDelay: measureLongDelay}}
		newRequest := func(method, target, secret string) *request {
			r := &request{Request: httptest.NewRequest(method, target, strings.NewReader("{}")), writer: httptest.NewRecorder()}
			r.Header.Set("Authorization", "Bearer "+secret)
			return r
		}
		joinBacklog := func(r *request) error {
			if r.Method == http.MethodPost {
				r.ticket = (&arrivalQueue{}).takeTicket()
			}
			return h.joinBacklog(r)
		}
		var backlog []*request
		for range maxBurstCount {
			backlog = append(backlog, newRequest(http.MethodPost, "/v1/claims", "flood"))
			require.NoError(t, joinBacklog(backlog[len(backlog)-1]))
		}
		time.Sleep(saturationDuration)

		for _, current := range h.listRoutes() {
			if current.path == "/v1/claims" || current.path == "/v1/amendments" {
				refused := newRequest(http.MethodPost, current.path, "flood")
				_, err := h.callRoute(current, refused)
				require.Equal(t, http.StatusTooManyRequests, api.ConvertError(err).Status)
				require.Equal(t, time.Second, api.ConvertError(err).RetryAfter)
				unreadBody, _ := io.ReadAll(refused.Body)
				require.Empty(t, unreadBody, "an unread body would close the connection")
				require.Empty(t, h.arrivals.unassigned, "a ticket would block the later submissions")
			}
		}
		for _, other := range []*request{
			newRequest(http.MethodPost, "/v1/claims", "other"), newRequest(http.MethodPost, "/v1/claims?bulk=true", "flood"), newRequest(http.MethodGet, "/v1/claims/A", "flood"),
		} {
			require.NoError(t, joinBacklog(other))
			backlog = append(backlog, other)
		}
		for _, r := range backlog {
			h.leaveBacklog(r)
			h.leaveBacklog(r)
		}
		require.Empty(t, h.shedder.backlogCounts)
	})
}
