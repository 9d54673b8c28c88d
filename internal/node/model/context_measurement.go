package model

import (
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
)

// contextMeasurement runs one contextSearch in the background. It has no goroutine between a failure and the next call of resumeSearch.
type contextMeasurement struct {
	mutex sync.Mutex
	// endpoint has the latest key, and is nil once other settings have replaced the measured ones.
	endpoint         *endpoint
	search           contextSearch
	isRunning        bool
	retryTime        time.Time
	backOff, timeout time.Duration
	// progress is closed and replaced after each request.
	progress chan struct{}
}

func newContextMeasurement() *contextMeasurement {
	return &contextMeasurement{timeout: initialPaddingTimeout, progress: make(chan struct{})}
}

func (m *contextMeasurement) setEndpoint(e *endpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endpoint, m.retryTime = e, time.Time{}
}

// resumeSearch starts the next request if one is due.
func (m *contextMeasurement) resumeSearch() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.endpoint != nil && m.endpoint.config.ContextTokens == 0 && !m.isRunning && !m.search.isDone && !time.Now().Before(m.retryTime) {
		m.isRunning = true
		go m.advanceSearch(m.endpoint, m.search, m.timeout)
	}
}

func (m *contextMeasurement) advanceSearch(e *endpoint, search contextSearch, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := search.sendNextPadding(ctx, e)
	defer m.resumeSearch()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.progress)
	m.search, m.isRunning, m.progress = search, false, make(chan struct{})
	if search.isDone {
		slog.Info("model context measured", "context_tokens", search.size.TokenCount, "server_truncates", search.size.IsLimit)
	}
	if err == nil {
		return
	}
	if m.backOff == 0 {
		slog.Warn("measuring the model's context failed; long claims wait until a retry succeeds or context_tokens is set", "error", err)
	}
	m.backOff = min(max(2*m.backOff, minMeasurementBackOff), maxMeasurementBackOff)
	m.retryTime = time.Now().Add(m.backOff)
	if failure, isFailure := errors.AsType[*EndpointError](err); isFailure {
		m.retryTime = time.Now().Add(max(m.backOff, min(failure.RetryAfter, time.Minute)))
	} else if ctx.Err() != nil {
		m.timeout = min(4*m.timeout, maxPaddingTimeout)
	}
}

// checkFit waits until the measurement shows that a prompt fits, or has ended.
func (m *contextMeasurement) checkFit(ctx context.Context, promptBytes int, reply Reply) error {
	for {
		m.mutex.Lock()
		err := m.search.size.checkFit(promptBytes, reply)
		if err != nil && m.search.isProvisional() {
			m.search = contextSearch{size: m.search.size}
		}
		isDone, progress, isObsolete := m.search.isDone, m.progress, m.endpoint == nil || m.endpoint.config.ContextTokens > 0
		m.mutex.Unlock()
		switch {
		case err == nil || isDone && !isObsolete:
			return err
		case isObsolete:
			return &EndpointError{Cause: errors.New("model settings changed before the context was measured"), IsTransient: true}
		}
		m.resumeSearch()
		select {
		case <-progress:
		case <-time.After(minMeasurementBackOff):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
