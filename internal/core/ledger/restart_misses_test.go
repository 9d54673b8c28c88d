package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// executeRestart executes a report of replica under a new incarnation.
func (f *fixture) executeRestart(replica int) {
	f.executeCommit(f.signDraft(block.Draft{Round: f.round, Author: replica, Incarnation: f.round, Items: [][]byte{encodeReportItem(&wire.Report{})}}))
}

// expireClaims ends the window and the expiry of 10 claims on which only nineReplicas vote.
func (f *fixture) expireClaims(runAfterStep func()) {
	for range 10 {
		f.admitApprovedClaim(nineReplicas)
		runAfterStep()
		f.executeWatermarks(nineReplicas, f.GetAdmissionCount())
		runAfterStep()
	}
}

func TestRepeatedRestartsDoNotHideMissedBallots(t *testing.T) {
	f, replica := newFixtureWithRules(t, 4), fourReplicas[0]
	f.expireClaims(func() { f.executeRestart(replica) })
	f.restartFromSnapshot()
	f.executeRestart(replica)
	require.False(t, f.GetStatus().Replicas[replica].Responsive)
	require.True(t, f.GetStatus().Replicas[replica].Slow)
}

func TestRestartClearsMissesAgainAfterATimelyBallotOrAnAbsence(t *testing.T) {
	for name, runEvent := range map[string]func(*fixture){
		"timely ballot": func(f *fixture) { f.admitApprovedClaim(append(fourReplicas[:4:4], nineReplicas...)) },
		"absence": func(f *fixture) {
			f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask})
			f.executeReports(nineReplicas, &wire.Report{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, replica := newFixtureWithRules(t, 4), fourReplicas[0]
			f.executeRestart(replica)
			f.executeRestart(replica)
			runEvent(f)
			f.expireClaims(func() {})
			require.False(t, f.GetStatus().Replicas[replica].Responsive)
			f.executeRestart(replica)
			require.True(t, f.GetStatus().Replicas[replica].Responsive)
			require.False(t, f.GetStatus().Replicas[replica].Slow)
		})
	}
}
