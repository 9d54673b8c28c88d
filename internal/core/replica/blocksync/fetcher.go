package blocksync

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/dag"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/block"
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
	// MaxOptionalTransfers allows one transfer for the bulk of the lag and one for the lag that
	// arose meanwhile. Without a limit, a busy replica could repeat transfers and never catch up.
	MaxOptionalTransfers = 2
)

type fetcherState int

const (
	// statePaused fetches nothing while the DAG is stopped.
	statePaused fetcherState = iota
	// stateBacklogged takes no blocks while maxBacklogBytes await execution, which bounds the memory of the DAG.
	stateBacklogged
	// stateFollowing asks a peer only for the missing ancestors of that peer's own blocks.
	stateFollowing
	// stateStalled asks every peer once in each syncTimeout, because a round that does not complete may have
	// lost messages.
	stateStalled
	// stateLagging asks the peers that are ahead in rotation, one at a time, so that a slow link
	// carries each round once.
	stateLagging
)

// Fetcher fetches the blocks and certificates that the DAG lacks. Each peer has a channel of its
// own, so nothing that one peer sends or withholds can delay a request to another while the
// replica follows.
type Fetcher struct {
	epochs             epochstore.View
	dag                *dag.DAG
	peers              peering.Table
	transferLagRecords uint64

	state    fetcherState
	channels []syncChannel
	lag      lagMonitor
	// lastPeer is the peer that was asked last.
	lastPeer int
	deadline time.Duration
	// longRoundTrip is the baseRoundTrip that more than f channels reach, or 0 if that is within timing.MaxRoundTrip.
	// It may include a queue. stableRoundTrip counts only the channels whose baseRoundTrip is stable, which a queue rarely is.
	longRoundTrip, stableRoundTrip time.Duration
	// lastReceiveTime is when the last message of the DAG arrived. hasReceivedBytes is set until AdvanceState updates it.
	lastReceiveTime, congestedUntil time.Duration
	hasReceivedBytes                bool
}

// NewFetcher returns the fetcher of replica self. transferLagRecords is the lag from which it prefers a snapshot; 0 selects the default.
func NewFetcher(self int, transferLagRecords uint64, epochs epochstore.View, graph *dag.DAG, peers peering.Table) *Fetcher {
	channels := make([]syncChannel, len(peers))
	for peer := range channels {
		channels[peer] = syncChannel{maxBytes: initialSyncBytes, requestTime: -peering.TickInterval, minRoundTrip: timing.MaxRoundTrip}
	}
	return &Fetcher{
		epochs: epochs, dag: graph, peers: peers, transferLagRecords: cmp.Or(transferLagRecords, defaultTransferLagRecords),
		channels: channels, lastPeer: self, deadline: consensus.NoDeadline,
	}
}

// IsBacklogged reports whether the DAG must take no further block.
func (c *Fetcher) IsBacklogged() bool { return c.state == stateBacklogged }

// GetDeadline returns the latest time for the next AdvanceState.
func (c *Fetcher) GetDeadline() time.Duration { return c.deadline }

// NeedsThrottling reports whether the replica cannot catch up unless its peers slow their rounds.
func (c *Fetcher) NeedsThrottling() bool { return c.lag.needsThrottling }

// getPeerMembership returns the membership whose voters the replica fetches from. The DAG may be of an earlier epoch.
func (c *Fetcher) getPeerMembership() *cluster.Membership { return c.epochs.GetChain().GetMembership() }

// isDue reports whether dueTime has come, and otherwise schedules an Advance for it.
func (c *Fetcher) isDue(now, dueTime time.Duration) bool {
	if now < dueTime {
		c.deadline = min(c.deadline, dueTime)
	}
	return now >= dueTime
}

// isCongested reports whether more than f peers have answered late within the last second, which never
// happens on a timely network. What seems to be missing is then usually queued, and duplicates would keep
// the link congested.
func (c *Fetcher) isCongested(now time.Duration) bool {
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

// IsFarBehind reports whether an honest peer is more than maxLagRounds ahead.
func (c *Fetcher) IsFarBehind(now time.Duration) bool {
	limit := block.EpochRound{Epoch: c.epochs.GetActiveMembership().Epoch, Round: c.dag.Core.GetQuorumRound() + maxLagRounds}
	return c.isTrueOfHonestPeer(now, func(status *wire.PeerStatus) bool { return limit.IsBefore(getStatusRound(status)) })
}

// countLagRounds returns by how many rounds of the running DAG more than f peers, and hence an honest one, are ahead.
// It returns 0 up to maxLagRounds.
func (c *Fetcher) countLagRounds() uint64 {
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

// AdvanceState selects the state, and returns the requests that are due in it.
func (c *Fetcher) AdvanceState(now time.Duration, hasRecovered, isLogCurrent bool) []peering.Message {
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
		c.state = statePaused
		return nil
	case c.dag.HasCommit() && c.dag.Core.ComputeBacklogBytes() > maxBacklogBytes:
		c.state = stateBacklogged
		return nil
	case !hasRecovered || c.IsFarBehind(now):
		c.state = stateLagging
		if c.longRoundTrip > 0 {
			c.dag.Core.SetExtraRoundsAhead(distantRoundsAhead)
		}
		return c.requestFromNextPeer(now, isLogCurrent)
	case c.isDue(now, c.dag.Core.GetRoundStartTime()+syncTimeout) && !c.deferStall(now):
		c.state = stateStalled
	default:
		c.state = stateFollowing
	}
	return c.requestFromEachPeer(now)
}

// deferStall reports whether the missing blocks of an overdue round are probably queued on a congested link. A request
// would be outdated on arrival, and its response would repeat them. A deferral sends no request that could
// show the congestion, so it extends congestedUntil itself.
func (c *Fetcher) deferStall(now time.Duration) bool {
	if c.longRoundTrip > 0 || now >= c.congestedUntil && !c.isCongested(now) ||
		c.isDue(now, min(c.lastReceiveTime+syncTimeout, c.dag.Core.GetRoundStartTime()+maxStallTimeout)) {
		return false
	}
	c.congestedUntil = now + maxStallTimeout
	return true
}

// AddCertificate accepts certificates only during a request, which an invalid one ends.
// Each request thus wastes the signature checks of at most one block.
func (c *Fetcher) AddCertificate(now time.Duration, peer int, message *wire.RoundCertificate) (isRejected bool) {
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
func (c *Fetcher) isTrueOfHonestPeer(now time.Duration, predicate func(*wire.PeerStatus) bool) bool {
	return c.peers.CountStatuses(now, predicate) > c.getPeerMembership().GetFaultLimit()
}

// CountReceivedBytes records the size of each message of the DAG from peer.
func (c *Fetcher) CountReceivedBytes(peer, byteCount int) {
	c.channels[peer].receivedBytes += uint64(byteCount)
	c.hasReceivedBytes = true
}

// AddResponse raises the size limit of every channel after a fast response, because that shows the
// speed of this replica's own link.
func (c *Fetcher) AddResponse(now time.Duration, peer int, response *wire.SyncResponse) {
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

// CancelRequest follows a change of the connection to peer, which loses any outstanding response.
func (c *Fetcher) CancelRequest(peer int) {
	channel := &c.channels[peer]
	channel.isOutstanding, channel.isProbeOutstanding, channel.needsProbe, channel.baseRoundTrip = false, false, c.peers.IsConnected(peer), 0
}
