package blocksync

import (
	"math"
	"time"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// requestFromEachPeer takes the peers in rotation, so that none is starved on a congested link.
func (c *Fetcher) requestFromEachPeer(now time.Duration) (requests []peering.Message) {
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
func (c *Fetcher) findNeededRound(now time.Duration, peer int, hasUnacceptedBlock bool) uint64 {
	channel := &c.channels[peer]
	if !c.peers.IsVoter(peer) || !c.peers.IsConnected(peer) {
		return 0
	}
	if !channel.isOutstanding && (channel.hasMore || c.state == stateStalled && c.isDue(now, channel.requestTime+syncTimeout)) {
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
func (c *Fetcher) lacksWithheldBlocks(now time.Duration, peer int) bool {
	return !c.channels[peer].isLate(now) && !c.isCongested(now) && c.dag.Core.MayLackOnlyWithheldParents(peer)
}

// getResponseTimeout returns how long a lagging replica waits before it asks another peer for the same rounds. Without a
// stableRoundTrip, a response that takes longer halves its size limit, so duplicates cannot sustain a queue. With one, the
// requests overlap, because a single TCP window grows too slowly on a long round trip.
func (c *Fetcher) getResponseTimeout() time.Duration {
	return syncTimeout + c.longRoundTrip - c.stableRoundTrip
}

func (c *Fetcher) requestFromNextPeer(now time.Duration, isLogCurrent bool) []peering.Message {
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

// selectPeer ends the fetch attempt of the last peer, and returns the candidate whose attempts have taken the least
// time. Every peer thus gets an equal share of the time and not of the requests, so that Byzantine peers
// that answer late cannot hold the download below the rate at which they add blocks.
func (c *Fetcher) selectPeer(now time.Duration, candidates replicaset.Set) (selected int, found bool) {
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

func (c *Fetcher) requestSync(now time.Duration, peer int, lastRound uint64) peering.Message {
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

// ProbeChannels asks for an empty response where a response is overdue. A connection delivers
// in order, so the empty response shows that the first one was lost and is not merely queued. A
// repeated request would instead add a duplicate to a link that is already congested.
func (c *Fetcher) ProbeChannels(now time.Duration) (probes []peering.Message) {
	for peer, channel := range c.channels {
		if channel.isOutstanding && now-channel.requestTime >= syncTimeout {
			probe := &wire.SyncRequest{RequestNumber: channel.requestNumber}
			probes = append(probes, peering.Message{Peer: peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: probe}}})
		}
	}
	return probes
}
