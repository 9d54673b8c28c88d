package ledger

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// GetReport returns the newest ordered report of replica, which may be nil, and the incarnation that sent it.
// The caller must not change the report.
func (l *Ledger) GetReport(replica int) (report *wire.Report, incarnation uint64) {
	return l.state.Replicas[replica].Report, l.state.Replicas[replica].ReportIncarnation
}

// FindHonestExpiryWatermark returns the highest expiry watermark that f+1 replicas have reported.
func (l *Ledger) FindHonestExpiryWatermark() uint64 {
	values := l.sortWatermarks((*wire.ReplicaState).GetWatermark)
	return values[len(values)-1-l.membership.GetFaultLimit()]
}

// FindLastOpenWindow returns the answer window of the newest open attempt below admissionCount, or 0.
func (l *Ledger) FindLastOpenWindow(admissionCount uint64) (window time.Duration) {
	for open := range l.iterateTallies {
		if open.AdmissionIndex >= admissionCount {
			break
		}
		window = open.policy.GetAnswerWindow()
	}
	return window
}
