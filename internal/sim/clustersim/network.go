package clustersim

import (
	"bytes"
	"time"

	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxDetectionDelay is the longest that a process takes to notice a silent peer.
const maxDetectionDelay = 3 * time.Second

const maxMemoBytes = 32 << 20

// link is a direction between two machine IDs.
type link struct{ sender, receiver int }

// network holds the current network faults.
type network struct {
	blocked      map[link]bool
	lossRate     float64
	extraDelay   time.Duration
	isReordering bool
	// lastArrival keeps each link in order while isReordering is false.
	lastArrival map[link]time.Duration
	// intercept, if set by a scripted test, takes over the deliveries for which it returns true.
	intercept func(receiver *machine, content *wire.PeerMessage, deliver func()) bool
	// rewrite, if set by an attack, replaces a message before it is sent, or drops it by returning nil.
	rewrite func(sender, receiver *machine, content *wire.PeerMessage) *wire.PeerMessage
	// decoded memoizes Replica.Decode for valid blocks, and blocks memoizes block.Decode. Otherwise
	// hashing each block at each receiver would dominate the run time.
	decoded   map[encodingKey]replica.Inbound
	blocks    map[encodingKey]*block.Block
	memoBytes int
}

// encodingKey identifies the bytes of an encoded block by their address. They never change once sent.
type encodingKey struct {
	first  *byte
	length int
}

// getEncodingKey returns the zero value unless content is a block.
func getEncodingKey(content *wire.PeerMessage) encodingKey {
	if encoded := content.GetBlock(); len(encoded) > 0 {
		return encodingKey{&encoded[0], len(encoded)}
	}
	return encodingKey{}
}

// decodeBlock returns nil unless content is a well-formed block.
func (s *simulation) decodeBlock(content *wire.PeerMessage) *block.Block {
	key := getEncodingKey(content)
	if key.length == 0 {
		return nil
	}
	if s.network.blocks[key] == nil {
		// Each served block is a new copy, which the memos would otherwise keep for the whole run.
		if s.network.memoBytes += key.length + 1<<10; s.network.memoBytes > maxMemoBytes {
			clear(s.network.blocks)
			clear(s.network.decoded)
			s.network.memoBytes = 0
		}
		s.network.blocks[key], _ = block.Decode(content.GetBlock())
	}
	return s.network.blocks[key]
}

// isLinked reports whether messages pass from sender to receiver: each must accept the other's key.
func (s *simulation) isLinked(sender, receiver *process) bool {
	return sender.machine.index != receiver.machine.index &&
		!s.network.blocked[link{sender.machine.id, receiver.machine.id}] &&
		acceptsKey(sender, receiver.machine) && acceptsKey(receiver, sender.machine)
}

func acceptsKey(p *process, peer *machine) bool {
	return bytes.Equal(p.GetMembership().GetMemberKey(peer.index), signing.GetPublicKey(peer.key))
}

// shortenRecords halves a response, as the size limit does in a log far longer than a simulated one.
func shortenRecords(sender *process, response *wire.LogResponse) {
	if count := uint64(len(response.GetRange().GetRecords())); count > 4 {
		response.Range = requireValue(sender.GetLedger().ReadRange(response.Range.FirstIndex, count/2, response.TreeSize))
	}
}

func (s *simulation) sendMessage(sender *process, message replica.Message) {
	if !s.options.HasProductionTransfers {
		shortenRecords(sender, message.Content.GetLogResponse())
	}
	// A forgery that all peers get can be certified, and one that only some get splits its slot.
	mayForge := sender.machine.adversary != nil && message.Peer == replica.Broadcast && message.Content.GetBlock() != nil
	if mayForge && s.isForging(sender.machine.adversary) {
		message.Content, mayForge = s.forgeBlock(sender.machine, message.Content.GetBlock()), false
	}
	for _, m := range s.machines {
		isAddressed := message.Peer == replica.Broadcast || message.Peer == m.index
		if !isAddressed || m.process == nil || !s.isLinked(sender, m.process) || s.drawChance(s.network.lossRate) {
			continue
		}
		content, delay := message.Content, s.drawNetworkDelay()
		if s.network.rewrite != nil {
			if content = s.network.rewrite(sender.machine, m, content); content == nil {
				continue
			}
		}
		if sender.machine.adversary != nil {
			if mayForge && s.isForging(sender.machine.adversary) {
				content = s.forgeBlock(sender.machine, content.GetBlock())
			}
			var addedDelay time.Duration
			if content, addedDelay = s.alterMessage(sender.machine.adversary, m.index, content); content == nil {
				continue
			}
			delay += addedDelay
		}
		s.transmitMessage(sender.machine, m.process, content, delay)
	}
}

// transmitMessage delivers content after its transmission time plus delay.
func (s *simulation) transmitMessage(sender *machine, receiver *process, content *wire.PeerMessage, delay time.Duration) {
	delay += sender.sendDelay + max(sender.siteDelay, receiver.machine.siteDelay) + s.reserveBandwidth(sender, receiver.machine, content.SizeVT())
	if route := (link{sender.id, receiver.machine.id}); !s.network.isReordering {
		delay = max(delay, s.network.lastArrival[route]-s.now)
		s.network.lastArrival[route] = s.now + delay
	}
	deliver := func() { s.runOnProcess(receiver, func() { s.receiveMessage(receiver, sender, content) }) }
	if s.network.intercept == nil || !s.network.intercept(receiver.machine, content, deliver) {
		s.scheduleAfter(delay, deliver)
	}
}

func (s *simulation) drawNetworkDelay() time.Duration {
	return s.drawDuration(100*time.Microsecond, s.parameters.maxNetworkDelay+s.network.extraDelay)
}

func (s *simulation) receiveMessage(receiver *process, sender *machine, content *wire.PeerMessage) {
	if !acceptsKey(receiver, sender) {
		return
	}
	key, sizeCost := getEncodingKey(content), time.Duration(content.SizeVT())*byteCost
	inbound, isValid := s.network.decoded[key]
	decodingCost := sizeCost + verificationCost
	if !isValid || inbound.Block.Epoch > receiver.GetMembership().Epoch {
		decodingCost = sizeCost + s.measureSignatures(func() { inbound, isValid = receiver.Decode(content) })
		if isValid && key.length > 0 {
			s.network.decoded[key] = inbound
		}
	}
	route := link{sender.id, receiver.machine.id}
	s.network.lastArrival[route] = max(s.network.lastArrival[route], s.now) + decodingCost
	receiver.machine.cpuTime += decodingCost
	if !isValid {
		return
	}
	for _, loop := range receiver.stages {
		if !loop.AcceptsMessage(inbound) {
			continue
		}
		loop.inputCost += messageCost + sizeCost + s.measureSignatures(func() { loop.Receive(s.getClock(receiver), sender.index, inbound) })
		if inbound.Block != nil {
			loop.inputCost += time.Duration(len(inbound.Block.Items)) * receivedItemCost
		}
		s.wakeStage(loop, s.parameters.maxInputDelay)
	}
}

// scheduleConnectionUpdate tells each process within maxDelay which peers it can reach.
func (s *simulation) scheduleConnectionUpdate(maxDelay time.Duration) {
	for _, m := range s.listMachines(isRunning) {
		p := m.process
		s.scheduleOnProcess(p, s.drawDuration(0, maxDelay), func() { s.updateConnections(p) })
	}
}

func (s *simulation) updateConnections(p *process) {
	connected := make([]bool, len(p.connected))
	for _, m := range s.listMachines(isRunning) {
		connected[m.index] = connected[m.index] || !m.process.hasTimedOut && s.isLinked(p, m.process) && s.isLinked(m.process, p)
	}
	for peer := range connected {
		if connected[peer] != p.connected[peer] {
			for _, loop := range p.stages {
				loop.SetConnected(peer, connected[peer])
			}
			s.notifyInput(p)
		}
	}
	p.connected = connected
}

// partitionNetwork blocks the links from the machines of isOnFirstSide to the others, and the
// reverse links unless isOneWay.
func (s *simulation) partitionNetwork(isOnFirstSide func(*machine) bool, isOneWay bool) {
	s.traceEvent("partition of %v, one way: %v", s.listMachines(isOnFirstSide), isOneWay)
	s.network.blocked = map[link]bool{}
	for _, sender := range s.listMachines(isOnFirstSide) {
		for _, receiver := range s.listMachines(func(m *machine) bool { return !isOnFirstSide(m) }) {
			s.network.blocked[link{sender.id, receiver.id}] = true
			s.network.blocked[link{receiver.id, sender.id}] = !isOneWay
		}
	}
	s.scheduleConnectionUpdate(drawElement(s.random, []time.Duration{10 * time.Millisecond, maxDetectionDelay}))
}

func (s *simulation) healPartition() {
	s.traceEvent("partition heals")
	s.network.blocked = nil
	s.scheduleConnectionUpdate(500 * time.Millisecond)
}
