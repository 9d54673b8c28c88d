package verify

import (
	"errors"

	"github.com/lorvane/quorate/record"
)

// NoteAbsence is the reason for which a resolution comes without the text behind its note_digest.
type NoteAbsence string

const (
	// NoteErased means that the admin has erased the history.
	NoteErased NoteAbsence = "erased"
	// NoteDropped means that the resolution is older than the retention horizon.
	NoteDropped NoteAbsence = "dropped"
	// NoteLost means that the text was lost before it was archived.
	NoteLost NoteAbsence = "lost"
	// NoteUnavailable means that no node has supplied the text in time, so a later read may have it.
	NoteUnavailable NoteAbsence = "unavailable"
)

// GetNoteText returns the note of a resolution of any rules version, or "" if the event has none.
func (e *Event) GetNoteText() string {
	switch {
	case e.Note != nil:
		return e.Note.Text
	case e.Record.Resolution != nil:
		return e.Record.Resolution.Note
	}
	return ""
}

func (e *Event) checkNote() error {
	if e.NoteAbsence != "" && (e.Note != nil || !e.Record.Resolution.HasNoteDigest()) {
		return errors.New("note_absence is present, but no note is absent")
	}
	return checkNote(e.Note, e.Record)
}

func checkNote(note *record.Note, entry record.Entry) error {
	if note != nil && (entry.Resolution == nil || note.ComputeDigest() != entry.Resolution.NoteDigest) {
		return errors.New("note does not match the note_digest of a resolution")
	}
	return nil
}
