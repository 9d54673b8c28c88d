package model

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

const (
	minMeasurementBackOff, maxMeasurementBackOff = time.Second, 16 * time.Second
	// A lost padded prompt is repeated within 30 s. The timeout quadruples whenever it expires, because a server without a GPU takes minutes.
	initialPaddingTimeout, maxPaddingTimeout = 20 * time.Second, 20 * time.Minute
	// A server can change, so a result that is older than resultLifetime is tested again before it decides a doubtful case.
	resultLifetime = 10 * time.Minute
)

// paddingSchedule spaces the repetitions of a padded prompt. Its zero value has had no failure.
type paddingSchedule struct {
	retryTime        time.Time
	backOff, timeout time.Duration
}

func (s *paddingSchedule) getTimeout() time.Duration { return cmp.Or(s.timeout, initialPaddingTimeout) }

func (s *paddingSchedule) isDue() bool { return !time.Now().Before(s.retryTime) }

func (s *paddingSchedule) recordFailure(err error) {
	s.backOff = min(max(2*s.backOff, minMeasurementBackOff), maxMeasurementBackOff)
	s.retryTime = time.Now().Add(s.backOff)
	if failure, isFailure := errors.AsType[*EndpointError](err); isFailure {
		s.retryTime = time.Now().Add(max(s.backOff, min(failure.RetryAfter, time.Minute)))
	} else if errors.Is(err, context.DeadlineExceeded) {
		s.timeout = min(4*s.getTimeout(), maxPaddingTimeout)
	}
}

// contextMeasurement runs one contextSearch in the background, with a goroutine only for the duration of a request.
type contextMeasurement struct {
	mutex     sync.Mutex
	search    contextSearch
	isRunning bool
	schedule  paddingSchedule
	// endTime is that of the search, and zero for a declared context.
	endTime time.Time
	recheck *contextRecheck
}

// newContextMeasurement returns a finished measurement unless declaredTokens is 0.
func newContextMeasurement(declaredTokens int) *contextMeasurement {
	search := contextSearch{size: ContextSize{TokenCount: declaredTokens, IsLimit: declaredTokens > 0}, isDone: declaredTokens > 0}
	return &contextMeasurement{search: search, recheck: newContextRecheck()}
}

// resumeSearch starts the next request to e if one is due. isAwaited is true if a reply waits for the result.
func (m *contextMeasurement) resumeSearch(e *endpoint, isAwaited bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isRunning && !m.search.isDone && (isAwaited || m.search.errorCount < maxErrorCount) && m.schedule.isDue() {
		m.isRunning = true
		go m.advanceSearch(e, m.search, m.schedule.getTimeout())
	}
}

func (m *contextMeasurement) advanceSearch(e *endpoint, search contextSearch, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := search.sendNextPadding(ctx, e)
	if err == nil {
		defer m.resumeSearch(e, false)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.search, m.isRunning = search, false; search.isDone {
		m.endTime = time.Now()
		slog.Info("model context measured", "context_tokens", search.size.TokenCount, "server_truncates", search.size.IsLimit)
	}
	if err == nil {
		return
	}
	if m.schedule.backOff == 0 {
		slog.Warn("measuring the model's context failed; long claims wait until a retry succeeds or context_tokens is set", "error", err)
	}
	m.schedule.recordFailure(err)
}

// checkFit returns an error unless the measurement shows that a prompt fits. That error can end unless isFinal.
func (m *contextMeasurement) checkFit(exchange exchangeSize) (size ContextSize, isFinal bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isOld := m.search.isDone && !m.endTime.IsZero() && time.Since(m.endTime) >= resultLifetime
	if err = m.search.size.checkFit(exchange); err != nil && (isOld || m.search.isProvisional()) {
		m.search = contextSearch{size: m.search.size}
	}
	return m.search.size, m.search.isDone, err
}

// isRecentlyMeasured is false for a declared context. A search that still runs counts as recent.
func (m *contextMeasurement) isRecentlyMeasured() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.search.isDone || time.Since(m.endTime) < resultLifetime
}
