package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// notesTimeout bounds the time by which notes delay a read, whose certified answer does not depend on them.
	notesTimeout           = 2 * time.Second
	maxConcurrentNoteReads = 8
)

// GetNote returns the verified text behind the note_digest of a resolution, such as one from the feed. It returns
// nil if the event has no such digest, and ErrErased, ErrLost or ErrDropped if the text is gone.
func (c *Client) GetNote(ctx context.Context, event *verify.Event) (_ *record.Note, err error) {
	defer c.guardGeneration()(&err)
	resolution := event.Record.Resolution
	if !resolution.HasNoteDigest() {
		return nil, nil
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	committee := c.findCommittee(resolution.ClaimID)
	if err := checkErasure(ctx, committee, resolution.ClaimID); err != nil {
		return nil, err
	}
	return fetchNote(ctx, committee, resolution, event.Certificate.Index)
}

func fetchNote(ctx context.Context, c *quorumclient.Committee, resolution *record.Resolution, recordIndex uint64) (*record.Note, error) {
	note, err := quorumclient.HedgedCall[*record.Note]{
		Ranking: c.ReadRanking, FinalCode: codes.OutOfRange, FinalCount: c.GetVoters().WeakQuorumSize,
		Call: func(ctx context.Context, n *quorumclient.Node) (*record.Note, error) {
			response, err := n.GetService().GetAudit(ctx, &wire.AuditRequest{RecordIndex: recordIndex})
			if err != nil {
				return nil, err
			}
			note := &record.Note{Text: response.Note}
			if copy(note.Salt[:], response.NoteSalt); note.ComputeDigest() != resolution.NoteDigest {
				return nil, n.ReportInvalidReply(errors.New("the reply is not a note with the certified note_digest"))
			}
			return note, nil
		},
	}.CallNodes(ctx, c)
	if status.Code(err) == codes.OutOfRange {
		return nil, explainDrop(ctx, c, resolution.ClaimID)
	}
	return note, err
}

// addNotes sets Note or NoteAbsence in each of events that has a note digest. The events are of one history, and may be nil.
func addNotes(ctx context.Context, c *quorumclient.Committee, events ...*verify.Event) {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentNoteReads)
	ctx, cancel := context.WithTimeout(ctx, notesTimeout)
	defer cancel()
	var checkOnce func() error
	for _, event := range events {
		if event == nil || !event.Record.Resolution.HasNoteDigest() {
			continue
		}
		if checkOnce == nil {
			checkOnce = sync.OnceValue(func() error { return checkErasure(ctx, c, event.Record.Resolution.ClaimID) })
		}
		reads.Go(func() error { return addNote(ctx, c, event, checkOnce()) })
	}
	_ = reads.Wait()
}

// addNote sets Note or NoteAbsence in event, given the result of checkErasure. It returns an error only if the note is unavailable.
func addNote(ctx context.Context, c *quorumclient.Committee, event *verify.Event, err error) error {
	if err == nil {
		event.Note, err = fetchNote(ctx, c, event.Record.Resolution, event.Certificate.Index)
	}
	switch {
	case errors.Is(err, ErrErased):
		event.NoteAbsence = verify.NoteErased
	case errors.Is(err, ErrLost):
		event.NoteAbsence = verify.NoteLost
	case errors.Is(err, ErrDropped):
		event.NoteAbsence = verify.NoteDropped
	case err != nil:
		event.NoteAbsence = verify.NoteUnavailable
		return err
	}
	return nil
}

// confirmNote adds its note to the resolution that answers a request with requestedText. The committee takes a
// request that differs only in that text for a repetition, because it keeps no salt. Once the note is deleted the client
// does so too, because a refusal would state that a resolution which has set the total had no effect.
func confirmNote(ctx context.Context, c *quorumclient.Committee, event *verify.Event, requestedText string) error {
	if !event.Record.Resolution.HasNoteDigest() {
		return nil
	}
	if err := addNote(ctx, c, event, checkErasure(ctx, c, event.Record.Resolution.ClaimID)); err != nil {
		return quorumclient.NewUnknownOutcomeError(err)
	}
	if event.Note != nil && event.Note.Text != requestedText {
		return &ConflictError{Code: CodeStaleSequence}
	}
	return nil
}
