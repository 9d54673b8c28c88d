package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/spool"
)

const (
	reloadInterval = time.Second
	// A reply that waits for the measurement of the context checks it every measurementPollInterval.
	measurementPollInterval = 250 * time.Millisecond
)

type reloadable struct {
	path           string
	allowSimulator bool
	client         *http.Client

	mutex        sync.Mutex
	current      *endpoint
	lastLoadTime time.Time
	// lastLoadError is empty after a successful load.
	lastLoadError string
	changeCount   int
	// policy is the one in force, or nil if it is unknown.
	policy atomic.Pointer[checker.Policy]
}

// OpenReloadable returns the model that the Settings file at path describes. It
// reads that file, the prompt and the key again at most once per second; if they
// are invalid then, it logs the error and keeps the previous configuration.
// Unless allowSimulator is set, a reply from `quorate sim serve` is an error.
func OpenReloadable(path string, allowSimulator bool) (Model, error) {
	model := &reloadable{path: path, allowSimulator: allowSimulator, client: newHTTPClient()}
	if _, err := model.loadEndpointLocked(); err != nil {
		return nil, fmt.Errorf("model settings %s: %w", path, err)
	}
	return model, nil
}

// Ask returns a reply only once the measurement shows that its prompt fits, or has ended.
func (r *reloadable) Ask(ctx context.Context, call Call) (Reply, error) {
	asked, startTime := r.getEndpoint(), time.Now()
	buffer := spool.GetBuffer(ctx)
	reply, promptBytes, err := asked.requestCompletion(spool.NewContext(ctx, buffer), call)
	if err != nil {
		return reply, err
	}
	exchange := measureExchange(promptBytes, reply)
	buffer.Store(reply.Text)
	reply.Text = nil
	fitError := r.waitUntilFit(ctx, asked, startTime, call.Expiry, exchange)
	if reply.Text, err = buffer.Load(nil); err != nil {
		return reply, newPartialReplyError(err)
	}
	return reply, fitError
}

// waitUntilFit takes the endpoint, the start and the Expiry of the call that has had exchange.
func (r *reloadable) waitUntilFit(ctx context.Context, asked *endpoint, startTime time.Time, expiry time.Duration, exchange exchangeSize) error {
	for {
		// The key of asked may have been replaced.
		current := r.getEndpoint()
		if current.measurement == asked.measurement {
			asked = current
		}
		size, isFinal, err := asked.measurement.checkFit(exchange)
		if err == nil {
			query := fitQuery{exchange: exchange, size: size, startTime: startTime, isRecentlyMeasured: asked.measurement.isRecentlyMeasured()}
			if asked == current {
				query.maxDuration = computeMaxCallDuration(expiry, &asked.config.CallSettings)
			}
			if isFinal, err = asked.measurement.recheck.checkFit(asked, query); isFinal {
				return err
			}
		} else if asked == current {
			asked.measurement.resumeSearch(asked, true)
		}
		switch {
		case asked != current:
			return newPartialReplyError(errors.New("model settings changed during a call whose prompt may not fit"))
		case isFinal:
			return err
		case !delay.Sleep(ctx, measurementPollInterval):
			return ctx.Err()
		}
	}
}

func (r *reloadable) GetCallSettings() CallSettings { return r.getEndpoint().config.CallSettings }

func (r *reloadable) IsStreaming() bool { return r.getEndpoint().config.Stream }

func (r *reloadable) GetBaseURL() string { return r.getEndpoint().config.BaseURL }

func (r *reloadable) TakeRecheckCharge() Charge { return r.getEndpoint().usage.takeRechecks() }

func (r *reloadable) EstimateTokenCount(call Call) int { return r.getEndpoint().estimateCharge(call) }

func (r *reloadable) RefreshSettings(policy *checker.Policy) (changeCount int, err error) {
	r.policy.Store(policy)
	current := r.getEndpoint()
	current.measurement.resumeSearch(current, false)
	if policy != nil {
		_, err = current.getPrompt(policy)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changeCount, err
}

func (r *reloadable) getEndpoint() *endpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.lastLoadTime) < reloadInterval {
		return r.current
	}
	hasChanged, err := r.loadEndpointLocked()
	if err == nil {
		r.lastLoadError = ""
	} else if err.Error() != r.lastLoadError {
		r.lastLoadError = err.Error()
		slog.Error("model settings are invalid; the previous settings remain in effect", "path", r.path, "error", err)
	}
	if hasChanged {
		r.changeCount++
		slog.Info("model settings reloaded", "path", r.path, "model", r.current.config.Model, "prompt_version", r.current.config.PromptVersion)
	}
	return r.current
}

func (r *reloadable) loadEndpointLocked() (hasChanged bool, err error) {
	r.lastLoadTime = time.Now()
	config, err := loadConfiguration(r.path)
	if err != nil || (r.current != nil && reflect.DeepEqual(config, r.current.config)) {
		return false, err
	}
	loaded, err := newEndpoint(config, r.client, r.allowSimulator)
	// At the first load the policy is unknown, and another one may refuse a valid template.
	if err == nil && r.current != nil {
		_, err = loaded.getPrompt(cmp.Or(r.policy.Load(), checker.GetDefaultPolicy()))
	}
	if err != nil {
		return false, err
	}
	if previous := r.current; previous != nil && hasSameServer(previous.config.Settings, config.Settings) {
		loaded.usage, loaded.measurement = previous.usage, previous.measurement
	}
	r.current = loaded
	return true, nil
}

// hasSameServer reports whether two settings differ at most in their limits on calls.
func hasSameServer(previous, next Settings) bool {
	hasSameContext := previous.ContextTokens == next.ContextTokens
	previous.CallSettings = next.CallSettings
	return hasSameContext && reflect.DeepEqual(previous, next)
}
