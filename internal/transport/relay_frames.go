package transport

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	maxChunkBytes = 64 << 10
	// maxPacketBytes leaves space for a header for each replica.
	maxPacketBytes = maxChunkBytes + 64*cluster.MaxReplicaCount
)

// receiveFrame forwards or processes a frame that peer sender has sent directly, and returns the cost of doing so.
func (r *Relay) receiveFrame(sender int, frame *wire.RelayFrame) (cost int) {
	if len(frame.GetPacket()) > maxPacketBytes || len(frame.GetSignature()) != ed25519.SignatureSize {
		return 0
	}
	origin := int(frame.GetOrigin())
	r.mutex.Lock()
	membership, isUsable := r.membership, r.isUsablePeer(frame.GetOrigin()) && r.isUsablePeer(uint32(sender))
	if isUsable && origin == sender {
		r.forwardFrame(frame, frame.GetTarget(), replicaset.Set(frame.GetCopyTargets()))
	}
	r.mutex.Unlock()
	if !isUsable || origin == sender {
		return 0
	}
	packet, usage := verifyPacket(membership, frame)
	if index := slices.IndexFunc(packet.GetHeaders(), func(header *wire.RelayHeader) bool { return int(header.GetTarget()) == r.self }); index >= 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		// Only a new packet is copied, so a replay cannot use the budget of its origin.
		if r.membership == membership && r.isUsablePeer(frame.GetOrigin()) && r.receivePacket(sender, frame, packet, packet.GetHeaders()[index]) {
			r.copyFrame(frame, packet)
		}
	}
	return ComputeMessageCost(len(frame.GetPacket()), usage)
}

// getSigningOrigin includes the genesis digest, which a direct stream presents in its metadata.
func getSigningOrigin(membership *cluster.Membership) string {
	return membership.Origin + " " + membership.GenesisDigest
}

// verifyPacket returns nil unless frame holds a packet that its origin has signed.
func verifyPacket(membership *cluster.Membership, frame *wire.RelayFrame) (*wire.RelayPacket, wire.Usage) {
	var packet wire.RelayPacket
	key, digest := membership.Keys[frame.GetOrigin()], sha256.Sum256(frame.GetPacket())
	if !signing.Verify(key, signing.DomainRelay, getSigningOrigin(membership), digest, frame.GetSignature()) {
		return nil, wire.Usage{}
	}
	usage, err := wire.Decode(frame.GetPacket(), &packet)
	if err != nil {
		return nil, usage
	}
	return &packet, usage
}

func addressFrame(frame *wire.RelayFrame, target int, copyTargets replicaset.Set) *wire.RelayFrame {
	return &wire.RelayFrame{
		Origin: frame.GetOrigin(), Packet: frame.GetPacket(), Signature: frame.GetSignature(),
		Target: uint32(target), CopyTargets: uint64(copyTargets),
	}
}

// selectMembers returns count members of set, or all if it has fewer. It starts at position offset.
func selectMembers(set replicaset.Set, offset, count int) []int {
	members := slices.Collect(set.All())
	offset %= max(1, len(members))
	return slices.Concat(members[offset:], members[:offset])[:min(count, len(members))]
}

// The remaining methods of this file require r.mutex.

func (r *Relay) forwardFrame(frame *wire.RelayFrame, target uint32, copyTargets replicaset.Set) {
	if r.isUsablePeer(target) && r.peers[frame.GetOrigin()].forwarding.allowFrame(int(target), len(frame.GetPacket())) {
		r.queueFrame(int(target), addressFrame(frame, int(target), copyTargets))
	}
}

// copyFrame sends one copy to each further target. The intermediate node can change copy_targets, but not the signed headers.
func (r *Relay) copyFrame(frame *wire.RelayFrame, packet *wire.RelayPacket) {
	remaining := replicaset.Set(frame.GetCopyTargets())
	for _, header := range packet.GetHeaders() {
		if target := header.GetTarget(); r.isUsablePeer(target) && remaining.Contains(int(target)) {
			remaining.Remove(int(target))
			r.forwardFrame(frame, target, 0)
		}
	}
}

// signPacket returns a frame without a target.
func (r *Relay) signPacket(headers []*wire.RelayHeader, chunk *wire.RelayChunk) *wire.RelayFrame {
	packet := wire.Encode(&wire.RelayPacket{Headers: headers, Neighbors: uint64(r.listNeighbors()), Chunk: chunk})
	signature := signing.Sign(r.key, signing.DomainRelay, getSigningOrigin(r.membership), sha256.Sum256(packet))
	return &wire.RelayFrame{Origin: uint32(r.self), Packet: packet, Signature: signature}
}

// sendOnce sends frame to targets, which have sessions, on the cheapest path. One target copies it to
// the targets that it reaches, so a broadcast crosses a partition once and not once for each target.
// It returns the intermediate node of each target that does not depend on such a copy.
func (r *Relay) sendOnce(frame *wire.RelayFrame, targets replicaset.Set) (intermediates map[int]replicaset.Set) {
	intermediates = map[int]replicaset.Set{}
	for targets != 0 {
		target := selectMembers(targets, r.rotation, 1)[0]
		targets.Remove(target)
		for _, intermediate := range selectMembers(r.listIntermediates(target), r.self+r.rotation, 1) {
			copyTargets := targets & r.peers[target].session.neighbors
			r.queueFrame(intermediate, addressFrame(frame, target, copyTargets))
			targets, intermediates[target] = targets&^copyTargets, 1<<intermediate
		}
	}
	return intermediates
}

// sendRedundantly sends frame through f+1 of intermediates, of which one is honest, or through all.
func (r *Relay) sendRedundantly(frame *wire.RelayFrame, target int, intermediates replicaset.Set) {
	for _, intermediate := range selectMembers(intermediates, r.self+r.rotation, r.membership.GetFaultLimit()+1) {
		r.queueFrame(intermediate, addressFrame(frame, target, 0))
	}
}

// sendHeader sends a packet without a chunk, which is never resent.
func (r *Relay) sendHeader(header *wire.RelayHeader, intermediates replicaset.Set) {
	r.sendRedundantly(r.signPacket([]*wire.RelayHeader{header}, nil), int(header.GetTarget()), intermediates)
}
