package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestRefusalNamesAnUnfinishedStateTransfer(t *testing.T) {
	draft := &checkpoint.LossAcceptance{CommitIndex: 5, Size: 1}
	require.NoError(t, checkLogNotLonger(&wire.HistoryState{LogSize: 1}, draft))
	require.ErrorContains(t, checkLogNotLonger(&wire.HistoryState{LogSize: 2}, draft), "unfinished state transfer")
	require.EqualError(t, checkLogNotLonger(&wire.HistoryState{CommitIndex: 6, LogSize: 2, LogRoot: make([]byte, 32)}, draft), "holds commit 6 with 2 records")
}

func TestTimeoutIsNotReportedAsARefusalOfTheKey(t *testing.T) {
	require.ErrorContains(t, describeSilentHolder(status.Error(codes.DeadlineExceeded, "")), "longer --timeout")
	require.ErrorContains(t, describeSilentHolder(status.Error(codes.Unavailable, "")), "does not answer this key")
}

func TestDraftRefusalNamesAnEarlierRelease(t *testing.T) {
	outdated := &wire.HistoryState{Problem: "halted", LogRoot: make([]byte, 32)}
	require.Contains(t, describeDraftRefusal([]*wire.HistoryState{outdated}, []error{nil}), "replica 0 runs an earlier release")
}
