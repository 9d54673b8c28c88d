package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// readinessTimeout lets a gateway that has just reached a quorum read the revocations.
const readinessTimeout = time.Second

// healthResponse is the body of a successful health or readiness check.
var healthResponse = map[string]string{"status": "ok"}

func checkHealth(*request) (any, error) { return healthResponse, nil }

func (h *handler) checkReadiness(r *request) (any, error) {
	// Other parameters are ignored, because some load balancers add their own.
	query := r.URL.Query()
	if query.Has("for") && query.Get("for") != "reads" {
		return nil, newParameterProblem("for", `%q is not "reads"`, query.Get("for"))
	}
	err := h.checkReads(r.Context())
	if err == nil && !query.Has("for") {
		err = h.client.CheckReady()
	}
	if err != nil {
		cause := api.ConvertError(err)
		return nil, api.NewProblem(http.StatusServiceUnavailable, cause.Code, cause.Detail)
	}
	return healthResponse, nil
}

// checkReads returns nil if the gateway can serve everything that needs no model.
func (h *handler) checkReads(ctx context.Context) error {
	if h.serving.Err() != nil {
		return api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable, "the gateway is shutting down")
	}
	// The lookup of a secret that no token has reads everything that a request needs.
	if _, err := h.findToken("", h.readTimeout); !errors.Is(err, deployment.ErrUnknownToken) {
		return h.reportDirectoryFailure(err)
	}
	if err := h.client.CheckReadable(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return h.revocations.waitForRead(ctx, RevocationDelay)
}
