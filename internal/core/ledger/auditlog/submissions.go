package auditlog

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// AddSubmission passes the text of an accepted submission to the next AppendBlock. Calls must be in payload order.
func (l *Log) AddSubmission(batch *wire.ItemLocation, submissionIndex uint32, claimID string, text *wire.SubmissionText) {
	submission, encoded := newArchivedSubmission(batch.ItemIndex, submissionIndex, claimID, text)
	l.submissions, l.texts = append(l.submissions, submission), append(l.texts, encoded)
}

func newArchivedSubmission(itemIndex, submissionIndex uint32, claimID string, text *wire.SubmissionText) (_ *wire.ArchivedSubmission, encodedText []byte) {
	encodedText = wire.Encode(text)
	digest := sha256.Sum256(encodedText)
	return &wire.ArchivedSubmission{
		ItemIndex: itemIndex, SubmissionIndex: submissionIndex, OriginalId: claim.GetOriginalID(claimID), TextDigest: digest[:],
	}, encodedText
}

func isBatch(item []byte) bool {
	number, _, _ := protowire.ConsumeTag(item)
	return number == wire.SubmissionsFieldNumber
}

// ClaimReader reads the texts of submissions. It keeps the last block and batch, which neighboring tallies share.
type ClaimReader struct {
	entries  Reader
	block    *openedBlock
	location *wire.ItemLocation
	batch    *wire.SubmissionBatch
}

// NewClaimReader returns a reader for use on one goroutine.
func (r Reader) NewClaimReader() *ClaimReader { return &ClaimReader{entries: r} }

// ReadClaim returns ErrNotStored unless the claim has expectedDigest. Until the back-fill reaches it,
// an entry may be from a commit that an accepted loss has voided.
func (r *ClaimReader) ReadClaim(stored *wire.Tally, expectedDigest claim.Digest) (*claim.Claim, error) {
	text, err := r.readText(stored)
	if err != nil {
		return nil, err
	}
	if archived, err := claim.Parse(text.GetClaim()); err == nil {
		if facts := archived.GetFacts(); facts.ComputeDigest() == expectedDigest {
			return archived, nil
		}
	}
	return nil, fmt.Errorf("audit log entry %d lacks claim %s, so it is void and %w", stored.ClaimLocation.GetArchiveIndex(), expectedDigest, ErrNotStored)
}

// ReadNote is ReadClaim for the note of a resolution.
func (r *ClaimReader) ReadNote(stored *wire.Tally, expectedDigest claim.Digest) (*record.Note, error) {
	text, err := r.readText(stored)
	if err != nil {
		return nil, err
	}
	note := &record.Note{Text: text.GetNote()}
	if copy(note.Salt[:], text.GetNoteSalt()); note.ComputeDigest() != expectedDigest {
		return nil, fmt.Errorf("audit log entry %d lacks note %s, so it is void and %w", stored.ClaimLocation.GetArchiveIndex(), expectedDigest, ErrNotStored)
	}
	return note, nil
}

// readText returns nil if the entry has no submission at the location of stored.
func (r *ClaimReader) readText(stored *wire.Tally) (_ *wire.SubmissionText, err error) {
	location := stored.ClaimLocation
	if r.block == nil || r.block.entryIndex != location.GetArchiveIndex() {
		if r.block, err = r.entries.openArchivedBlock(location.GetArchiveIndex()); err != nil {
			return nil, err
		}
	}
	if len(r.block.texts) > 0 {
		return r.block.findText(location.GetItemIndex(), stored.SubmissionIndex)
	}
	if !location.EqualVT(r.location) {
		encoded, err := r.block.findItem(location.GetItemIndex())
		if err != nil {
			return nil, err
		}
		var item wire.Item
		if err := item.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
		r.location, r.batch = location, item.GetSubmissions()
	}
	if submissions := r.batch.GetSubmissions(); int(stored.SubmissionIndex) < len(submissions) {
		return &wire.SubmissionText{Claim: submissions[stored.SubmissionIndex].Claim}, nil
	}
	return nil, nil
}

func (b *openedBlock) findText(itemIndex, submissionIndex uint32) (*wire.SubmissionText, error) {
	position, found := slices.BinarySearchFunc(b.archived.Submissions, itemIndex, func(submission *wire.ArchivedSubmission, itemIndex uint32) int {
		return cmp.Or(cmp.Compare(submission.ItemIndex, itemIndex), cmp.Compare(submission.SubmissionIndex, submissionIndex))
	})
	if !found {
		return nil, nil
	} else if len(b.texts[position]) == 0 {
		return nil, ErrErased
	}
	text := &wire.SubmissionText{}
	return text, text.UnmarshalVTUnsafe(b.texts[position])
}
