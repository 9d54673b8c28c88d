package transport

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// broadcastDelay lets a broadcast reach the queues of all relayed peers, so that one packet carries it.
const broadcastDelay = 2 * time.Millisecond

// runRelayedRoute sends the messages for the peer of link through the session of current, until that route ends.
func (m *Mesh) runRelayedRoute(link *Link, current Route) {
	for delay.Sleep(current.Context, broadcastDelay) {
		m.relay.mutex.Lock()
		m.flushRelayedQueues()
		senderWakeup := current.session.senderWakeup
		m.relay.mutex.Unlock()
		select {
		case <-m.queues[link.Peer].ready:
		case <-senderWakeup:
		case <-current.Context.Done():
		case <-link.Context.Done():
			return
		}
	}
}

// flushRelayedQueues sends the queued messages of all relayed peers whose window has space. It requires
// the mutex of the relay.
func (m *Mesh) flushRelayedQueues() {
	for {
		pending := map[int][]*wire.PeerMessage{}
		for peer := range m.relay.peers {
			if s := m.relay.GetRoute(peer).session; s != nil && s.hasCapacity() {
				if messages := m.queues[peer].takeEnvelope().GetMessages(); messages != nil {
					pending[peer] = messages
				}
			}
		}
		if len(pending) == 0 {
			return
		}
		for _, group := range groupMessages(pending) {
			encoded := wire.Encode(&wire.Envelope{Messages: group.messages})
			for ; len(encoded) > maxChunkBytes; encoded = encoded[maxChunkBytes:] {
				m.relay.sendChunk(group.targets, &wire.RelayChunk{Data: encoded[:maxChunkBytes]})
			}
			m.relay.sendChunk(group.targets, &wire.RelayChunk{Data: encoded, IsLast: true})
		}
	}
}

// messageGroup holds consecutive messages that go to the same peers.
type messageGroup struct {
	targets  replicaset.Set
	messages []*wire.PeerMessage
}

// groupMessages merges the messages of several peers, and empties pending. Each peer's messages keep
// their order, and a message that several peers share appears once.
func groupMessages(pending map[int][]*wire.PeerMessage) (groups []messageGroup) {
	remainingCounts := map[*wire.PeerMessage]int{}
	for _, messages := range pending {
		for _, message := range messages {
			remainingCounts[message]++
		}
	}
	for len(pending) > 0 {
		heads := map[*wire.PeerMessage]replicaset.Set{}
		for peer, messages := range pending {
			heads[messages[0]] = heads[messages[0]].With(peer)
		}
		// The next message is the one that the fewest peers have behind another message.
		next := slices.MinFunc(slices.Collect(maps.Keys(heads)), func(a, b *wire.PeerMessage) int {
			return cmp.Or(cmp.Compare(remainingCounts[a]-heads[a].Count(), remainingCounts[b]-heads[b].Count()), cmp.Compare(heads[a], heads[b]))
		})
		if len(groups) == 0 || groups[len(groups)-1].targets != heads[next] {
			groups = append(groups, messageGroup{targets: heads[next]})
		}
		last := &groups[len(groups)-1]
		last.messages = append(last.messages, next)
		for peer := range heads[next].All() {
			remainingCounts[next]--
			if pending[peer] = pending[peer][1:]; len(pending[peer]) == 0 {
				delete(pending, peer)
			}
		}
	}
	return groups
}
