package statesync

import (
	"time"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// fetcher asks one peer at a time, in rotation, so a faulty peer only causes delay.
type fetcher struct {
	peer int
	// deadline ends the attempt with peer.
	deadline time.Duration
}

// fetchTimeout covers one response of a few MiB.
const fetchTimeout = 2 * time.Second

// selectPeer moves f to the next peer with a recent status, if the previous attempt has ended. It
// reports whether the caller should start an attempt.
func (f *fetcher) selectPeer(now time.Duration, peers peering.Table) bool {
	if now < f.deadline {
		return false
	}
	ranked := peers.ListPeers(now, func(*wire.PeerStatus) bool { return true }).RankMembers(f.peer, func(int) time.Duration { return 0 })
	if len(ranked) > 0 {
		f.peer = ranked[0]
	}
	return len(ranked) > 0
}

// isAwaiting reports whether the current attempt asks peer.
func (f *fetcher) isAwaiting(peer int, now time.Duration) bool {
	return peer == f.peer && now < f.deadline
}

// skipPeer ends the attempt after a pause, in case every peer gives the same answer.
func (f *fetcher) skipPeer(now time.Duration) {
	f.deadline = min(f.deadline, now+peering.TickInterval/10)
}

// maxTimeoutDoublings lets an attempt grow to a few minutes, which covers a link of 1 Mbit/s.
const maxTimeoutDoublings = 6

// fetchBackoff doubles the length of attempts whenever more than f peers, and hence an honest one, have been too slow.
// Attempts therefore adapt to a slow link, and f peers cannot inflate them.
type fetchBackoff struct {
	// slowPeers holds the peers that have missed a deadline since the last of timeoutDoublings.
	slowPeers        replicaset.Set
	timeoutDoublings int
}

func (s *fetchBackoff) recordSlowPeer(peer, faultLimit int) {
	if s.slowPeers.Add(peer); s.slowPeers.Count() > faultLimit {
		s.slowPeers, s.timeoutDoublings = 0, min(s.timeoutDoublings+1, maxTimeoutDoublings)
	}
}

func (f *fetcher) addressRequest(request *wire.PeerMessage) peering.Message {
	return peering.Message{Peer: f.peer, Content: request}
}
