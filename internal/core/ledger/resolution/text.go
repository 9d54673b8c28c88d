package resolution

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const noteSaltDomain = "quorate/note-salt/v1\x00"

// separateResolutionText moves the note of resolution to the audit log, with the claim of an overturn. The salt
// follows from the client's signature, which nobody else can predict and which the audit log does not keep.
func (r *Resolver) separateResolutionText(resolution *record.Resolution, source admission.Source) {
	text := &wire.SubmissionText{}
	if resolution.Overturns {
		text.Claim = source.Claim
	}
	if resolution.Note != "" && r.state.GetRules().Histories.HasErasure {
		salt := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(noteSaltDomain+string(source.Batch.Signature)), source.Index))
		note := record.Note{Text: resolution.Note, Salt: salt}
		text.Note, text.NoteSalt, resolution.Note, resolution.NoteDigest = note.Text, salt[:], "", note.ComputeDigest()
	}
	if resolution.HasText() {
		r.auditLog.AddSubmission(source.Location, source.Index, resolution.ClaimID, text)
	}
}
