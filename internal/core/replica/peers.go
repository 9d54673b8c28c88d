package replica

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// peerState is what this replica knows of one peer. None of it is trusted on its own. All stages share
// it, except for answeredOwnRound and served, which belong to the orderer.
type peerState struct {
	isSelf bool
	// isVoter follows the newest certified membership. Only the status of a voter counts.
	isVoter   atomic.Bool
	connected atomic.Bool
	// isCatchingUp follows the peer's status. It is assumed from a lost connection until the next status.
	isCatchingUp atomic.Bool
	// These are the time.Duration of the last message, and of the last one without isCatchingUp.
	lastHeardTime, lastReadyTime atomic.Int64
	status                       atomic.Pointer[receivedStatus]
	// answeredOwnRound is the round of the last own block before the last sync response to the peer. The
	// peer may have sent its next request before a later block arrived, so that block is not repeated.
	answeredOwnRound uint64
	// budget limits the bytes that the peer's requests make this replica read and send.
	budget      *rate.Limiter
	requestRate *rate.Limiter
	served      *servedSlots
}

type receivedStatus struct {
	message *wire.PeerStatus
	time    time.Duration
}

// statusLifetime is how long a status describes a peer that has sent no newer one.
const statusLifetime = 6 * tickInterval

const (
	// servedBytesPerSecond limits what one peer can make this replica read and send. A peer that
	// needs more asks the others in rotation, and the f+1 honest holders of any block together
	// serve more than f Byzantine authors can get certified.
	servedBytesPerSecond, servedBurstBytes = 8 << 20, 16 << 20
	// excludedBytesPerSecond still lets an excluded replica catch up, so that it can be reinstated.
	excludedBytesPerSecond = 1 << 20
	// requestsPerSecond limits the requests and reports of one peer. The surplus is dropped.
	requestsPerSecond = 256
)

// peerTable holds the state of each possible replica index.
type peerTable []peerState

func newPeerTable(now time.Duration, voters replicaset.Set, self int) peerTable {
	peers := make(peerTable, cluster.MaxReplicaCount)
	peers.setVoters(voters)
	for index := range peers {
		peers[index].isSelf = index == self
		peers[index].status.Store(&receivedStatus{})
		peers.recordMessage(now, index)
		peers[index].budget = rate.NewLimiter(servedBytesPerSecond, servedBurstBytes)
		peers[index].served = newServedSlots()
		peers[index].requestRate = rate.NewLimiter(requestsPerSecond, requestsPerSecond)
	}
	return peers
}

func (t peerTable) setVoters(voters replicaset.Set) {
	for peer := range t {
		t[peer].isVoter.Store(voters.Contains(peer))
	}
}

func (t peerTable) isVoter(peer int) bool { return t[peer].isVoter.Load() }

func (t peerTable) recordMessage(now time.Duration, peer int) {
	t[peer].lastHeardTime.Store(int64(now))
	if !t[peer].isCatchingUp.Load() {
		t[peer].lastReadyTime.Store(int64(now))
	}
}

func (t peerTable) setConnected(peer int, connected bool) {
	if wasConnected := t[peer].connected.Swap(connected); wasConnected && !connected {
		t[peer].isCatchingUp.Store(true)
	}
}

// replaceStatus returns the previous status of peer, or nil.
func (t peerTable) replaceStatus(now time.Duration, peer int, status *wire.PeerStatus) *wire.PeerStatus {
	t[peer].isCatchingUp.Store(status.IsCatchingUp)
	t.recordMessage(now, peer)
	return t[peer].status.Swap(&receivedStatus{status, now}).message
}

// getStatus returns the status of a voter, or nil if it has sent none recently.
func (t peerTable) getStatus(now time.Duration, peer int) *wire.PeerStatus {
	if !t.isVoter(peer) {
		return nil
	}
	return t.getMemberStatus(now, peer)
}

// getMemberStatus is getStatus that includes the learners.
func (t peerTable) getMemberStatus(now time.Duration, peer int) *wire.PeerStatus {
	if status := t[peer].status.Load(); t[peer].connected.Load() && now-status.time <= statusLifetime {
		return status.message
	}
	return nil
}

// getLastStatus returns the status of a connected voter, however old. A newer one may be queued behind a large response.
func (t peerTable) getLastStatus(peer int) *wire.PeerStatus {
	if !t.isVoter(peer) || !t[peer].connected.Load() {
		return nil
	}
	return t[peer].status.Load().message
}

// listPeers returns the peers with a recent status that satisfies predicate.
func (t peerTable) listPeers(now time.Duration, predicate func(*wire.PeerStatus) bool) (peers replicaset.Set) {
	for peer := range t {
		status := t.getStatus(now, peer)
		peers.SetMember(peer, status != nil && predicate(status))
	}
	return peers
}

func (t peerTable) countStatuses(now time.Duration, predicate func(*wire.PeerStatus) bool) int {
	return t.listPeers(now, predicate).Count()
}

// getSilenceDuration returns the time since the last message of peer, or since Open. It ignores those of a peer
// that catches up, for whose ballots no decision should wait longer than for those of a stopped one.
func (t peerTable) getSilenceDuration(now time.Duration, peer int) time.Duration {
	if t[peer].isSelf {
		return 0
	}
	return max(0, now-time.Duration(t[peer].lastReadyTime.Load()))
}

// isHeard reports whether peer has sent any message within voting.UnreachableTimeout.
func (t peerTable) isHeard(now time.Duration, peer int) bool {
	return t[peer].isSelf || now-time.Duration(t[peer].lastHeardTime.Load()) < voting.UnreachableTimeout
}

// chargeRequest reports whether the peer's request rate admits one more request.
func (t peerTable) chargeRequest(now time.Duration, peer int) bool {
	return t[peer].requestRate.AllowN(toLimiterTime(now), 1)
}

func (t peerTable) hasBudget(now time.Duration, peer int) bool {
	return t[peer].budget.TokensAt(toLimiterTime(now)) > 0
}

func (t peerTable) chargeBytes(now time.Duration, peer, byteCount int) {
	t[peer].budget.ReserveN(toLimiterTime(now), min(byteCount, servedBurstBytes))
}

// chargeResponse charges the size of response to the budget of peer, and addresses it to peer.
func (t peerTable) chargeResponse(now time.Duration, peer int, response *wire.PeerMessage) Message {
	t.chargeBytes(now, peer, response.SizeVT())
	return Message{Peer: peer, Content: response}
}

// setExcluded selects the rate at which the budget of peer refills.
func (t peerTable) setExcluded(now time.Duration, peer int, isExcluded bool) {
	servedRate := rate.Limit(servedBytesPerSecond)
	if isExcluded {
		servedRate = excludedBytesPerSecond
	}
	t[peer].budget.SetLimitAt(toLimiterTime(now), servedRate)
}

// toLimiterTime maps the host's monotonic time to the absolute time that rate.Limiter takes.
func toLimiterTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }
