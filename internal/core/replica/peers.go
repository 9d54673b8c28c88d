package replica

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// peerState is what this replica knows of one peer. None of it is trusted on its own.
type peerState struct {
	connected     bool
	lastHeardTime time.Duration
	// status is the peer's last status; nil while it is disconnected or silent.
	status     *wire.PeerStatus
	statusTime time.Duration
	// budget limits the bytes that the peer's requests make this replica read and send.
	budget      *rate.Limiter
	requestRate *rate.Limiter
	// requestedChunks holds the responses, still without data, that wait for the budget.
	requestedChunks []*wire.SnapshotChunk
}

// statusLifetime is how long a status describes a peer that has sent no newer one.
const statusLifetime = 6 * tickInterval

func newPeerStates(replicaCount int) []peerState {
	peers := make([]peerState, replicaCount)
	for index := range peers {
		peers[index].budget = rate.NewLimiter(servedBytesPerSecond, servedBurstBytes)
		peers[index].requestRate = rate.NewLimiter(requestsPerSecond, requestsPerSecond)
	}
	return peers
}

// SetConnected reports that the connection to peer was established or lost.
func (r *Replica) SetConnected(peer int, connected bool) {
	r.peers[peer].connected, r.catchUp.channels[peer].isOutstanding = connected, false
	if r.core != nil {
		r.core.SetConnected(peer, connected)
	}
	if connected {
		r.sendMessage(peer, r.buildStatus())
		r.sendHistoryReport(peer)
		r.requestRecoveryReport(peer)
		r.repeatUncertifiedMessages(peer)
	}
}

func (r *Replica) broadcastStatus() {
	r.lastStatus = r.now
	r.sendMessage(Broadcast, r.buildStatus())
}

func (r *Replica) buildStatus() *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Status{Status: &wire.PeerStatus{
		Epoch:               r.getActiveMembership().Epoch,
		HighestRound:        r.GetRound(),
		CertifiedLogSize:    r.certifier.latest.Size,
		SnapshotCommitIndex: r.certifier.snapshot.CommitIndex,
		RetainedEpoch:       r.blocks.retained.epoch,
		RetainedRound:       r.blocks.retained.round,
	}}}
}

func (r *Replica) handleStatus(peer int, status *wire.PeerStatus) {
	if status == nil || !r.chargeRequest(peer) {
		return
	}
	state := &r.peers[peer]
	// The peer dropped the blocks of this epoch that arrived before it entered the epoch.
	if status.Epoch == r.getActiveMembership().Epoch && state.status.GetEpoch() != status.Epoch {
		r.repeatUncertifiedMessages(peer)
	}
	state.status, state.statusTime = status, r.now
	r.sendMissingCertificates(peer, status)
}

// getStatus returns the peer's status, or nil if it has sent none recently.
func (r *Replica) getStatus(peer int) *wire.PeerStatus {
	if state := &r.peers[peer]; state.connected && r.now-state.statusTime <= statusLifetime {
		return state.status
	}
	return nil
}

// isTrueOfHonestPeer reports whether more than f recent statuses satisfy predicate.
func (r *Replica) isTrueOfHonestPeer(predicate func(*wire.PeerStatus) bool) bool {
	return r.countStatuses(predicate) > r.getActiveMembership().GetFaultLimit()
}

func (r *Replica) countStatuses(predicate func(*wire.PeerStatus) bool) int {
	count := 0
	for peer := range r.peers {
		if status := r.getStatus(peer); status != nil && predicate(status) {
			count++
		}
	}
	return count
}
