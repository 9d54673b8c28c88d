package gateway

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/gateway/api"
)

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
	response := api.StatusResponse{
		Status:         status,
		ClusterID:      h.config.ID,
		CommitteeCount: committeeCount,
		ReachableNodes: len(h.client.ListResponsiveNodes()[committee]),
		Nodes:          h.client.ListNodeHealth()[committee],
		Ready:          true,
	}
	if err := h.client.CheckReady(); err != nil {
		response.Ready, response.NotReadyReason = false, err.Error()
	}
	return response, nil
}

func (h *handler) readPolicy(r *request) (any, error) {
	committee, err := r.getInteger("committee", 0, 0, len(h.config.Committees)-1)
	if err != nil {
		return nil, err
	}
	policy, err := h.client.GetPolicy(r.Context(), committee)
	if err != nil {
		return nil, err
	}
	return jsontext.Value(policy.GetDocument()), nil
}

func (h *handler) listEvidence(r *request) (any, error) {
	evidence, err := h.client.ListEvidence(r.Context())
	return api.EvidenceResponse{Evidence: evidence}, err
}
