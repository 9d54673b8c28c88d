package gateway

import (
	"hash/maphash"
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
)

const (
	// A caller may always have minBacklogCount requests that await a read or an admission, and maxBurstCount unless an overload has begun.
	minBacklogCount, maxBurstCount = 128, 2400
	// The processors have spare time if a goroutine runs within maxSchedulingDelay.
	maxSchedulingDelay = 2 * time.Millisecond
	// An overload begins once they have had none for saturationDuration. It ends once at most minLongDelayShare of the last
	// delaySampleCount delays have been long for sheddingDuration, so the occasional long ones of a high load do not prolong it.
	saturationDuration, sheddingDuration = time.Second, 5 * time.Second
	minLongDelayShare, delaySampleCount  = 0.5, 256
	// discardTimeout bounds the read of a refused body, which keeps an HTTP/1.1 connection open.
	discardTimeout = time.Second
)

var errSaturated = api.NewProblem(http.StatusTooManyRequests, api.CodeOverloaded,
	"the gateway's processors are saturated, so it has not examined this request; an earlier one with the same claim may be admitted")

// loadShedder refuses requests before they cost a read of the token or of a quorum. In an overload it accepts one only while
// no other goroutine waits for a processor, as adaptive CoDel does, so the accepted requests finish first.
type loadShedder struct {
	mutex sync.Mutex
	// backlogCounts has no zero values.
	backlogCounts map[callerKey]int
	// saturationStartTime is zero if the last measured scheduling delay was short.
	saturationStartTime, sheddingEndTime time.Time
	longDelayShare                       float64
	measureDelay                         func() time.Duration
}

// callerKey separates the live submissions, the bulk ones and the reads of each token, so that a flood refuses only its own kind.
type callerKey struct {
	authorizationHash    uint64
	isSubmission, isBulk bool
}

var authorizationSeed = maphash.MakeSeed()

func measureSchedulingDelay() time.Duration {
	start := time.Now()
	runtime.Gosched()
	return time.Since(start)
}

// tryAddRequest adds a request to the backlog of caller, unless it must be refused.
func (s *loadShedder) tryAddRequest(caller callerKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backlogCounts[caller] >= minBacklogCount {
		s.mutex.Unlock()
		delay := s.measureDelay()
		s.mutex.Lock()
		if s.recordDelayLocked(delay, s.backlogCounts[caller]) {
			return false
		}
	}
	if s.backlogCounts == nil {
		s.backlogCounts = map[callerKey]int{}
	}
	s.backlogCounts[caller]++
	return true
}

func (s *loadShedder) recordDelayLocked(delay time.Duration, backlogCount int) (isRefused bool) {
	now := time.Now()
	if s.longDelayShare -= s.longDelayShare / delaySampleCount; delay <= maxSchedulingDelay {
		s.saturationStartTime = time.Time{}
		return false
	}
	if s.longDelayShare += 1.0 / delaySampleCount; s.saturationStartTime.IsZero() {
		s.saturationStartTime = now
	}
	isBeyondBurst := backlogCount >= maxBurstCount && now.Sub(s.saturationStartTime) >= saturationDuration
	if s.longDelayShare > minLongDelayShare && (isBeyondBurst || now.Before(s.sheddingEndTime)) {
		s.sheddingEndTime = now.Add(sheddingDuration)
	}
	return now.Before(s.sheddingEndTime) && backlogCount >= minBacklogCount
}

func (s *loadShedder) removeRequest(caller callerKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backlogCounts[caller]--; s.backlogCounts[caller] == 0 {
		delete(s.backlogCounts, caller)
	}
}

// joinBacklog returns errSaturated, or counts r until leaveBacklog.
func (h *handler) joinBacklog(r *request) error {
	caller := callerKey{authorizationHash: maphash.String(authorizationSeed, r.Header.Get("Authorization")), isSubmission: r.ticket != nil}
	caller.isBulk = caller.isSubmission && r.URL.Query().Get("bulk") == "true"
	if h.shedder.tryAddRequest(caller) {
		r.backlogKey = &caller
		return nil
	}
	if caller.isSubmission {
		r.ticket.leaveQueue()
	}
	if caller.isSubmission && r.ProtoMajor == 1 {
		_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(discardTimeout))
		_, _ = io.CopyN(io.Discard, r.Body, claim.MaxRetryBytes+1)
	}
	return errSaturated
}

// leaveBacklog is idempotent. A request calls it before it waits for a decision, which takes no processor time.
func (h *handler) leaveBacklog(r *request) {
	if r.backlogKey != nil {
		h.shedder.removeRequest(*r.backlogKey)
		r.backlogKey = nil
	}
}
