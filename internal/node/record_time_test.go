package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func TestResolutionWaitsUntilTheRecordTimeIsCurrent(t *testing.T) {
	var n node
	setView := func(recordTime time.Time, commitIndex uint64) {
		n.view.Store(&view{ready: true, status: &record.Status{Time: recordTime}, commitIndex: commitIndex})
	}
	newItem := func(submission *wire.Submission) *wire.Item {
		return &wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{Submissions: []*wire.Submission{submission}}}}
	}
	resolution, stallTime := newItem(&wire.Submission{Resolution: []byte("{}")}), time.Now().Add(-5*time.Second)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()

	setView(stallTime, 1)
	require.ErrorIs(t, n.waitForCurrentRecordTime(canceled, resolution), context.Canceled)
	require.NoError(t, n.waitForCurrentRecordTime(canceled, newItem(&wire.Submission{Claim: []byte("{}")})))
	setView(time.Now().Add(time.Hour), 2)
	require.NoError(t, n.waitForCurrentRecordTime(canceled, resolution))

	// Commits also end the wait of a node whose own clock is ahead.
	setView(stallTime, 1)
	result := make(chan error, 1)
	go func() { result <- n.waitForCurrentRecordTime(t.Context(), resolution) }()
	require.Eventually(t, func() bool {
		setView(stallTime, n.view.Load().commitIndex+1)
		return len(result) > 0
	}, time.Minute, time.Millisecond)
	require.NoError(t, <-result)
}
