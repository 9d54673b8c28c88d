package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

// Another caller enqueues the original between two amendments of one batch that share a claim ID. The
// ledger refuses the first, so the second must not be signed with the head that follows the original.
func TestRepeatedIDInABatchWaitsForTheAnswerToItsPredecessor(t *testing.T) {
	first := &submission{key: attemptKey{"A~1", 1}, digest: claim.Digest{1}, isPrepared: true}
	original := &submission{key: attemptKey{"A", 1}, digest: claim.Digest{2}, isPrepared: true}
	repeated := &submission{key: attemptKey{"A~1", 1}, digest: claim.Digest{3}, isPrepared: true, hasDependency: true}
	h := &history{originalID: "A"}
	for _, s := range []*submission{first, original, repeated} {
		h.appendSubmission(s)
	}
	h.startRun(liveRunLimits)
	require.NotNil(t, original.link)
	require.Nil(t, repeated.link)
}
