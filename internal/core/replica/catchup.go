package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxLagRounds is the distance to the peers beyond which a replica fetches from one at a time.
	maxLagRounds = 16
	// syncTimeout is how long a lagging replica waits for one peer before it also asks the next.
	syncTimeout = 500 * time.Millisecond
	// The size limit of each peer's responses adapts, so that one takes about syncTimeout.
	minSyncBytes, initialSyncBytes = 16 << 10, 128 << 10
	// Responses that are delayed by less than toleratedJitter indicate no congestion.
	toleratedJitter, maxCongestionSpacing = 80 * time.Millisecond, 200 * time.Millisecond

	// defaultTransferLagRecords is about 1.5 s of replay, and more than a loaded committee decides
	// between two snapshots. Importing a record takes an eighth of the time of executing its claim and votes.
	defaultTransferLagRecords = 16384
	// maxOptionalTransfers allows one transfer for the bulk of the lag and one for the lag that
	// arose meanwhile. Without a limit, a busy replica could repeat transfers and never catch up.
	maxOptionalTransfers = 2
)

type catchUpState int

const (
	// catchUpFollowing asks a peer only for the missing ancestors of that peer's own blocks.
	catchUpFollowing catchUpState = iota
	// catchUpStalled asks every peer once a tick, because a round that does not complete may have
	// lost messages.
	catchUpStalled
	// catchUpLagging asks the peers that are ahead in rotation, one at a time, so that a slow link
	// carries each round once.
	catchUpLagging
)

// catchUp fetches the blocks and certificates that the DAG lacks. Each peer has a channel of its
// own, so nothing that one peer sends or withholds can delay a request to another while the
// replica follows.
type catchUp struct {
	state    catchUpState
	channels []syncChannel
	// lastPeer is the peer that was asked last.
	lastPeer int
	deadline time.Duration
}

// syncChannel allows one outstanding request to one peer.
type syncChannel struct {
	isOutstanding bool
	requestNumber uint64
	requestTime   time.Duration
	// requestRound is the quorum round at requestTime.
	requestRound uint64
	maxBytes     uint64
	// hasMore is set by a truncated response that has extended the DAG.
	hasMore bool
	// queueingDelay is by how much the response at responseTime was slower than minRoundTrip.
	minRoundTrip, queueingDelay, responseTime time.Duration
}

func newCatchUp(replicaCount, self int) catchUp {
	channels := make([]syncChannel, replicaCount)
	for peer := range channels {
		channels[peer] = syncChannel{maxBytes: initialSyncBytes, requestTime: -tickInterval, minRoundTrip: toleratedJitter}
	}
	return catchUp{channels: channels, lastPeer: self, deadline: consensus.NoDeadline}
}

// isDue reports whether dueTime has come, and otherwise schedules an Advance for it.
func (c *catchUp) isDue(now, dueTime time.Duration) bool {
	if now < dueTime {
		c.deadline = min(c.deadline, dueTime)
	}
	return now >= dueTime
}

func (c *syncChannel) recordResponse(now time.Duration, response *wire.SyncResponse, quorumRound uint64) {
	if !c.isOutstanding || response.GetRequestNumber() != c.requestNumber {
		return
	}
	c.isOutstanding, c.hasMore = false, response.GetIsTruncated() && quorumRound > c.requestRound
	elapsed := now - c.requestTime
	c.minRoundTrip = min(c.minRoundTrip, elapsed)
	c.queueingDelay, c.responseTime = elapsed-c.minRoundTrip, now
	switch {
	case elapsed > syncTimeout:
		c.maxBytes = max(c.maxBytes/2, minSyncBytes)
	case elapsed < syncTimeout/8 && response.GetIsTruncated():
		// A lagging replica asks the peers in rotation, so each step of growth takes a request to every peer.
		c.maxBytes = min(8*c.maxBytes, maxSyncResponseBytes)
	case elapsed < syncTimeout/2 && response.GetIsTruncated():
		c.maxBytes = min(2*c.maxBytes, maxSyncResponseBytes)
	}
}

// computeCongestionSpacing returns the least time between requests on a congested link. What seems
// to be missing there is usually queued, and the duplicates would keep the link congested. More than
// f peers must have answered slowly within the last second, so Byzantine peers cannot cause it.
func (c *catchUp) computeCongestionSpacing(now time.Duration, faultLimit int) time.Duration {
	delays := make([]time.Duration, len(c.channels))
	for peer, channel := range c.channels {
		if now-channel.responseTime <= time.Second {
			delays[peer] = channel.queueingDelay
		}
	}
	slices.Sort(delays)
	return min(delays[len(delays)-1-faultLimit]-toleratedJitter, maxCongestionSpacing)
}

func getStatusRound(status *wire.PeerStatus) epochRound {
	return epochRound{status.Epoch, status.HighestRound}
}

// isFarBehind reports whether an honest peer is more than maxLagRounds ahead.
func (r *Replica) isFarBehind() bool {
	limit := epochRound{r.getActiveMembership().Epoch, r.core.GetQuorumRound() + maxLagRounds}
	return r.isTrueOfHonestPeer(func(status *wire.PeerStatus) bool { return limit.isBefore(getStatusRound(status)) })
}

// isOverdue reports whether an event that occurs in every round has not recurred since lastTime,
// although even an idle committee would have completed a round. Commits are no such event, because
// Byzantine leaders can defer them by several rounds.
func (r *Replica) isOverdue(lastTime time.Duration) bool {
	return r.now-lastTime > r.config.Consensus.HeartbeatInterval+time.Second
}

func (r *Replica) isStalled() bool { return r.isOverdue(r.core.GetQuorumTime()) }

// hasPruned reports whether the peer of status has deleted rounds that the DAG may need.
func (r *Replica) hasPruned(status *wire.PeerStatus) bool {
	needed := epochRound{r.getActiveMembership().Epoch, r.core.GetCommittedRound() + 1}
	if r.isStalled() {
		needed.round = r.core.GetGarbageRound() + 1
	}
	return needed.isBefore(epochRound{status.RetainedEpoch, status.RetainedRound})
}

func (r *Replica) advanceCatchUp() {
	c := &r.catchUp
	c.deadline = consensus.NoDeadline
	// Fetching pauses while commits await execution, which bounds the memory of a replay.
	if r.core == nil || r.core.HasCommit() {
		return
	}
	switch {
	case !r.hasRecovered() || r.isFarBehind():
		c.state = catchUpLagging
		r.requestFromNextPeer()
	case c.isDue(r.now, r.core.GetRoundStartTime()+tickInterval):
		c.state = catchUpStalled
		r.requestFromEachPeer()
	default:
		c.state = catchUpFollowing
		r.requestFromEachPeer()
	}
	// One peer is enough during a stall, because snapshots are verified. A replica that has missed
	// a key change may accept no more than one of the peers that are ahead.
	if c.state != catchUpFollowing && r.transfer == nil &&
		(r.isTrueOfHonestPeer(r.hasPruned) || r.isStalled() && r.countStatuses(r.hasPruned) > 0 || r.prefersSnapshot()) {
		r.startTransfer()
	}
}

// prefersSnapshot reports whether a recovering replica is so far behind that a snapshot is faster
// than the blocks, although peers still hold them.
func (r *Replica) prefersSnapshot() bool {
	minLogSize := r.ledger.GetLogSize() + cmp.Or(r.config.TransferLagRecords, defaultTransferLagRecords)
	return !r.ready && r.counters.StateTransfers < maxOptionalTransfers && r.isTrueOfHonestPeer(func(status *wire.PeerStatus) bool {
		return status.SnapshotCommitIndex > r.ledger.GetCommitIndex() && status.CertifiedLogSize >= minLogSize
	})
}

// requestFromEachPeer takes the peers in rotation, so a request waits for at most one request to
// each other peer to be sent, and never for a response of another peer.
func (r *Replica) requestFromEachPeer() {
	c, firstPeer := &r.catchUp, r.catchUp.lastPeer+1
	for offset := range c.channels {
		peer := (firstPeer + offset) % len(c.channels)
		if lastRound := r.findNeededRound(peer); lastRound > 0 {
			if !c.isDue(r.now, r.computeNextRequestTime()) {
				return
			}
			r.requestSync(peer, lastRound)
		}
	}
}

// computeNextRequestTime spaces a request only from those that are outstanding, because one that
// has been answered can cause no duplicate. A backlog is thus fetched at the speed of the link.
func (r *Replica) computeNextRequestTime() time.Duration {
	c, spacing := &r.catchUp, r.core.ComputeSyncSpacing()
	nextTime := c.channels[c.lastPeer].requestTime + c.computeCongestionSpacing(r.now, r.getActiveMembership().GetFaultLimit())
	for _, channel := range c.channels {
		if channel.isOutstanding {
			nextTime = max(nextTime, channel.requestTime+spacing)
		}
	}
	return nextTime
}

// findNeededRound returns the last round of the request that is due to peer, or 0.
func (r *Replica) findNeededRound(peer int) uint64 {
	c, channel := &r.catchUp, &r.catchUp.channels[peer]
	if !r.peers[peer].connected || channel.isOutstanding {
		return 0
	}
	if channel.hasMore || c.state == catchUpStalled && c.isDue(r.now, channel.requestTime+tickInterval) {
		return math.MaxUint64
	}
	blockedRound, deadline := r.core.FindBlockedRound(r.now, peer)
	c.deadline = min(c.deadline, deadline)
	if blockedRound == 0 || !c.isDue(r.now, channel.requestTime+consensus.SyncDelay) {
		return 0
	}
	return blockedRound - 1
}

func (r *Replica) requestFromNextPeer() {
	c := &r.catchUp
	last := &c.channels[c.lastPeer]
	if last.isOutstanding && !c.isDue(r.now, last.requestTime+syncTimeout) || !last.hasMore && !c.isDue(r.now, last.requestTime+consensus.SyncDelay) {
		return
	}
	for peer := range c.channels {
		c.channels[peer].hasMore = false
	}
	local := epochRound{r.getActiveMembership().Epoch, r.core.GetQuorumRound()}
	for offset := range c.channels {
		peer := (c.lastPeer + 1 + offset) % len(c.channels)
		// A peer in the same round may hold the block that the commit of a certified checkpoint needs.
		if status := r.getStatus(peer); status != nil && (local.isBefore(getStatusRound(status)) || !r.isLogCurrent()) && !c.channels[peer].isOutstanding {
			c.deadline = r.now + syncTimeout
			r.requestSync(peer, math.MaxUint64)
			return
		}
	}
}

func (r *Replica) requestSync(peer int, lastRound uint64) {
	channel := &r.catchUp.channels[peer]
	r.catchUp.lastPeer = peer
	channel.requestNumber++
	channel.isOutstanding, channel.hasMore, channel.requestTime, channel.requestRound = true, false, r.now, r.core.GetQuorumRound()
	request := r.core.BuildSyncRequest(lastRound)
	request.MaxBytes, request.RequestNumber = channel.maxBytes, channel.requestNumber
	r.sendMessage(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: request}})
}

// probeSyncChannels asks for an empty response where a response is overdue. A connection delivers
// in order, so the empty response shows that the first one was lost and is not merely queued. A
// repeated request would instead add a duplicate to a link that is already congested.
func (r *Replica) probeSyncChannels() {
	for peer, channel := range r.catchUp.channels {
		if channel.isOutstanding && r.now-channel.requestTime >= syncTimeout {
			probe := &wire.SyncRequest{RequestNumber: channel.requestNumber}
			r.sendMessage(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: probe}})
		}
	}
}

// handleRoundCertificate accepts certificates only during a request, which an invalid one ends.
// Each request thus wastes the signature checks of at most one block.
func (r *Replica) handleRoundCertificate(peer int, message *wire.RoundCertificate) {
	channel := &r.catchUp.channels[peer]
	if !channel.isOutstanding {
		return
	}
	if certificate, err := block.ParseRoundCertificate(message, len(r.peers)); err != nil || !r.core.AddCertificate(r.now, certificate) {
		channel.isOutstanding = false
		r.counters.RejectedResponses++
	}
}
