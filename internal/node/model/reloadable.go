package model

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/checker"
)

const (
	reloadInterval = time.Second
	// An HTTP/2 connection gets a ping after a silence of pingTimeout, and is closed after another.
	pingTimeout = 5 * time.Second
	// After listInterval without a request, a node asks for the list of models, which needs no quota.
	listInterval = 18 * time.Second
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
	// listStatus is the HTTP status of the last list of models, or 0 if its request failed.
	listStatus      int
	lastRequestTime time.Time
	// policy is the one in force, or nil if it is unknown.
	policy atomic.Pointer[checker.Policy]
}

// OpenReloadable returns the model that the Settings file at path describes. It
// reads that file, the prompt and the key again at most once per second; if they
// are invalid then, it logs the error and keeps the previous configuration.
// Unless allowSimulator is set, a reply from `quorate sim serve` is an error.
func OpenReloadable(path string, allowSimulator bool) (Model, error) {
	model := &reloadable{path: path, allowSimulator: allowSimulator, client: newHTTPClient(), listStatus: http.StatusOK, lastRequestTime: time.Now()}
	if _, err := model.loadEndpointLocked(); err != nil {
		return nil, fmt.Errorf("model settings %s: %w", path, err)
	}
	return model, nil
}

func (r *reloadable) Ask(ctx context.Context, call Call) (Reply, error) {
	r.mutex.Lock()
	r.lastRequestTime = time.Now()
	r.mutex.Unlock()
	return r.getEndpoint().askModel(ctx, call)
}

func (r *reloadable) GetCallSettings() CallSettings { return r.getEndpoint().config.CallSettings }

func (r *reloadable) EstimateTokenCount(call Call) int { return r.getEndpoint().estimateCharge(call) }

func (r *reloadable) RefreshSettings(policy *checker.Policy) (changeCount int, err error) {
	r.policy.Store(policy)
	current := r.getEndpoint()
	current.measurement.resumeSearch()
	if policy != nil {
		_, err = current.getPrompt(policy)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.lastRequestTime) >= listInterval {
		r.lastRequestTime = time.Now()
		go r.checkModelList(current)
	}
	return r.changeCount, err
}

// checkModelList counts only a change of the status, because some healthy servers have no such list.
func (r *reloadable) checkModelList(e *endpoint) {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	status := 0
	if response, err := e.sendRequest(ctx, http.MethodGet, "models", nil); err == nil {
		status = response.StatusCode
		_ = response.Body.Close() // Only the status matters.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if status != r.listStatus {
		r.listStatus, r.changeCount = status, r.changeCount+1
	}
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
	} else if previous != nil {
		previous.measurement.setEndpoint(nil)
	}
	loaded.measurement.setEndpoint(loaded)
	r.current = loaded
	return true, nil
}

// hasSameServer reports whether two settings differ at most in their limits.
func hasSameServer(previous, next Settings) bool {
	previous.CallSettings = next.CallSettings
	return reflect.DeepEqual(previous, next)
}
