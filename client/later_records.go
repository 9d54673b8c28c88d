package client

import "github.com/lorvane/quorate/verify"

// laterRecords holds the records that can make the decision of a claim ID outdated. Each may be nil.
type laterRecords struct{ superseding, resolution, lateDissent *provenRecord }

// selectWithLaterRecords returns decisions, and then the selectors that newLaterRecords needs.
func selectWithLaterRecords(claimID string, decisions selector) []selector {
	return []selector{decisions, selectSuperseding(claimID), selectResolution(claimID), selectLateDissent(claimID)}
}

// newLaterRecords takes the result of a read with selectWithLaterRecords.
func newLaterRecords(newest []*provenRecord) *laterRecords {
	return &laterRecords{superseding: newest[1], resolution: newest[2], lateDissent: newest[3]}
}

func (r *laterRecords) annotateResult(result *verify.Result) {
	markSuperseded(result, r.superseding)
	if r.resolution != nil {
		result.Resolution = new(r.resolution.buildEvent())
	}
	if r.lateDissent != nil && r.lateDissent.entry.LateDissent.ContestedSequence == result.Decision.Sequence {
		result.LateDissent = new(r.lateDissent.buildEvent())
	}
}
