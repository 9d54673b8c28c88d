package blocksync

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// discardOutdatedRoundTrips measures baseRoundTrip again where even the smallest responses are late, because it may have risen.
func (c *Fetcher) discardOutdatedRoundTrips() {
	for peer := range c.channels {
		if channel := &c.channels[peer]; channel.maxBytes == minSyncBytes && channel.baseRoundTrip > 0 {
			channel.needsProbe, channel.baseRoundTrip = !channel.isProbeOutstanding, 0
		}
	}
}

// ProbeRoundTrips returns an empty request with number 0 for each new connection, and repeats it while longRoundTrip is set,
// which may be due to a queue. It must precede AdvanceState, so that no other response delays the measurement of baseRoundTrip.
func (c *Fetcher) ProbeRoundTrips(now time.Duration) (probes []peering.Message) {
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

func (c *Fetcher) updateLongRoundTrip() {
	c.longRoundTrip, c.stableRoundTrip = c.computeLongRoundTrip(0), c.computeLongRoundTrip(stableProbeCount)
}

func (c *Fetcher) computeLongRoundTrip(minMatchingProbeCount int) time.Duration {
	roundTrips := make([]time.Duration, c.getPeerMembership().GetSize())
	for peer := range c.getPeerMembership().GetVoters().All() {
		if channel := &c.channels[peer]; channel.baseRoundTrip > timing.MaxRoundTrip && channel.matchingProbeCount >= minMatchingProbeCount {
			roundTrips[peer] = channel.baseRoundTrip
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)-1-c.getPeerMembership().GetFaultLimit()]
}
