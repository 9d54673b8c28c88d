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

func TestHoldersHaveTimeToConfirmAStalledLog(t *testing.T) {
	detector := openDetector(t)
	const holders = 0b1110
	detector.coldStart.state, detector.coldStart.reportedPeers = coldStartComplete, holders
	detector.reachablePeers = holders
	detector.checkLog(0, 0, 0, 0)
	detector.checkLog(2*StallTimeout, 0, 0, holders)
	require.Equal(t, errLogIncomplete, detector.GetProblem())
	// On a round trip of 3.2 s, the confirmations have taken up to 11 s.
	detector.checkLog(2*StallTimeout+16*time.Second, 0, 0, holders)
	require.Equal(t, errLogIncomplete, detector.GetProblem())
	detector.checkLog(2*StallTimeout+20*time.Second, 0, 0, holders)
	require.Equal(t, errLogDiverged, detector.GetProblem())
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
