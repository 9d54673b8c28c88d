package evaluation

import (
	"io"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

type historyPosition struct {
	originalID string
	sequence   uint64
}

// groundTruth holds the resolutions, the finalizations and the late dissent of an export, by the position of the record that each follows.
type groundTruth map[historyPosition]record.Entry

// readGroundTruth also returns the number of claims in export.
func readGroundTruth(export io.Reader) (truth groundTruth, claimCount int, err error) {
	truth = groundTruth{}
	for exported, err := range verify.ReadExport(export) {
		if err != nil {
			return nil, 0, err
		}
		if exported.Audit != nil {
			claimCount++
		}
		if claimID, sequence, isInHistory := exported.Entry.GetHistoryPosition(); isInHistory && exported.Entry.Decision == nil {
			truth[historyPosition{claim.GetOriginalID(claimID), sequence - 1}] = exported.Entry
		}
	}
	return truth, claimCount, nil
}

// findAnswer returns the right answer to the claim of audit: that of the last person who settled or overturned
// it, or else its semantic commit, as finalized, unless that is held. It is the zero form if there is neither. An
// overturn with other terms answers another claim, and a kept total answers none, so they do not count.
func (t groundTruth) findAnswer(audit *verify.AuditBundle) (form claim.Form, isResolution bool) {
	decided := audit.Result.GetEffectiveDecision()
	position, hasLateDissent := historyPosition{claim.GetOriginalID(decided.ClaimID), decided.Sequence}, false
	for ; t[position] != (record.Entry{}); position.sequence++ {
		switch resolution := t[position].Resolution; {
		case resolution == nil:
			hasLateDissent = hasLateDissent || t[position].LateDissent != nil
		case resolution.Action == record.KeepTotal:
			hasLateDissent = false
		case len(resolution.ReasonCodes) > 0 && resolution.Terms == audit.Claim.GetSummary():
			form, isResolution = resolution.GetForm(), true
		}
	}
	if isResolution {
		return form, true
	}
	if decided.Outcome == claim.SemanticCommit && decided.Hold == "" && !hasLateDissent {
		return decided.GetForm(), false
	}
	return claim.Form{}, false
}
