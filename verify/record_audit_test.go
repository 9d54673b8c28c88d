package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

func TestTheBundleOfAResolutionKeepsOnlyItsCertifiedParts(t *testing.T) {
	note := &record.Note{Text: "No invoice."}
	event := &Event{Record: record.Entry{Resolution: &record.Resolution{NoteDigest: note.ComputeDigest()}}}
	bundle := &AuditBundle{Note: note, History: claim.HistoryContext{OwedCents: 1}, Inputs: AuditInputs{Awaited: make([]bool, 1000)}}
	require.NoError(t, new(Verifier).VerifyRecordAudit(event, bundle))
	require.Equal(t, &AuditBundle{Note: note}, bundle)
}
