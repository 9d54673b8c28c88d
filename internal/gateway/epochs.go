package gateway

import (
	"math"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/gateway/api"
)

func (h *handler) listEpochs(r *request) (any, error) {
	committee, err := r.getInteger("committee", 0, 0, len(h.config.Committees)-1)
	if err != nil {
		return nil, err
	}
	knownEpoch, err := r.getInteger("after", 0, 0, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	return h.client.ListEpochs(committee, uint32(knownEpoch))
}

// prefersOmittedEpochs reports whether the caller reads the epochs of its certificates from listEpochs.
func (r *request) prefersOmittedEpochs() bool {
	for _, preferences := range r.Header.Values(api.PreferHeader) {
		for preference := range strings.SplitSeq(preferences, ",") {
			if strings.EqualFold(strings.TrimSpace(preference), api.OmitEpochs) {
				return true
			}
		}
	}
	return false
}

// applyEpochPreference returns the options with which the response to r is encoded, and sets the header that names them.
func (h *handler) applyEpochPreference(r *request) []json.Options {
	if !r.prefersOmittedEpochs() || !h.client.HasEpochs() {
		return nil
	}
	r.writer.Header().Set(api.PreferenceAppliedHeader, api.OmitEpochs)
	return []json.Options{api.WithoutEpochs}
}

// capPageLimit lowers limit if each record of the page repeats the epochs.
func (h *handler) capPageLimit(r *request, limit int) int {
	if r.prefersOmittedEpochs() {
		return limit
	}
	return h.client.CapPageLimit(limit)
}
