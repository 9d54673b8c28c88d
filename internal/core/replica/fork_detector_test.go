package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A replica that reaches no peer without the records may only be cut off from their signers.
func TestLaggingReplicaReportsALossOnlyWithoutAnHonestHolder(t *testing.T) {
	for _, test := range []struct {
		peerLogSizes []uint64
		expected     error
	}{{nil, nil}, {[]uint64{5}, nil}, {[]uint64{0}, errLogIncomplete}, {[]uint64{5, 0}, errLogIncomplete}, {[]uint64{5, 5, 0}, nil}} {
		r, _ := openReplica(t)
		r.forkDetector.raiseLargestCertified(checkpoint.Certified{Checkpoint: checkpoint.Checkpoint{Size: 5, CommitIndex: 9}})
		for now := time.Duration(0); now <= 2*stallTimeout; now += peering.TickInterval {
			for index, logSize := range test.peerLogSizes {
				r.orderer.SetConnected(index+1, true)
				deliverMessage(r, now, index+1, &wire.PeerMessage{Kind: &wire.PeerMessage_Status{Status: &wire.PeerStatus{CertifiedLogSize: logSize}}})
			}
			advanceStage(t, r.executor, now)
		}
		require.Equal(t, test.expected, r.GetLogProblem(), "%v", test.peerLogSizes)
	}
}

// All peers are connected and hold the records, but the statuses of two of them are delayed beyond statusLifetime.
func TestReplicaOnCongestedLinksReportsNoLoss(t *testing.T) {
	r, _ := openReplica(t)
	r.forkDetector.raiseLargestCertified(checkpoint.Certified{Checkpoint: checkpoint.Checkpoint{Size: 5, CommitIndex: 9}})
	for now := time.Duration(0); now <= peering.StatusLifetime+2*stallTimeout; now += peering.TickInterval {
		for peer := 1; peer <= 3; peer++ {
			if peer == 1 || now == 0 {
				r.orderer.SetConnected(peer, true)
				deliverMessage(r, now, peer, &wire.PeerMessage{Kind: &wire.PeerMessage_Status{Status: &wire.PeerStatus{CertifiedLogSize: 5}}})
			}
		}
		advanceStage(t, r.executor, now)
	}
	require.NoError(t, r.GetLogProblem())
}

func TestHoldersHaveTimeToConfirmAStalledLog(t *testing.T) {
	r, _ := openReplica(t)
	const holders = 0b1110
	detector := r.forkDetector
	detector.coldStart.state, detector.coldStart.reportedPeers = coldStartComplete, holders
	detector.raiseLargestCertified(checkpoint.Certified{Checkpoint: checkpoint.Checkpoint{Size: 5, CommitIndex: 9}})
	detector.reachablePeers = holders
	detector.checkLog(0, 0, 0, 0)
	detector.checkLog(2*stallTimeout, 0, 0, holders)
	require.Equal(t, errLogIncomplete, detector.getProblem())
	// On a round trip of 3.2 s, the confirmations have taken up to 11 s.
	detector.checkLog(2*stallTimeout+16*time.Second, 0, 0, holders)
	require.Equal(t, errLogIncomplete, detector.getProblem())
	detector.checkLog(2*stallTimeout+20*time.Second, 0, 0, holders)
	require.Equal(t, errLogDiverged, detector.getProblem())
}

func TestOwnPauseIsNoStallOfTheLog(t *testing.T) {
	r, _ := openReplica(t)
	r.forkDetector.raiseLargestCertified(checkpoint.Certified{Checkpoint: checkpoint.Checkpoint{Size: 5, CommitIndex: 9}})
	r.orderer.SetConnected(1, true)
	advanceBesidePeer := func(now time.Duration) {
		deliverMessage(r, now, 1, &wire.PeerMessage{Kind: &wire.PeerMessage_Status{Status: &wire.PeerStatus{}}})
		advanceStage(t, r.executor, now)
	}
	advanceBesidePeer(0)
	advanceBesidePeer(time.Minute)
	require.NoError(t, r.GetLogProblem())
	// A replica that is paused before every step must still report the loss.
	for step := range stallTimeout / peering.TickInterval {
		advanceBesidePeer((step + 2) * time.Minute)
	}
	require.Equal(t, errLogIncomplete, r.GetLogProblem())
	require.Regexp(t, "check its connections to the other nodes.*accept-loss", r.GetLogProblem())
}
