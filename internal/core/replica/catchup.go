package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/dag"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxLagRounds is the distance to the peers beyond which a replica fetches from one at a time.
	maxLagRounds = 16
	// distantRoundsAhead covers 40 s of rounds. On a long round trip, fetches are hardly faster than the peers' rounds,
	// so a lagging replica must keep those that arrive meanwhile.
	distantRoundsAhead = 1024
	// syncTimeout is how long a replica waits for a round, or for a peer while it lags or is congested.
	syncTimeout = 500 * time.Millisecond
	// A round trip is stable once stableProbeCount further probes have matched it within 1/roundTripToleranceDivisor.
	stableProbeCount, roundTripToleranceDivisor = 2, 32
	// A response may take slowStartRoundTripCount further stable round trips, because a TCP window grows only while it is full.
	slowStartRoundTripCount = 4
	// maxStallTimeout is how long a replica on a congested link waits for a round while messages still arrive.
	maxStallTimeout = 4 * syncTimeout
	// The size limit of the responses to open-ended requests adapts, so that one takes about syncTimeout.
	minSyncBytes, initialSyncBytes, maxSyncBytes = 16 << 10, 128 << 10, 4 << 20
	// minTimelyBytesPerSecond is the share of one of 12 peers in a link of 400 Mbit/s.
	minTimelyBytesPerSecond = 4 << 20
	// maxBacklogBytes lets a replica under load fetch the rounds that it has missed during its replay.
	maxBacklogBytes = 192 << 20

	// defaultTransferLagRecords is about 1.5 s of replay, and more than a loaded committee decides
	// between two snapshots. Importing a record takes an eighth of the time of executing its claim and votes.
	defaultTransferLagRecords = 16384
	// maxOptionalTransfers allows one transfer for the bulk of the lag and one for the lag that
	// arose meanwhile. Without a limit, a busy replica could repeat transfers and never catch up.
	maxOptionalTransfers = 2
)

type catchUpState int

const (
	// catchUpPaused fetches nothing while the DAG is stopped.
	catchUpPaused catchUpState = iota
	// catchUpBacklogged takes no blocks while maxBacklogBytes await execution, which bounds the memory of the DAG.
	catchUpBacklogged
	// catchUpFollowing asks a peer only for the missing ancestors of that peer's own blocks.
	catchUpFollowing
	// catchUpStalled asks every peer once in each syncTimeout, because a round that does not complete may have
	// lost messages.
	catchUpStalled
	// catchUpLagging asks the peers that are ahead in turn, one at a time, so that a slow link
	// carries each round once.
	catchUpLagging
)

// catchUp fetches the blocks and certificates that the DAG lacks. Each peer has a channel of its
// own, so nothing that one peer sends or withholds can delay a request to another while the
// replica follows.
type catchUp struct {
	epochs             epochstore.View
	dag                *dag.DAG
	peers              peering.Table
	transferLagRecords uint64

	state    catchUpState
	channels []syncChannel
	lag      lagMonitor
	// lastPeer is the peer that was asked last.
	lastPeer int
	deadline time.Duration
	// longRoundTrip is the baseRoundTrip that more than f channels reach, or 0 if that is within timing.MaxRoundTrip.
	// It may include a queue. stableRoundTrip counts only the channels whose baseRoundTrip is stable, which a queue rarely is.
	longRoundTrip, stableRoundTrip time.Duration
	// lastReceiveTime is when the last message of the DAG arrived. hasReceivedBytes is set until advanceState updates it.
	lastReceiveTime, congestedUntil time.Duration
	hasReceivedBytes                bool
}

// syncChannel holds the requests to one peer. Only one for withheld blocks may follow an unanswered one.
type syncChannel struct {
	isOutstanding bool
	requestNumber uint64
	requestTime   time.Duration
	// waitStartTime is the time of the oldest unanswered request, or of the last response if that is later.
	waitStartTime time.Duration
	// coveredRound is the last round of the newest request if that was for withheld blocks, and otherwise 0.
	coveredRound uint64
	// requestRound is the quorum round at requestTime.
	requestRound uint64
	maxBytes     uint64
	// receivedBytes counts the blocks and certificates from the peer since waitStartTime.
	receivedBytes uint64
	// hasMore is set by a truncated response that has extended the DAG.
	hasMore bool
	// usedTime is by how much the peer's turns have taken longer than those of the last selected peer.
	usedTime                time.Duration
	minRoundTrip, lateUntil time.Duration
	// baseRoundTrip is the least response time of the current connection, or 0 until its probe is answered.
	// No response raises it, so a queue that the responses cause cannot enlarge them.
	baseRoundTrip, probeTime       time.Duration
	needsProbe, isProbeOutstanding bool
	// matchingProbeCount counts the probes that have matched baseRoundTrip since it last fell by more than the tolerance.
	matchingProbeCount int
}

func newCatchUp(config Config, epochs epochstore.View, dag *dag.DAG, peers peering.Table) *catchUp {
	channels := make([]syncChannel, len(peers))
	for peer := range channels {
		channels[peer] = syncChannel{maxBytes: initialSyncBytes, requestTime: -peering.TickInterval, minRoundTrip: timing.MaxRoundTrip}
	}
	return &catchUp{
		epochs: epochs, dag: dag, peers: peers, transferLagRecords: cmp.Or(config.TransferLagRecords, defaultTransferLagRecords),
		channels: channels, lastPeer: config.Consensus.Self, deadline: consensus.NoDeadline,
	}
}

// getPeerMembership returns the membership whose voters the replica fetches from. The DAG may be of an earlier epoch.
func (c *catchUp) getPeerMembership() *cluster.Membership { return c.epochs.GetChain().GetMembership() }

// isDue reports whether dueTime has come, and otherwise schedules an Advance for it.
func (c *catchUp) isDue(now, dueTime time.Duration) bool {
	if now < dueTime {
		c.deadline = min(c.deadline, dueTime)
	}
	return now >= dueTime
}

// recordResponse returns the bytes that would arrive in half of maxTransferTime at the speed of response, if
// that was limited by its size, and otherwise 0. longRoundTrip is that of the catchUp.
func (c *syncChannel) recordResponse(
	now time.Duration, response *wire.SyncResponse, quorumRound uint64, longRoundTrip, maxTransferTime time.Duration,
) (provenBytes uint64) {
	if c.isOverdue(now) {
		c.lateUntil = now + time.Second
	}
	isFull := c.receivedBytes >= c.maxBytes
	c.waitStartTime, c.receivedBytes = now, 0
	if !c.isOutstanding || response.GetRequestNumber() != c.requestNumber {
		return 0
	}
	c.isOutstanding, c.hasMore = false, response.GetIsTruncated() && quorumRound > c.requestRound
	elapsed := now - c.requestTime
	c.minRoundTrip = min(c.minRoundTrip, elapsed)
	c.lowerBaseRoundTrip(elapsed)
	transferTime := elapsed - min(c.baseRoundTrip, longRoundTrip)
	if isFull {
		provenBytes = c.maxBytes * uint64(syncTimeout/2) / uint64(max(elapsed-c.minRoundTrip, time.Millisecond))
		// baseRoundTrip may include a queue, so transferTime at most quadruples the size.
		provenBytes = max(provenBytes, c.maxBytes*uint64(maxTransferTime/2)/uint64(max(transferTime, maxTransferTime/8)))
	}
	if transferTime > maxTransferTime {
		c.maxBytes = max(c.maxBytes/2, minSyncBytes)
	}
	return provenBytes
}

func (c *syncChannel) lowerBaseRoundTrip(elapsed time.Duration) {
	if elapsed < c.baseRoundTrip-c.baseRoundTrip/roundTripToleranceDivisor {
		c.matchingProbeCount = 0
	}
	c.baseRoundTrip = min(c.baseRoundTrip, elapsed)
}

func (c *syncChannel) recordProbeResponse(now time.Duration) {
	elapsed := now - c.probeTime
	if c.isProbeOutstanding = false; c.baseRoundTrip == 0 {
		c.baseRoundTrip, c.matchingProbeCount = elapsed, 0
		return
	}
	if elapsed <= c.baseRoundTrip+c.baseRoundTrip/roundTripToleranceDivisor {
		c.matchingProbeCount++
	}
	c.lowerBaseRoundTrip(elapsed)
}

// isLate reports whether the outstanding response, or one of the last second, has taken longer than its size explains.
func (c *syncChannel) isLate(now time.Duration) bool { return c.isOverdue(now) || now < c.lateUntil }

func (c *syncChannel) isOverdue(now time.Duration) bool {
	transferTime := time.Duration(c.receivedBytes) * time.Second / minTimelyBytesPerSecond
	return c.isOutstanding && now-c.waitStartTime > c.minRoundTrip+timing.MaxRoundTrip+transferTime
}

// isCongested reports whether more than f peers have answered late within the last second, which never
// happens on a timely network. What seems to be missing is then usually queued, and duplicates would keep
// the link congested.
func (c *catchUp) isCongested(now time.Duration) bool {
	lateCount := 0
	for peer := range c.getPeerMembership().GetVoters().All() {
		if c.channels[peer].isLate(now) {
			lateCount++
		}
	}
	return lateCount > c.getPeerMembership().GetFaultLimit()
}

func getStatusRound(status *wire.PeerStatus) block.EpochRound {
	return block.EpochRound{Epoch: status.Epoch, Round: status.HighestRound}
}

// isFarBehind reports whether an honest peer is more than maxLagRounds ahead.
func (c *catchUp) isFarBehind(now time.Duration) bool {
	limit := block.EpochRound{Epoch: c.epochs.GetActiveMembership().Epoch, Round: c.dag.Core.GetQuorumRound() + maxLagRounds}
	return c.isTrueOfHonestPeer(now, func(status *wire.PeerStatus) bool { return limit.IsBefore(getStatusRound(status)) })
}

// countLagRounds returns by how many rounds of the running DAG more than f peers, and hence an honest one, are ahead.
// It returns 0 up to maxLagRounds.
func (c *catchUp) countLagRounds() uint64 {
	var lags []uint64
	for peer := range c.getPeerMembership().GetVoters().All() {
		status, quorumRound := c.peers.GetLastStatus(peer), c.dag.GetQuorumRound()
		if c.dag.IsRunningEpoch(status.GetEpoch()) && status.GetHighestRound() > quorumRound+maxLagRounds {
			lags = append(lags, status.HighestRound-quorumRound)
		}
	}
	if index := len(lags) - 1 - c.getPeerMembership().GetFaultLimit(); index >= 0 {
		slices.Sort(lags)
		return lags[index]
	}
	return 0
}

// hasPruned reports whether the peer of status has deleted rounds that the DAG may need.
func (c *catchUp) hasPruned(now time.Duration, status *wire.PeerStatus) bool {
	needed := block.EpochRound{Epoch: c.epochs.GetActiveMembership().Epoch, Round: c.dag.Core.GetCommittedRound() + 1}
	if c.dag.IsStalled(now) {
		needed.Round = c.dag.Core.GetGarbageRound() + 1
	}
	return needed.IsBefore(block.EpochRound{Epoch: status.RetainedEpoch, Round: status.RetainedRound})
}

// advanceState selects the state, and returns the requests that are due in it.
func (c *catchUp) advanceState(now time.Duration, hasRecovered, isLogCurrent bool) []peering.Message {
	c.deadline = consensus.NoDeadline
	if c.hasReceivedBytes {
		c.lastReceiveTime, c.hasReceivedBytes = now, false
	}
	if c.dag.IsRunning() {
		c.dag.Core.SetExtraRoundsAhead(0)
	}
	if c.lag.observeLag(now, c.countLagRounds()) {
		c.discardOutdatedRoundTrips()
	}
	switch {
	case !c.dag.IsRunning():
		c.state = catchUpPaused
		return nil
	case c.dag.HasCommit() && c.dag.Core.ComputeBacklogBytes() > maxBacklogBytes:
		c.state = catchUpBacklogged
		return nil
	case !hasRecovered || c.isFarBehind(now):
		c.state = catchUpLagging
		if c.longRoundTrip > 0 {
			c.dag.Core.SetExtraRoundsAhead(distantRoundsAhead)
		}
		return c.requestFromNextPeer(now, isLogCurrent)
	case c.isDue(now, c.dag.Core.GetRoundStartTime()+syncTimeout) && !c.deferStall(now):
		c.state = catchUpStalled
	default:
		c.state = catchUpFollowing
	}
	return c.requestFromEachPeer(now)
}

// deferStall reports whether the missing blocks of an overdue round are probably queued on a congested link. A request
// would be outdated on arrival, and its response would repeat them. A deferral sends no request that could
// show the congestion, so it extends congestedUntil itself.
func (c *catchUp) deferStall(now time.Duration) bool {
	if c.longRoundTrip > 0 || now >= c.congestedUntil && !c.isCongested(now) ||
		c.isDue(now, min(c.lastReceiveTime+syncTimeout, c.dag.Core.GetRoundStartTime()+maxStallTimeout)) {
		return false
	}
	c.congestedUntil = now + maxStallTimeout
	return true
}

// transferConditions is the state of the replica on which the need for a state transfer depends.
type transferConditions struct {
	IsReady, AllowsOptionalTransfer bool
	// CommitIndex and LogSize describe the executed log.
	CommitIndex, LogSize uint64
}

// needsTransfer reports whether peers have pruned the missing rounds or, with AllowsOptionalTransfer,
// whether a snapshot would be faster than those rounds. It must follow advanceState.
func (c *catchUp) needsTransfer(now time.Duration, conditions transferConditions) bool {
	if c.state != catchUpStalled && c.state != catchUpLagging || c.dag.Core.HasCommit() {
		return false
	}
	hasPruned := func(status *wire.PeerStatus) bool { return c.hasPruned(now, status) }
	// A replica that starts after a key change may accept no more than one of the peers that are ahead, so one is
	// enough during a stall. A ready replica needs an honest peer, because a transfer interrupts its voting.
	return c.isTrueOfHonestPeer(now, hasPruned) || !conditions.IsReady && c.dag.IsStalled(now) && c.peers.CountStatuses(now, hasPruned) > 0 ||
		conditions.AllowsOptionalTransfer && c.prefersSnapshot(now, conditions)
}

// prefersSnapshot reports whether the replica is so far behind that a snapshot is faster
// than the blocks, although peers still hold them.
func (c *catchUp) prefersSnapshot(now time.Duration, conditions transferConditions) bool {
	minLogSize := conditions.LogSize + c.transferLagRecords
	return c.isTrueOfHonestPeer(now, func(status *wire.PeerStatus) bool {
		return status.SnapshotCommitIndex > conditions.CommitIndex && status.CertifiedLogSize >= minLogSize
	})
}

// requestFromEachPeer takes the peers in rotation, so that none is starved on a congested link.
func (c *catchUp) requestFromEachPeer(now time.Duration) (requests []peering.Message) {
	firstPeer, unaccepted := c.lastPeer+1, c.dag.Core.ListUnacceptedAuthors()
	indexCount := c.getPeerMembership().GetSize()
	for offset := range indexCount {
		peer := (firstPeer + offset) % indexCount
		if lastRound := c.findNeededRound(now, peer, unaccepted.Contains(peer)); lastRound > 0 {
			if c.isCongested(now) && !c.isDue(now, c.channels[c.lastPeer].requestTime+syncTimeout) {
				break
			}
			requests = append(requests, c.requestSync(now, peer, lastRound))
		}
	}
	return requests
}

// findNeededRound returns the last round of the request that is due to peer, or 0.
func (c *catchUp) findNeededRound(now time.Duration, peer int, hasUnacceptedBlock bool) uint64 {
	channel := &c.channels[peer]
	if !c.peers.IsVoter(peer) || !c.peers.IsConnected(peer) {
		return 0
	}
	if !channel.isOutstanding && (channel.hasMore || c.state == catchUpStalled && c.isDue(now, channel.requestTime+syncTimeout)) {
		return math.MaxUint64
	}
	if !hasUnacceptedBlock {
		return 0
	}
	blockedRound, deadline := c.dag.Core.FindBlockedRound(now, peer)
	c.deadline = min(c.deadline, deadline)
	if blockedRound == 0 || channel.isOutstanding && (blockedRound-1 <= channel.coveredRound || !c.lacksWithheldBlocks(now, peer)) ||
		!c.isDue(now, channel.requestTime+timing.FetchDelay) {
		return 0
	}
	return blockedRound - 1
}

// lacksWithheldBlocks reports whether Byzantine authors may have withheld what the blocks of peer lack.
// timing.MaxPropagation then allows for one round trip, so the request has no adaptive size limit and does
// not wait for an earlier one.
func (c *catchUp) lacksWithheldBlocks(now time.Duration, peer int) bool {
	return !c.channels[peer].isLate(now) && !c.isCongested(now) && c.dag.Core.MayLackOnlyWithheldParents(peer)
}

// getResponseTimeout returns how long a lagging replica waits before it asks another peer for the same rounds. Without a
// stableRoundTrip, a response that takes longer halves its size limit, so duplicates cannot sustain a queue. With one, the
// requests overlap, because a single TCP window grows too slowly on a long round trip.
func (c *catchUp) getResponseTimeout() time.Duration {
	return syncTimeout + c.longRoundTrip - c.stableRoundTrip
}

func (c *catchUp) requestFromNextPeer(now time.Duration, isLogCurrent bool) []peering.Message {
	last := &c.channels[c.lastPeer]
	if last.isOutstanding && !c.isDue(now, last.requestTime+c.getResponseTimeout()) || !last.hasMore && !c.isDue(now, last.requestTime+timing.FetchDelay) {
		return nil
	}
	for peer := range c.channels {
		c.channels[peer].hasMore = false
	}
	local := block.EpochRound{Epoch: c.epochs.GetActiveMembership().Epoch, Round: c.dag.Core.GetQuorumRound()}
	// A peer in the same round may hold the block that the commit of a certified checkpoint needs.
	peer, found := c.selectPeer(now, c.peers.ListPeers(now, func(status *wire.PeerStatus) bool { return local.IsBefore(getStatusRound(status)) || !isLogCurrent }))
	if !found {
		return nil
	}
	c.deadline = now + c.getResponseTimeout()
	return []peering.Message{c.requestSync(now, peer, math.MaxUint64)}
}

// selectPeer ends the turn of the last peer, and returns the candidate whose turns have taken the least
// time. Every peer thus gets an equal share of the time and not of the requests, so that Byzantine peers
// that answer late cannot hold the download below the rate at which they add blocks.
func (c *catchUp) selectPeer(now time.Duration, candidates replicaset.Set) (selected int, found bool) {
	last := &c.channels[c.lastPeer]
	last.usedTime = min(max(now-last.requestTime, timing.FetchDelay), c.getResponseTimeout())
	for peer, channel := range c.channels {
		if channel.isOutstanding {
			candidates.Remove(peer)
		}
	}
	if candidates == 0 {
		return 0, false
	}
	selected = candidates.RankMembers(c.lastPeer, func(peer int) time.Duration { return c.channels[peer].usedTime })[0]
	leastTime := c.channels[selected].usedTime
	for peer := range c.channels {
		c.channels[peer].usedTime = max(0, c.channels[peer].usedTime-leastTime)
	}
	return selected, true
}

func (c *catchUp) requestSync(now time.Duration, peer int, lastRound uint64) peering.Message {
	channel, request := &c.channels[peer], c.dag.Core.BuildSyncRequest(lastRound)
	request.MaxBytes, request.RequestNumber, request.IsPipelined = channel.maxBytes, channel.requestNumber+1, channel.isOutstanding
	if channel.coveredRound = 0; lastRound != math.MaxUint64 && c.lacksWithheldBlocks(now, peer) {
		request.MaxBytes, channel.coveredRound = maxSyncResponseBytes, lastRound
	}
	if !channel.isOutstanding {
		channel.waitStartTime, channel.receivedBytes = now, 0
	}
	c.lastPeer, channel.requestNumber = peer, request.RequestNumber
	channel.isOutstanding, channel.hasMore, channel.requestTime, channel.requestRound = true, false, now, c.dag.Core.GetQuorumRound()
	return peering.Message{Peer: peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: request}}}
}

// probeChannels asks for an empty response where a response is overdue. A connection delivers
// in order, so the empty response shows that the first one was lost and is not merely queued. A
// repeated request would instead add a duplicate to a link that is already congested.
func (c *catchUp) probeChannels(now time.Duration) (probes []peering.Message) {
	for peer, channel := range c.channels {
		if channel.isOutstanding && now-channel.requestTime >= syncTimeout {
			probe := &wire.SyncRequest{RequestNumber: channel.requestNumber}
			probes = append(probes, peering.Message{Peer: peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: probe}}})
		}
	}
	return probes
}

// addCertificate accepts certificates only during a request, which an invalid one ends.
// Each request thus wastes the signature checks of at most one block.
func (c *catchUp) addCertificate(now time.Duration, peer int, message *wire.RoundCertificate) (isRejected bool) {
	channel := &c.channels[peer]
	if !channel.isOutstanding {
		return false
	}
	if certificate, err := block.ParseRoundCertificate(message, c.epochs.GetActiveMembership().GetSize()); err != nil || !c.dag.Core.AddCertificate(now, certificate) {
		channel.isOutstanding = false
		return true
	}
	return false
}

// isTrueOfHonestPeer reports whether more than f recent statuses satisfy predicate.
func (c *catchUp) isTrueOfHonestPeer(now time.Duration, predicate func(*wire.PeerStatus) bool) bool {
	return c.peers.CountStatuses(now, predicate) > c.getPeerMembership().GetFaultLimit()
}

func (c *catchUp) countReceivedBytes(peer, byteCount int) {
	c.channels[peer].receivedBytes += uint64(byteCount)
	c.hasReceivedBytes = true
}

// addResponse raises the size limit of every channel after a fast response, because that shows the
// speed of this replica's own link.
func (c *catchUp) addResponse(now time.Duration, peer int, response *wire.SyncResponse) {
	defer c.updateLongRoundTrip()
	channel := &c.channels[peer]
	if channel.isProbeOutstanding && response.GetRequestNumber() == 0 {
		channel.recordProbeResponse(now)
		return
	}
	if !c.dag.IsRunning() {
		return
	}
	maxTransferTime := syncTimeout + slowStartRoundTripCount*c.stableRoundTrip
	provenBytes := min(channel.recordResponse(now, response, c.dag.Core.GetQuorumRound(), c.longRoundTrip, maxTransferTime), maxSyncBytes)
	for other := range c.channels {
		c.channels[other].maxBytes = max(c.channels[other].maxBytes, provenBytes)
	}
}

// cancelRequest follows a change of the connection to peer, which loses any outstanding response.
func (c *catchUp) cancelRequest(peer int) {
	channel := &c.channels[peer]
	channel.isOutstanding, channel.isProbeOutstanding, channel.needsProbe, channel.baseRoundTrip = false, false, c.peers.IsConnected(peer), 0
}

// discardOutdatedRoundTrips measures baseRoundTrip again where even the smallest responses are late, because it may have risen.
func (c *catchUp) discardOutdatedRoundTrips() {
	for peer := range c.channels {
		if channel := &c.channels[peer]; channel.maxBytes == minSyncBytes && channel.baseRoundTrip > 0 {
			channel.needsProbe, channel.baseRoundTrip = !channel.isProbeOutstanding, 0
		}
	}
}

// probeRoundTrips returns an empty request with number 0 for each new connection, and repeats it while longRoundTrip is set,
// which may be due to a queue. It must precede advanceState, so that no other response delays the measurement of baseRoundTrip.
func (c *catchUp) probeRoundTrips(now time.Duration) (probes []peering.Message) {
	for peer := range c.getPeerMembership().GetVoters().All() {
		channel := &c.channels[peer]
		needsRepetition := c.longRoundTrip > 0 && channel.baseRoundTrip > timing.MaxRoundTrip && !channel.isProbeOutstanding
		if (channel.needsProbe || needsRepetition) && c.dag.IsRunning() {
			channel.needsProbe, channel.isProbeOutstanding, channel.probeTime = false, true, now
			probes = append(probes, peering.Message{Peer: peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: &wire.SyncRequest{}}}})
		}
	}
	return probes
}

func (c *catchUp) updateLongRoundTrip() {
	c.longRoundTrip, c.stableRoundTrip = c.computeLongRoundTrip(0), c.computeLongRoundTrip(stableProbeCount)
}

func (c *catchUp) computeLongRoundTrip(minMatchingProbeCount int) time.Duration {
	roundTrips := make([]time.Duration, c.getPeerMembership().GetSize())
	for peer := range c.getPeerMembership().GetVoters().All() {
		if channel := &c.channels[peer]; channel.baseRoundTrip > timing.MaxRoundTrip && channel.matchingProbeCount >= minMatchingProbeCount {
			roundTrips[peer] = channel.baseRoundTrip
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)-1-c.getPeerMembership().GetFaultLimit()]
}
