package verify

import (
	"errors"
)

// VerifyRecordAudit checks that bundle belongs to the verified decision or resolution in event. It makes a decision
// the bundle's result, and then calls VerifyAudit. It leaves in the bundle of a resolution only the claim and the note.
func (v *Verifier) VerifyRecordAudit(event *Event, bundle *AuditBundle) error {
	if decided := event.Record.Decision; decided != nil {
		bundle.Result = Result{Decision: *decided, Certificate: event.Certificate}
		bundle.Version = getAuditVersion(decided)
		return v.VerifyAudit(bundle)
	}
	resolution := event.Record.Resolution
	switch {
	case !resolution.HasText() || len(bundle.ListBallots()) > 0:
		return errors.New("the record has no bundle, or that of a resolution has votes")
	case resolution.HasNoteDigest() != (bundle.Note != nil) || bundle.Note != nil && bundle.Note.ComputeDigest() != resolution.NoteDigest:
		return errors.New("note does not match the certified note_digest")
	case resolution.Overturns != (bundle.Claim != nil):
		return errors.New("claim must be present exactly if the resolution overturns")
	case resolution.Overturns && new(bundle.Claim.GetFacts()).ComputeDigest() != resolution.ClaimDigest:
		return errors.New("claim does not match the certified claim_digest")
	}
	*bundle = AuditBundle{Claim: bundle.Claim, Note: bundle.Note}
	return nil
}
