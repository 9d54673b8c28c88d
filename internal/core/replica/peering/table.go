package peering

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// peerState is what this replica knows of one peer. None of it is trusted on its own.
type peerState struct {
	isSelf bool
	// IsVoter follows the newest certified membership. Only the status of a voter counts.
	isVoter   atomic.Bool
	connected atomic.Bool
	// isCatchingUp follows the peer's status. It is assumed from a lost connection until the next status.
	isCatchingUp atomic.Bool
	// These are the time.Duration of the last message, and of the last one without isCatchingUp.
	lastHeardTime, lastReadyTime atomic.Int64
	status                       atomic.Pointer[receivedStatus]
	// budget limits the bytes that the peer's requests make this replica read and send.
	budget      *rate.Limiter
	requestRate *rate.Limiter
}

type receivedStatus struct {
	message *wire.PeerStatus
	time    time.Duration
}

// TickInterval is the period of all retransmissions, and the shortest of status messages.
const TickInterval = 500 * time.Millisecond

// StatusLifetime is how long a status describes a peer that has sent no newer one.
const StatusLifetime = 6 * TickInterval

const (
	// ServedBurstBytes is the largest budget of one peer.
	ServedBurstBytes = 16 << 20
	// servedBytesPerSecond limits what one peer can make this replica read and send. A peer that
	// needs more asks the others in rotation, and the f+1 honest holders of any block together
	// serve more than f Byzantine authors can get certified.
	servedBytesPerSecond = 8 << 20
	// excludedBytesPerSecond still lets an excluded replica catch up, so that it can be reinstated.
	excludedBytesPerSecond = 1 << 20
	// RequestsPerSecond limits the requests and reports of one peer. The surplus is dropped.
	RequestsPerSecond = 256
)

// Table holds the state of each possible replica index. It is goroutine-safe, and all stages share it.
type Table []peerState

// NewTable returns a table in which no peer is connected, and each was last heard at now.
func NewTable(now time.Duration, voters replicaset.Set, self int) Table {
	peers := make(Table, cluster.MaxReplicaCount)
	peers.SetVoters(voters)
	for index := range peers {
		peers[index].isSelf = index == self
		peers[index].status.Store(&receivedStatus{})
		peers.RecordMessage(now, index)
		peers[index].budget = rate.NewLimiter(servedBytesPerSecond, ServedBurstBytes)
		peers[index].requestRate = rate.NewLimiter(RequestsPerSecond, RequestsPerSecond)
	}
	return peers
}

// SetVoters sets the peers whose statuses count.
func (t Table) SetVoters(voters replicaset.Set) {
	for peer := range t {
		t[peer].isVoter.Store(voters.Contains(peer))
	}
}

// IsVoter reports whether peer is a voter of the newest certified membership.
func (t Table) IsVoter(peer int) bool { return t[peer].isVoter.Load() }

// IsConnected reports whether the connection to peer is established.
func (t Table) IsConnected(peer int) bool { return t[peer].connected.Load() }

// RecordMessage records that peer was heard at now.
func (t Table) RecordMessage(now time.Duration, peer int) {
	t[peer].lastHeardTime.Store(int64(now))
	if !t[peer].isCatchingUp.Load() {
		t[peer].lastReadyTime.Store(int64(now))
	}
}

// SetConnected records that the connection to peer was established or lost.
func (t Table) SetConnected(peer int, connected bool) {
	if wasConnected := t[peer].connected.Swap(connected); wasConnected && !connected {
		t[peer].isCatchingUp.Store(true)
	}
}

// ReplaceStatus returns the previous status of peer, or nil.
func (t Table) ReplaceStatus(now time.Duration, peer int, status *wire.PeerStatus) *wire.PeerStatus {
	t[peer].isCatchingUp.Store(status.IsCatchingUp)
	t.RecordMessage(now, peer)
	return t[peer].status.Swap(&receivedStatus{status, now}).message
}

// GetStatus returns the status of a voter, or nil if it has sent none recently.
func (t Table) GetStatus(now time.Duration, peer int) *wire.PeerStatus {
	if !t.IsVoter(peer) {
		return nil
	}
	return t.GetMemberStatus(now, peer)
}

// GetMemberStatus is GetStatus that includes the learners.
func (t Table) GetMemberStatus(now time.Duration, peer int) *wire.PeerStatus {
	if status := t[peer].status.Load(); t[peer].connected.Load() && now-status.time <= StatusLifetime {
		return status.message
	}
	return nil
}

// GetLastStatus returns the status of a connected voter, however old. A newer one may be queued behind a large response.
func (t Table) GetLastStatus(peer int) *wire.PeerStatus {
	if !t.IsVoter(peer) || !t[peer].connected.Load() {
		return nil
	}
	return t[peer].status.Load().message
}

// ListPeers returns the peers with a recent status that satisfies predicate.
func (t Table) ListPeers(now time.Duration, predicate func(*wire.PeerStatus) bool) (peers replicaset.Set) {
	for peer := range t {
		status := t.GetStatus(now, peer)
		peers.SetMember(peer, status != nil && predicate(status))
	}
	return peers
}

// CountStatuses returns the size of the result of ListPeers.
func (t Table) CountStatuses(now time.Duration, predicate func(*wire.PeerStatus) bool) int {
	return t.ListPeers(now, predicate).Count()
}

// GetSilenceDuration returns the time since the last message of peer, or since Open. It ignores those of a peer
// that catches up, for whose ballots no decision should wait longer than for those of a stopped one.
func (t Table) GetSilenceDuration(now time.Duration, peer int) time.Duration {
	if t[peer].isSelf {
		return 0
	}
	return max(0, now-time.Duration(t[peer].lastReadyTime.Load()))
}

// IsHeard reports whether peer has sent any message within voting.UnreachableTimeout.
func (t Table) IsHeard(now time.Duration, peer int) bool {
	return t[peer].isSelf || now-time.Duration(t[peer].lastHeardTime.Load()) < voting.UnreachableTimeout
}

// ChargeRequest reports whether the peer's request rate admits one more request.
func (t Table) ChargeRequest(now time.Duration, peer int) bool {
	return t[peer].requestRate.AllowN(ToLimiterTime(now), 1)
}

func (t Table) hasBudget(now time.Duration, peer int) bool {
	return t[peer].budget.TokensAt(ToLimiterTime(now)) > 0
}

// ChargeBytes takes byteCount from the budget of peer, which may become negative.
func (t Table) ChargeBytes(now time.Duration, peer, byteCount int) {
	t[peer].budget.ReserveN(ToLimiterTime(now), min(byteCount, ServedBurstBytes))
}

// ChargeResponse charges the size of response to the budget of peer, and addresses it to peer.
func (t Table) ChargeResponse(now time.Duration, peer int, response *wire.PeerMessage) Message {
	t.ChargeBytes(now, peer, response.SizeVT())
	return Message{Peer: peer, Content: response}
}

// SetExcluded selects the rate at which the budget of peer refills.
func (t Table) SetExcluded(now time.Duration, peer int, isExcluded bool) {
	servedRate := rate.Limit(servedBytesPerSecond)
	if isExcluded {
		servedRate = excludedBytesPerSecond
	}
	t[peer].budget.SetLimitAt(ToLimiterTime(now), servedRate)
}

// ToLimiterTime maps the host's monotonic time to the absolute time that rate.Limiter takes.
func ToLimiterTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }
