package forkdetection

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
)

func TestRunningPeerOfAnEarlierReleaseMayBeRestored(t *testing.T) {
	membership := replicatest.NewCommittee(t).GetActiveMembership()
	outdated, running := &wire.HistoryReport{}, &wire.HistoryReport{LogRoot: make([]byte, 32)}
	starting := &wire.HistoryReport{IsStarting: true, LogRoot: make([]byte, 32)}
	for name, test := range map[string]struct {
		reports                    []*wire.HistoryReport
		isDiskRestored, isComplete bool
	}{
		"f+1 starting peers":           {reports: []*wire.HistoryReport{starting, starting}, isDiskRestored: true},
		"one outdated peer":            {reports: []*wire.HistoryReport{outdated, starting}, isDiskRestored: true},
		"f+1 outdated peers":           {reports: []*wire.HistoryReport{outdated, outdated}, isDiskRestored: true},
		"f+1 upgraded peers":           {reports: []*wire.HistoryReport{running, running}, isDiskRestored: true, isComplete: true},
		"quorum of outdated peers":     {reports: []*wire.HistoryReport{outdated, outdated, outdated}, isDiskRestored: true},
		"intact beside outdated peers": {reports: []*wire.HistoryReport{outdated, outdated}},
		"intact quorum":                {reports: []*wire.HistoryReport{starting, starting}, isComplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			start := newColdStart(Config{IsDiskRestored: test.isDiskRestored})
			for index, report := range test.reports {
				start.addReport(1+index, report)
			}
			start.advanceState(0, membership, ledger.ClientSet{{Name: "absent"}}, start.reportedPeers, true)
			require.Equal(t, test.isComplete, start.state == coldStartComplete)
		})
	}
}
