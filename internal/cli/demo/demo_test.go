package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench/history"
)

func TestDuplicateSubmissionPrintsNoSecondRow(t *testing.T) {
	var output strings.Builder
	table := newDecisionTable(&output)
	for index, attempt := range []int{1, 1, 2, 2, 1} {
		decision := &history.Decision{Decision: claim.Decision{ClaimID: "CLM-1", Attempt: attempt, Outcome: claim.Abort}}
		table.writeDecision(&history.Submission{EndedAt: time.Duration(index) * sampleInterval, Decision: decision})
	}
	require.Equal(t, 2, strings.Count(output.String(), "CLM-1"))
}
