package gateway

import (
	"net/http"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// healthResponse is the body of a successful health or readiness check.
var healthResponse = map[string]string{"status": "ok"}

func (h *handler) readStatus(r *request) (any, error) {
	committeeCount := len(h.config.Committees)
	committee, err := r.getInteger("committee", 0, 0, committeeCount-1)
	if err != nil {
		return nil, err
	}
	status, err := h.client.GetCommitteeStatus(r.Context(), committee)
	if err != nil {
		return nil, err
	}
	return api.StatusResponse{
		Status:         status,
		ClusterID:      h.config.ID,
		CommitteeCount: committeeCount,
		ReachableNodes: len(h.client.ListResponsiveNodes()[committee]),
	}, nil
}

func (h *handler) listEvidence(r *request) (any, error) {
	evidence, err := h.client.ListEvidence(r.Context())
	return api.EvidenceResponse{Evidence: evidence}, err
}

func checkHealth(*request) (any, error) { return healthResponse, nil }

func (h *handler) checkReadiness(*request) (any, error) {
	if h.serving.Err() != nil || !h.client.IsReady() {
		return nil, api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable, "the gateway is shutting down or does not reach a quorum of every committee")
	}
	return healthResponse, nil
}
