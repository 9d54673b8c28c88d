package ledger

import (
	"strings"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// executeReport keeps the report of the author's highest round. The watermarks never decrease, and
// cannot pass an attempt that has not been admitted yet.
func (e *execution) executeReport(delivered *block.Block, report *wire.Report) {
	author := e.state.Replicas[delivered.Author]
	if delivered.Round <= author.ReportRound {
		return
	}
	e.executeCapacityReport(author, report)
	if delivered.Incarnation != author.ReportIncarnation && !author.Timeliness.GetClearedByRestart() {
		// A restarted replica must not wait for the next claim to appear responsive again.
		author.MissedExpiryCount = 0
		e.clearMisses(author, author.Timeliness.GetSlow())
		if e.GetRules().Voting.ClearsMissesOnce && author.Report != nil {
			author.Timeliness.ClearedByRestart = true
		}
	}
	author.ReportRound, author.ReportIncarnation = delivered.Round, delivered.Incarnation
	version := report.SoftwareVersion[:min(len(report.SoftwareVersion), e.GetRules().Voting.MaxSoftwareVersionBytes)]
	// The copy drops unknown fields, and does not retain the block.
	author.Report = &wire.Report{
		WindowWatermark:      max(author.Report.GetWindowWatermark(), min(report.WindowWatermark, e.state.AdmissionCount)),
		RevoteWatermark:      max(author.Report.GetRevoteWatermark(), min(report.RevoteWatermark, e.state.AdmissionCount)),
		UnreachableMask:      report.UnreachableMask,
		AbsentMask:           report.AbsentMask & report.UnreachableMask,
		UnixMilliseconds:     report.UnixMilliseconds,
		MaxRulesVersion:      report.MaxRulesVersion,
		SoftwareVersion:      strings.Clone(strings.ToValidUTF8(version, "")),
		ModelUnavailable:     report.ModelUnavailable,
		CertificationStalled: report.CertificationStalled,
		Behind:               report.Behind,
	}
}
