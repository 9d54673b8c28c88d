package forkdetection

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/preload"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
)

// openDetector returns the detector of replica 0, whose empty log lacks 5 certified records.
func openDetector(t *testing.T) *Detector {
	config, disk, peers := replicatest.NewCommittee(t).Config, memstore.New(), peering.NewTable(0, 0, 0)
	store := &replicastore.FailStop{Store: disk}
	state, err := ledger.Open(config, 0, store)
	require.NoError(t, err)
	epochs, err := epochstore.Open(epochstore.Config{Cluster: config}, store, state, peers)
	require.NoError(t, err)
	detector := NewDetector(Config{}, store, disk.GetLog(), state, epochs, peers)
	detector.RaiseLargestCertified(checkpoint.Certified{Checkpoint: checkpoint.Checkpoint{Size: 5, CommitIndex: 9}})
	return detector
}

func receiveStatus(detector *Detector, now time.Duration, peer int, status *wire.PeerStatus) {
	detector.peers.SetConnected(peer, true)
	detector.peers.ReplaceStatus(now, peer, status)
}

// A replica that reaches no peer without the records may only be cut off from their signers.
func TestLaggingReplicaReportsALossOnlyWithoutAnHonestHolder(t *testing.T) {
	for _, test := range []struct {
		peerLogSizes []uint64
		expected     error
	}{{nil, nil}, {[]uint64{5}, nil}, {[]uint64{0}, errLogIncomplete}, {[]uint64{5, 0}, errLogIncomplete}, {[]uint64{5, 5, 0}, nil}} {
		detector := openDetector(t)
		for now := time.Duration(0); now <= 2*StallTimeout; now += peering.TickInterval {
			for index, logSize := range test.peerLogSizes {
				receiveStatus(detector, now, index+1, &wire.PeerStatus{CertifiedLogSize: logSize})
			}
			detector.AdvanceState(now, 0, 0)
		}
		require.Equal(t, test.expected, detector.GetProblem(), "%v", test.peerLogSizes)
	}
}

// All peers are connected and hold the records, but the statuses of two of them are delayed beyond statusLifetime.
func TestReplicaOnCongestedLinksReportsNoLoss(t *testing.T) {
	detector := openDetector(t)
	for now := time.Duration(0); now <= peering.StatusLifetime+2*StallTimeout; now += peering.TickInterval {
		for peer := 1; peer <= 3; peer++ {
			if peer == 1 || now == 0 {
				receiveStatus(detector, now, peer, &wire.PeerStatus{CertifiedLogSize: 5})
			}
		}
		detector.AdvanceState(now, 0, 0)
	}
	require.NoError(t, detector.GetProblem())
}

// runBesideLaggingPeer advances detector from start for the time after which it would report a loss, and returns the end time.
// The replicas 0 and 1 are f+1 that lag. The other two hold the records, but only their first status arrives.
func runBesideLaggingPeer(detector *Detector, start time.Duration) (now time.Duration) {
	for now = start; now <= start+peering.StatusLifetime+2*StallTimeout; now += peering.TickInterval {
		if receiveStatus(detector, now, 1, &wire.PeerStatus{}); now == 0 {
			receiveStatus(detector, now, 2, &wire.PeerStatus{CertifiedLogSize: 5})
			receiveStatus(detector, now, 3, &wire.PeerStatus{CertifiedLogSize: 5})
		}
		detector.AdvanceState(now, 0, 0)
	}
	return now
}

func TestLaggingReplicasThatHearOnlyEachOtherReportNoLoss(t *testing.T) {
	detector := openDetector(t)
	runBesideLaggingPeer(detector, 0)
	require.NoError(t, detector.GetProblem())
}

func TestLaggingReplicasThatAreCutOffFromTheHoldersReportNoLoss(t *testing.T) {
	detector := openDetector(t)
	now := runBesideLaggingPeer(detector, 0)
	require.NoError(t, detector.GetProblem())
	detector.peers.SetConnected(2, false)
	detector.peers.SetConnected(3, false)
	runBesideLaggingPeer(detector, now)
	knownissue.ExpectFailure(t, "congestion-reported-as-a-halt.md", func(t testing.TB) { require.NoError(t, detector.GetProblem()) })
}

// A partition and the destruction of a holder give the detector the same inputs, so it must report both.
func TestLastStatusOfADisconnectedHolderHidesNoLoss(t *testing.T) {
	detector := openDetector(t)
	now := runBesideLaggingPeer(detector, 0)
	detector.peers.SetConnected(3, false)
	now = runBesideLaggingPeer(detector, now)
	require.Equal(t, errLogIncomplete, detector.GetProblem())

	for peer := 2; peer <= 3; peer++ {
		receiveStatus(detector, now, peer, &wire.PeerStatus{CertifiedLogSize: 5})
	}
	detector.AdvanceState(now, 0, 0)
	require.NoError(t, detector.GetProblem(), "the report must end once the statuses of the holders arrive")
}

func TestOwnPauseIsNoStallOfTheLog(t *testing.T) {
	detector := openDetector(t)
	advanceBesidePeer := func(now time.Duration) {
		receiveStatus(detector, now, 1, &wire.PeerStatus{})
		detector.AdvanceState(now, 0, 0)
	}
	advanceBesidePeer(0)
	advanceBesidePeer(time.Minute)
	require.NoError(t, detector.GetProblem())
	// A replica that is paused before every step must still report the loss.
	for step := range StallTimeout / peering.TickInterval {
		advanceBesidePeer((step + 2) * time.Minute)
	}
	require.Equal(t, errLogIncomplete, detector.GetProblem())
	require.Regexp(t, "check its connections to the other nodes.*accept-loss", detector.GetProblem())
}

// The replica starts with 2 of the 5 records. Its peers' statuses arrive, and their comparisons of the logs are delayed.
func TestStartingReplicaHaltsOnlyOnceItsHoldersHaveComparedTheLogs(t *testing.T) {
	for name, test := range map[string]struct {
		reports    []*wire.HistoryReport
		signedSize uint64
		expected   error
	}{
		"no report":                       {},
		"reports precede the comparison":  {reports: []*wire.HistoryReport{{}, {}, {}}},
		"f holders have another log":      {reports: []*wire.HistoryReport{{DivergedPeers: 1}}},
		"another replica has diverged":    {reports: []*wire.HistoryReport{{DivergedPeers: 0b100}, {DivergedPeers: 0b10}, {DivergedPeers: 0b10}}},
		"f+1 holders have another log":    {reports: []*wire.HistoryReport{{DivergedPeers: 1}, {DivergedPeers: 1}}, expected: errLogDiverged},
		"no holder has the signed record": {signedSize: 6, expected: errLogIncomplete},
	} {
		detector := openDetector(t)
		require.NoError(t, detector.ledger.ImportRecords([][]byte{preload.GenerateRecord(0), preload.GenerateRecord(1)}))
		if test.signedSize > 0 {
			detector.guard.unreplayed = &checkpoint.Checkpoint{Size: test.signedSize, CommitIndex: 10}
		}
		for index, report := range test.reports {
			report.LogSize = 5
			require.True(t, detector.AdmitReport(0, 1+index, report))
		}
		for now := time.Duration(0); now <= time.Minute; now += peering.TickInterval {
			for peer := range replicatest.Peers.All() {
				receiveStatus(detector, now, peer, &wire.PeerStatus{CertifiedLogSize: 5})
			}
			detector.AdvanceState(now, 0, 0)
			if now >= StallTimeout {
				require.Equal(t, test.expected, detector.GetProblem(), "%s after %v", name, now)
			}
		}
	}
}

func TestReportNamesOnlyComparedPeersAsDiverged(t *testing.T) {
	detector := openDetector(t)
	require.NoError(t, detector.ledger.ImportRecords([][]byte{preload.GenerateRecord(0)}))
	root := detector.ledger.GetLogRoot()
	for index, report := range []*wire.HistoryReport{{LogSize: 1, LogRoot: root[:]}, {LogSize: 1, LogRoot: make([]byte, 32)}, {LogSize: 2, LogRoot: root[:]}} {
		require.True(t, detector.AdmitReport(0, 1+index, report))
	}
	require.EqualValues(t, 1<<1, detector.BuildReport(nil, false).PrefixPeers)
	require.EqualValues(t, 1<<2, detector.BuildReport(nil, false).DivergedPeers)
	detector.RemovePeer(2)
	require.Zero(t, detector.BuildReport(nil, false).DivergedPeers)
}

// The replica has completed its cold start, and the holders of its missing records have not.
func TestRunningReplicaReportsAForkOnlyOnceItsStartingHoldersRefuteItsLog(t *testing.T) {
	for refutingCount, expected := range []error{nil, nil, errLogDiverged, errLogDiverged} {
		detector := openDetector(t)
		require.NoError(t, detector.ledger.ImportRecords([][]byte{preload.GenerateRecord(0), preload.GenerateRecord(1)}))
		detector.coldStart.state, detector.coldStart.reportedPeers = coldStartComplete, replicatest.Peers
		for index := range refutingCount {
			require.True(t, detector.AdmitReport(0, 1+index, &wire.HistoryReport{LogSize: 5, DivergedPeers: 1}))
		}
		for now := time.Duration(0); now <= time.Minute; now += peering.TickInterval {
			for peer := range replicatest.Peers.All() {
				receiveStatus(detector, now, peer, &wire.PeerStatus{CertifiedLogSize: 5})
			}
			detector.AdvanceState(now, 0, 0)
			if now >= StallTimeout {
				require.Equal(t, expected, detector.GetProblem(), "%d refuting peers after %v", refutingCount, now)
			}
		}
	}
}
