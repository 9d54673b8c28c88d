package client

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/verify"
)

// laterRecords holds the records that can make the decision of a claim ID outdated. Each may be nil.
type laterRecords struct{ superseding, resolution, lateDissent, finalization *provenRecord }

// selectWithLaterRecords returns decisions, and then the selectors that newLaterRecords needs.
func selectWithLaterRecords(claimID string, decisions selector) []selector {
	return []selector{decisions, selectSuperseding(claimID), selectResolution(claimID), selectLateDissent(claimID), selectFinalization(claimID)}
}

// newLaterRecords takes the result of a read with selectWithLaterRecords.
func newLaterRecords(newest []*provenRecord) *laterRecords {
	return &laterRecords{superseding: newest[1], resolution: newest[2], lateDissent: newest[3], finalization: newest[4]}
}

func (r *laterRecords) annotateResult(result *verify.Result) {
	markSuperseded(result, r.superseding)
	if r.resolution != nil {
		result.Resolution = new(r.resolution.buildEvent())
	}
	if r.lateDissent != nil && r.lateDissent.entry.LateDissent.ContestedSequence == result.Decision.Sequence {
		result.LateDissent = new(r.lateDissent.buildEvent())
	}
	if r.finalization != nil && r.finalization.entry.Finalization.DecisionSequence == result.Decision.Sequence {
		result.Finalization = new(r.finalization.buildEvent())
	}
}

// mayOmitRecord reports whether the annotated result may lack a record that precedes one of r. A faulty node can
// prove a record that is newer than the replies of the quorum, and omit those in between.
func (r *laterRecords) mayOmitRecord(result *verify.Result) bool {
	switch decided := &result.Decision; {
	case r.lateDissent != nil && result.LateDissent == nil, r.finalization != nil && result.Finalization == nil:
		return true
	case r.resolution != nil:
		return r.resolution.entry.Resolution.Sequence != decided.Sequence+1
	default:
		return result.SupersededBy != "" && (decided.Outcome != claim.SemanticCommit || decided.IsOpen())
	}
}
