package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestStartingPeerOfAnEarlierReleaseMayBeRestored(t *testing.T) {
	r, _ := openReplica(t)
	for _, logRoot := range [][]byte{nil, make([]byte, 32)} {
		start := newColdStart(Config{IsDiskRestored: true})
		start.addReport(1, &wire.HistoryReport{IsStarting: true, LogRoot: make([]byte, 32)})
		start.addReport(2, &wire.HistoryReport{IsStarting: true, LogRoot: logRoot})
		start.advanceState(0, r.GetMembership(), nil, start.reportedPeers, true)
		require.Equal(t, logRoot != nil, start.state == coldStartComplete)
	}
}
