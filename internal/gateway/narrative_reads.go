package gateway

import (
	"net/http"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/gateway/accesslog"
	"github.com/lorvane/quorate/internal/gateway/api"
)

var errAccessLogFailure = api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable,
	"the gateway cannot write "+accesslog.FileName+", and so returns no narrative; its own log has the cause")

// logNarrativeReads records r.narrativeIDs in the access log. After an error, the response must be withheld.
func (h *handler) logNarrativeReads(r *request, current route) error {
	if len(r.narrativeIDs) == 0 {
		return nil
	}
	entry := accesslog.Entry{Time: time.Now().UTC(), Reader: r.token.Name, Address: r.RemoteAddr, Route: current.path, ClaimIDs: r.narrativeIDs}
	_, err := stallguard.RunWithTimeout(&h.accessLogGuard, h.getFinalStepTimeout(r), func() (struct{}, error) {
		return struct{}{}, accesslog.AppendEntry(h.directory, entry)
	})
	if err != nil {
		h.failureLog.Do(func() { h.logger.Error("cannot write the access log, so no narrative is returned", "error", err) })
		return errAccessLogFailure
	}
	return nil
}
