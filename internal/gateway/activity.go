package gateway

import "cmp"

// readActivity shows the health of the cluster even during an outage. It omits all claim data while the gateway cannot
// confirm the token.
func (h *handler) readActivity(r *request) (any, error) {
	isHealthOnly, err := r.getBoolean("health_only")
	if err != nil {
		return nil, err
	}
	report := h.monitor.GetReport(isHealthOnly)
	if !h.revocations.hasRecentRead() {
		report.Decisions, report.Events, report.Queue = nil, nil, nil
		report.Error = cmp.Or(report.Error, errRevocationsUnread.Error())
	}
	return report, nil
}
