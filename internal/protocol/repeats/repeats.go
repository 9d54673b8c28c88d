// Package repeats decides what a repeated request gets. The ledger uses it, and so does a client whose request an erasure keeps out of the blocks.
package repeats

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// ErasedHistoryProblem describes the claim_id of a submission to an erased history that repeats none of its records.
const ErasedHistoryProblem = "belongs to an erased history, which takes no further claim or resolution"

// IsRepeatedResolution reports whether request, with the claim carried or nil, asks for the recorded resolution existing.
// The salt of a note is not replicated state, so the client compares the texts.
func IsRepeatedResolution(existing *record.Resolution, request *record.ResolutionRequest, carried *claim.Facts) bool {
	mayHaveSameNote := existing.Note == request.Note
	if existing.HasNoteDigest() {
		mayHaveSameNote = request.Note != ""
	}
	return existing.Sequence == request.ExpectedSequence+1 && existing.Action == request.Action && mayHaveSameNote &&
		(request.Action != "" || existing.GetForm().Equal(request.GetForm())) &&
		(carried == nil || carried.ComputeDigest() == existing.ClaimDigest)
}
