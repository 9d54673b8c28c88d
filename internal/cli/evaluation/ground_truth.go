package evaluation

import (
	"io"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

type historyPosition struct {
	originalID string
	sequence   uint64
}

// groundTruth holds the resolutions, the finalizations and the late dissent of an export, by the position of the record that each follows.
type groundTruth map[historyPosition]record.Entry

// references holds the right answers of an export.
type references struct {
	truth groundTruth
	// reviews holds, by claim ID, the reviews of the commits whose claims are in the export.
	reviews    map[string]*record.Review
	claimCount int
}

type referenceKind int

const (
	commitReference referenceKind = iota
	reviewReference
	resolutionReference
)

// findReference returns the right answer to the claim of audit, or the zero form. A review has no reason codes.
func (r *references) findReference(audit *verify.AuditBundle, usesOnlyReviews bool) (claim.Form, referenceKind) {
	form, isResolution := r.truth.findAnswer(audit)
	switch review := r.reviews[audit.Result.Decision.ClaimID]; {
	case isResolution && !usesOnlyReviews:
		return form, resolutionReference
	case review != nil && review.Attempt == audit.Result.Decision.Attempt:
		return review.GetForm(), reviewReference
	case usesOnlyReviews:
		return claim.Form{}, reviewReference
	}
	return form, commitReference
}

func readReferences(export io.Reader) (*references, error) {
	read := &references{truth: groundTruth{}, reviews: map[string]*record.Review{}}
	committedIDs := map[string]bool{}
	for exported, err := range verify.ReadExport(export) {
		if err != nil {
			return nil, err
		}
		if audit := exported.Audit; audit != nil {
			read.claimCount++
			committedIDs[audit.Result.Decision.ClaimID] = audit.Result.Decision.IsCommit()
		}
		if review := exported.Entry.Review; review != nil && committedIDs[review.ClaimID] {
			read.reviews[review.ClaimID] = review
		}
		if claimID, sequence, isInHistory := exported.Entry.GetHistoryPosition(); isInHistory && exported.Entry.Decision == nil {
			read.truth[historyPosition{claim.GetOriginalID(claimID), sequence - 1}] = exported.Entry
		}
	}
	return read, nil
}

// keepSampledReviews removes the reviews outside the random sample of period, whose commits a person may have chosen
// for their answers. It rewinds export.
func (r *references) keepSampledReviews(export io.ReadSeeker, period client.Period) (removedCount int, _ error) {
	if len(r.reviews) == 0 {
		return 0, errNoReviews
	}
	sample, err := report.ReadReviewedSample(export, period)
	if err != nil {
		return 0, err
	}
	kept := map[string]*record.Review{}
	for _, sampled := range sample {
		if review := r.reviews[sampled.ClaimID]; review != nil {
			kept[sampled.ClaimID] = review
		}
	}
	if removedCount, r.reviews = len(r.reviews)-len(kept), kept; len(kept) == 0 {
		return 0, errNoSampledReviews
	}
	_, err = export.Seek(0, io.SeekStart)
	return removedCount, err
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
