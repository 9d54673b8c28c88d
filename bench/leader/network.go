package leader

import (
	"slices"

	"github.com/hyperledger/SmartBFT/smartbftprotos"

	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// encodedMessage is the last message that SendConsensus encoded. SmartBFT broadcasts by passing
// one message for each peer in turn.
type encodedMessage struct {
	message *smartbftprotos.Message
	frame   *wire.PeerMessage
}

// Nodes implements api.Comm.
func (o *orderer) Nodes() []uint64 {
	nodeIDs := make([]uint64, o.membership.GetSize())
	for replica := range nodeIDs {
		nodeIDs[replica] = toNodeID(replica)
	}
	return nodeIDs
}

// SendConsensus implements api.Comm.
func (o *orderer) SendConsensus(nodeID uint64, message *smartbftprotos.Message) {
	last := o.lastSent.Load()
	if last == nil || last.message != message {
		frame, err := encodeConsensusFrame(message)
		if err != nil {
			o.logger.Panicf("encode a consensus message: %v", err)
		}
		last = &encodedMessage{message, wrapFrame(frame)}
		o.lastSent.Store(last)
	}
	o.sender.Send(toReplica(nodeID), last.frame)
}

// SendTransaction implements api.Comm.
func (o *orderer) SendTransaction(nodeID uint64, request []byte) {
	o.sender.Send(toReplica(nodeID), buildFrame(frameRequest, request))
}

// sendToLeader submits an own block to the current leader alone.
func (o *orderer) sendToLeader(own *block.Block) {
	if leaderID := o.engine.GetLeaderID(); leaderID != toNodeID(o.self) {
		o.SendTransaction(leaderID, own.Encoded)
		return
	}
	o.submitRequest(own.Encoded)
}

// broadcastBlock submits an own block to every pool. Followers then forward it, and complain about a
// leader that omits it.
func (o *orderer) broadcastBlock(own *block.Block) {
	o.sendToPeers(buildFrame(frameRequest, own.Encoded))
	o.submitRequest(own.Encoded)
}

func (o *orderer) sendToPeers(frame *wire.PeerMessage) {
	for peer := range o.membership.GetSize() {
		if peer != o.self {
			o.sender.Send(peer, frame)
		}
	}
}

// submitRequest ignores errors: a duplicate needs no action, and the author repeats its broadcast.
func (o *orderer) submitRequest(request []byte) { _ = o.engine.SubmitRequest(request) }

// wrapReceiver handles frames without the executor's lock, and passes checkpoint
// signatures to next.
func (o *orderer) wrapReceiver(next node.Receiver) node.Receiver {
	// next waits for the executor's lock, which must not hold up the peer's consensus messages.
	queues := make([]chan []*wire.PeerMessage, o.membership.GetSize())
	for peer := range queues {
		queues[peer] = make(chan []*wire.PeerMessage, maxQueuedMessages)
		go drainQueue(queues[peer], o.stopped, func(messages []*wire.PeerMessage) { next(peer, messages) })
	}
	return func(peer int, messages []*wire.PeerMessage) {
		messages = slices.DeleteFunc(messages, func(message *wire.PeerMessage) bool {
			frame := message.GetBlock()
			if len(frame) == 0 {
				return false
			}
			o.receiveFrame(peer, frame[0], frame[1:])
			return true
		})
		if len(messages) > 0 {
			sendUnlessFull(queues[peer], messages)
		}
	}
}

func (o *orderer) receiveFrame(peer int, kind byte, content []byte) {
	switch kind {
	case frameRequest:
		if _, err := o.verifier.parseBlock(content); err == nil && !o.stall.isOmitted(o.settings, content) {
			// SmartBFT would drop a request that arrives before its start.
			select {
			case <-o.started:
				o.submitRequest(content)
			case <-o.stopped:
			}
		}
	case frameConsensus, frameCompressedConsensus:
		if message, err := decodeConsensusFrame(kind, content); err == nil {
			sendUnlessFull(o.inboxes[peer], message)
		}
	case frameFetchRequest:
		o.serveFetch(peer, content)
	case frameFetchResponse:
		sendUnlessFull(o.fetchResponses, fetchResponse{peer, content})
	}
}

func (o *orderer) drainInbox(peer int) {
	drainQueue(o.inboxes[peer], o.stopped, func(message *smartbftprotos.Message) {
		o.gate.waitForPosition(getPosition(message), o.settings.LeaderTimeout/4)
		o.engine.HandleMessage(toNodeID(peer), message)
	})
}

func drainQueue[T any](queue <-chan T, stopped <-chan struct{}, handle func(T)) {
	for {
		select {
		case value := <-queue:
			handle(value)
		case <-stopped:
			return
		}
	}
}

func sendUnlessFull[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}
