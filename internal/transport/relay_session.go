package transport

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// sessionWindowBytes bounds the packets of one direction that are sent and not yet processed, apart
	// from the last one. It allows 3 MB/s at a round trip of 160 ms.
	sessionWindowBytes = 512 << 10
	// packetOverheadBytes covers the memory of a kept packet other than its encoding.
	packetOverheadBytes = 512
	// acknowledgementDelay is how long an acknowledgement waits for a chunk that can carry it.
	acknowledgementDelay = 200 * time.Millisecond
	// resendTicks exceeds acknowledgementDelay and a round trip of three links between distant sites.
	resendTicks = 3
	// A packet is resent again only for the case that a stream on the honest path has failed.
	repeatedResendTicks = 6
	// A session in use is probed after probeTicks without progress. Any session ends after sessionTicks.
	probeTicks   = 6
	sessionTicks = 16
	// A nonce opens a session for at most 2*nonceTicks, which is less than sessionTicks. A node that has waited in
	// a session that its peer never joined has therefore signed no packet that can still open one. Otherwise
	// an intermediate node could keep both ends in such sessions in turn.
	nonceTicks = 6
)

// session is a reliable, ordered exchange of chunks with one peer. Relay.mutex guards its fields.
type session struct {
	peer      int
	peerNonce uint64
	ctx       context.Context
	cancel    context.CancelFunc
	// neighbors is the value in the peer's last new packet.
	neighbors replicaset.Set
	// progressTick is when a new chunk or acknowledgement last arrived.
	progressTick int
	// acknowledgementTick is when acknowledgedSequence last grew.
	acknowledgementTick int

	// unacknowledged holds the packets after acknowledgedSequence. The first transmittedCount of them
	// have been sent, and the others wait for space in the window.
	unacknowledged                     []outboundPacket
	acknowledgedSequence               uint64
	transmittedCount, transmittedBytes int
	// senderWakeup is closed and replaced at each new acknowledgement or tunnel.
	senderWakeup chan struct{}

	// received holds the packets after processedSequence, by their sequence.
	received          map[uint64]inboundPacket
	receivedBytes     int
	processedSequence uint64
	chunkArrived      chan struct{}
	// unreportedBytes is the size of the processed packets that no header has acknowledged.
	unreportedBytes int
	// acknowledgementTimer is nil unless an acknowledgement is due.
	acknowledgementTimer *time.Timer

	// tunnels holds the newest tunnel of each side, by the parity of its number.
	tunnels [2]tunnel
}

type outboundPacket struct {
	frame                    *wire.RelayFrame
	transmitTick, resendTick int
	// usedIntermediates already have the frame with the peer as its target. After a resend it holds all that were available.
	usedIntermediates replicaset.Set
}

type inboundPacket struct {
	chunk     *wire.RelayChunk
	byteCount int
}

func countWindowBytes(frame *wire.RelayFrame) int {
	return len(frame.GetPacket()) + packetOverheadBytes
}

func drawNonce() uint64 {
	var nonce [8]byte
	rand.Read(nonce[:])
	return binary.BigEndian.Uint64(nonce[:])
}

func (s *session) hasCapacity() bool { return s.transmittedBytes < sessionWindowBytes }

func (s *session) wakeSenders() {
	close(s.senderWakeup)
	s.senderWakeup = make(chan struct{})
}

// processChunks passes on the chunks of s in order, until s ends or the peer sends an invalid envelope.
func (r *Relay) processChunks(s *session) {
	var envelope []byte
	for next, isOpen := r.waitForChunk(s); isOpen; next, isOpen = r.waitForChunk(s) {
		if next.chunk.GetTunnelNumber() != 0 {
			r.writeToTunnel(s, next.chunk)
		} else if envelope = append(envelope, next.chunk.GetData()...); len(envelope) > MaxMessageBytes {
			return
		} else if next.chunk.GetIsLast() {
			if r.receiveEnvelope(s.ctx, s.peer, envelope) != nil {
				return
			}
			envelope = nil
		}
		r.releaseChunk(s, next)
	}
}

func (r *Relay) waitForChunk(s *session) (next inboundPacket, isOpen bool) {
	for s.ctx.Err() == nil {
		r.mutex.Lock()
		next, exists := s.received[s.processedSequence+1]
		r.mutex.Unlock()
		if exists {
			return next, true
		}
		select {
		case <-s.chunkArrived:
		case <-s.ctx.Done():
		}
	}
	return inboundPacket{}, false
}

func (r *Relay) releaseChunk(s *session, processed inboundPacket) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.processedSequence++
	delete(s.received, s.processedSequence)
	s.receivedBytes -= processed.byteCount
	if s.unreportedBytes += processed.byteCount; s.unreportedBytes >= sessionWindowBytes/4 {
		r.sendAcknowledgement(s)
	} else {
		r.scheduleAcknowledgement(s)
	}
}

// The remaining methods of this file require r.mutex.

// receivePacket applies a verified packet that arrived through peer sender, with header for this node.
// It reports whether the packet has a chunk that is new.
func (r *Relay) receivePacket(sender int, frame *wire.RelayFrame, packet *wire.RelayPacket, header *wire.RelayHeader) bool {
	peer := int(frame.GetOrigin())
	state := &r.peers[peer]
	if state.session == nil && header.GetTargetNonce() == state.previousNonce {
		state.nonce = state.previousNonce
	}
	if header.GetTargetNonce() != state.nonce {
		// The packet may be a replay, so the answer changes no state and takes only the same path.
		if state.session == nil && packet.GetChunk() == nil {
			r.sendHeader(&wire.RelayHeader{Target: uint32(peer), OriginNonce: state.nonce, TargetNonce: header.GetOriginNonce()}, 1<<sender)
		}
		return false
	}
	if state.session == nil {
		r.openSession(peer, header.GetOriginNonce(), replicaset.Set(packet.GetNeighbors()))
	}
	s := state.session
	if header.GetOriginNonce() != s.peerNonce {
		return false
	}
	r.applyAcknowledgement(s, header.GetAcknowledgedSequence())
	if packet.GetChunk() == nil {
		return false
	}
	if _, isHeld := s.received[header.GetSequence()]; isHeld || header.GetSequence() <= s.processedSequence {
		r.scheduleAcknowledgement(s)
		return false
	}
	if s.receivedBytes > sessionWindowBytes+maxPacketBytes {
		return false
	}
	s.received[header.GetSequence()] = inboundPacket{packet.GetChunk(), countWindowBytes(frame)}
	s.receivedBytes += countWindowBytes(frame)
	s.neighbors = replicaset.Set(packet.GetNeighbors())
	r.recordProgress(s)
	wakeup.Send(s.chunkArrived)
	return true
}

func (r *Relay) openSession(peer int, peerNonce uint64, neighbors replicaset.Set) {
	s := &session{
		peer: peer, peerNonce: peerNonce, neighbors: neighbors,
		received: map[uint64]inboundPacket{}, senderWakeup: make(chan struct{}), chunkArrived: make(chan struct{}, 1),
	}
	s.ctx, s.cancel = context.WithCancel(r.ctx)
	r.peers[peer].session = s
	r.sendAcknowledgement(s)
	r.recordProgress(s)
	go r.processChunks(s)
}

func (r *Relay) closeSession(peer int) {
	state := &r.peers[peer]
	if state.session != nil {
		state.session.cancel()
	}
	state.session, state.nonce, state.previousNonce = nil, drawNonce(), drawNonce()
	r.setRoute(peer, nil)
}

// recordProgress notes that the peer of s is running, which makes s its route if the direct path is silent.
func (r *Relay) recordProgress(s *session) {
	s.progressTick = r.tickCount
	if r.peers[s.peer].isSilent() {
		r.setRoute(s.peer, s)
	}
}

// takeHeader returns a header for s, which makes a separate acknowledgement unnecessary.
func (r *Relay) takeHeader(s *session) *wire.RelayHeader {
	if s.acknowledgementTimer != nil {
		s.acknowledgementTimer.Stop()
	}
	s.acknowledgementTimer, s.unreportedBytes = nil, 0
	return &wire.RelayHeader{
		Target: uint32(s.peer), OriginNonce: r.peers[s.peer].nonce, TargetNonce: s.peerNonce, AcknowledgedSequence: s.processedSequence,
	}
}

func (r *Relay) sendAcknowledgement(s *session) {
	if s.ctx.Err() == nil {
		r.sendHeader(r.takeHeader(s), r.listIntermediates(s.peer))
	}
}

func (r *Relay) scheduleAcknowledgement(s *session) {
	if s.acknowledgementTimer == nil {
		s.acknowledgementTimer = time.AfterFunc(acknowledgementDelay, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.sendAcknowledgement(s)
		})
	}
}

// sendChunk appends chunk to the sessions of targets, as one packet.
func (r *Relay) sendChunk(targets replicaset.Set, chunk *wire.RelayChunk) {
	var headers []*wire.RelayHeader
	for target := range targets.All() {
		s := r.peers[target].session
		header := r.takeHeader(s)
		header.Sequence = s.acknowledgedSequence + uint64(len(s.unacknowledged)) + 1
		headers = append(headers, header)
	}
	frame := r.signPacket(headers, chunk)
	for target := range targets.All() {
		s := r.peers[target].session
		s.unacknowledged = append(s.unacknowledged, outboundPacket{frame: frame})
		targets.SetMember(target, s.hasCapacity())
	}
	r.transmitPacket(frame, targets)
}

// transmitPacket sends frame, which is the first untransmitted packet in the sessions of targets.
func (r *Relay) transmitPacket(frame *wire.RelayFrame, targets replicaset.Set) {
	intermediates := r.sendOnce(frame, targets)
	for target := range targets.All() {
		s := r.peers[target].session
		s.unacknowledged[s.transmittedCount] = outboundPacket{frame, r.tickCount, r.tickCount + resendTicks, intermediates[target]}
		s.transmittedCount++
		s.transmittedBytes += countWindowBytes(frame)
	}
}

func (r *Relay) applyAcknowledgement(s *session, sequence uint64) {
	count := sequence - s.acknowledgedSequence
	if sequence <= s.acknowledgedSequence || count > uint64(s.transmittedCount) {
		return
	}
	for _, acknowledged := range s.unacknowledged[:count] {
		s.transmittedBytes -= countWindowBytes(acknowledged.frame)
	}
	s.unacknowledged = slices.Delete(s.unacknowledged, 0, int(count))
	s.acknowledgedSequence, s.transmittedCount = sequence, s.transmittedCount-int(count)
	for s.hasCapacity() && s.transmittedCount < len(s.unacknowledged) {
		r.transmitPacket(s.unacknowledged[s.transmittedCount].frame, 1<<s.peer)
	}
	s.acknowledgementTick = r.tickCount
	s.wakeSenders()
	r.recordProgress(s)
	// Only an acknowledgement shows that s is faster than a slow direct path.
	if r.needsRelay(s.peer) {
		r.setRoute(s.peer, s)
	}
}

// probeSession makes the peer of s answer.
func (r *Relay) probeSession(s *session) {
	if len(s.unacknowledged) == 0 {
		r.sendChunk(1<<s.peer, &wire.RelayChunk{})
	}
}

// maintainSessions runs once in each tick.
func (r *Relay) maintainSessions() {
	hasResent := false
	for peer := range r.peers {
		switch s := r.peers[peer].session; {
		case s == nil:
			if state := &r.peers[peer]; r.tickCount%nonceTicks == 0 {
				state.nonce, state.previousNonce = drawNonce(), state.nonce
			}
		case r.tickCount >= s.progressTick+sessionTicks || r.isSlowerThanDirectLink(s):
			r.startBackoff(peer)
			r.closeSession(peer)
		default:
			hasResent = r.resendOverduePackets(s) || hasResent
			if r.tickCount >= s.progressTick+probeTicks && r.GetRoute(peer).session == s {
				r.probeSession(s)
			}
		}
	}
	if hasResent {
		r.rotation++
	}
}

func (r *Relay) resendOverduePackets(s *session) (hasResent bool) {
	intermediates := r.listIntermediates(s.peer)
	dueTick := r.tickCount - r.getQueueTicks(intermediates)
	// A single path keeps the order of packets, so it has lost none while it delivers the earlier ones.
	isOnlyPathDelivering := intermediates.Count() == 1 && r.tickCount < s.acknowledgementTick+repeatedResendTicks
	for index := range s.transmittedCount {
		if packet := &s.unacknowledged[index]; dueTick >= packet.resendTick {
			if isRepetition := packet.resendTick > packet.transmitTick+resendTicks; isRepetition && !isOnlyPathDelivering {
				packet.usedIntermediates = 0
			}
			r.sendRedundantly(packet.frame, s.peer, intermediates&^packet.usedIntermediates)
			packet.resendTick, packet.usedIntermediates, hasResent = r.tickCount+repeatedResendTicks, intermediates, true
		}
	}
	return hasResent
}
