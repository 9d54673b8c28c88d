package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

func TestAcceptedLossEndsEveryWaiver(t *testing.T) {
	f := newFixture(t, Options{})
	f.setWaivers(record.ActionAddDissentWaiver, 4)
	f.setWaivers(record.ActionAddWaiver, 0, 7, 10)
	// The lost records may have removed them.
	require.NoError(t, f.EnterGeneration(1, nil, nil))
	f.decideWithoutTally("missing", nineApprove)
	f.decideWithoutTally("contested", "AAAADAADAAAAA")
	f.requireHistory("missing", 0, "")
	f.requireHistory("contested", 0, "contested")
	f.requireWaitingCount(1)
}

// A node that has opened the snapshot would otherwise evaluate other tallies in the next commit than one that has written it.
func TestSnapshotOfAnAcceptedLossYieldsTheSameConditions(t *testing.T) {
	f := newFixture(t, Options{})
	f.admitClaim("A", 1)
	f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 1})
	f.executeAccusation(f.newBlockEquivocation(4, 1, 0))
	lost := f.replayCommits(t)
	var epochRecords [][]byte
	for _, replica := range []int{4, nineReplicas[0]} {
		lost.executeCommand(lost.newReplacement(replica, simkeys.DeriveKey(fmt.Sprint("replacement ", replica))))
		epochRecords = append(epochRecords, record.Encode(lost.getLastEntry()))
	}
	require.NoError(t, f.EnterGeneration(1, epochRecords, nil))
	conditions, watermarks := f.state.Conditions, f.state.Watermarks
	f.restartFromSnapshot()
	require.Equal(t, []any{conditions, watermarks}, []any{f.state.Conditions, f.state.Watermarks})
}
