package peering

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ResponseWriter collects the responses to one peer, and charges each to that peer's budget.
type ResponseWriter struct {
	peers    Table
	Peer     int
	Now      time.Duration
	Messages []Message
}

// AddResponse appends response to Messages, and charges it.
func (w *ResponseWriter) AddResponse(response *wire.PeerMessage) {
	w.Messages = append(w.Messages, w.peers.ChargeResponse(w.Now, w.Peer, response))
}

// HasBudget reports whether the peer may be sent further responses.
func (w *ResponseWriter) HasBudget() bool { return w.peers.hasBudget(w.Now, w.Peer) }

// NewResponseWriter returns an empty writer of the responses to peer.
func (t Table) NewResponseWriter(now time.Duration, peer int) *ResponseWriter {
	return &ResponseWriter{peers: t, Peer: peer, Now: now}
}
