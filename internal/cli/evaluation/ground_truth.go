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

// groundTruth holds the resolutions of an export, by the position of the record that each follows.
type groundTruth map[historyPosition]*record.Resolution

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
		if resolution := exported.Entry.Resolution; resolution != nil {
			truth[historyPosition{claim.GetOriginalID(resolution.ClaimID), resolution.Sequence - 1}] = resolution
		}
	}
	return truth, claimCount, nil
}

// findAnswer returns the right answer to the claim of audit: that of the person who settled or
// overturned it, or else its semantic commit. It is the zero form if there is neither. An overturn with
// other terms answers another claim, so it does not count.
func (t groundTruth) findAnswer(audit *verify.AuditBundle) (form claim.Form, isResolution bool) {
	decided := &audit.Result.Decision
	if resolution := t[historyPosition{claim.GetOriginalID(decided.ClaimID), decided.Sequence}]; resolution != nil && resolution.Terms == audit.Claim.GetSummary() {
		return resolution.GetForm(), true
	}
	if decided.Outcome == claim.SemanticCommit {
		return getDecisionForm(decided), false
	}
	return claim.Form{}, false
}
