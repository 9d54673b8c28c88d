package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestRefusalNamesAnUnfinishedStateTransfer(t *testing.T) {
	draft := &checkpoint.LossAcceptance{CommitIndex: 5, Size: 1}
	require.NoError(t, checkLogNotLonger(&wire.HistoryState{LogSize: 1}, draft))
	require.ErrorContains(t, checkLogNotLonger(&wire.HistoryState{LogSize: 2}, draft), "unfinished state transfer")
	require.EqualError(t, checkLogNotLonger(&wire.HistoryState{CommitIndex: 6, LogSize: 2, LogRoot: make([]byte, 32)}, draft), "holds commit 6 with 2 records")
}
