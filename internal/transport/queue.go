package transport

import (
	"sync"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// laneBytes bounds each of a peer's two lanes. Peers share the bytes of a broadcast block.
	laneBytes = 24 << 20
	// envelopeBytes is the size beyond which an envelope takes no further message.
	envelopeBytes = 1 << 20
	// messageOverheadBytes covers a message's framing and its queue entry.
	messageOverheadBytes = 64
	// originFrameBytes bounds the queued frames of one origin. It holds a window and its retransmission.
	originFrameBytes = 2 * (sessionWindowBytes + maxPacketBytes)
)

type queuedMessage struct {
	message *wire.PeerMessage
	size    int
}

type lane struct {
	entries   []queuedMessage
	byteCount int
}

// sendQueue holds the unsent messages of one peer. Catch-up responses have a lane of their own,
// so they can neither displace consensus messages nor delay them by more than the bytes in flight.
type sendQueue struct {
	// ready has an element whenever the queue may be non-empty.
	ready chan struct{}
	pacer *bulkPacer

	mutex           sync.Mutex
	consensus, bulk lane
	// frames keep their order across origins, because a block follows the messages that it depends on.
	frames     []*wire.RelayFrame
	frameBytes [cluster.MaxReplicaCount]int
	// streamCount is the number of open streams with the peer, in either direction. An inbound
	// stream counts because the outbound one follows shortly, and replies should wait for it.
	streamCount int
}

func newSendQueue() *sendQueue { return &sendQueue{ready: make(chan struct{}, 1)} }

// pushMessage appends message, or drops it if the peer is disconnected or the lane is full.
func (q *sendQueue) pushMessage(message *wire.PeerMessage) dropReason {
	target := &q.consensus
	switch message.GetKind().(type) {
	case *wire.PeerMessage_LogResponse, *wire.PeerMessage_SnapshotOffer,
		*wire.PeerMessage_SnapshotChunk, *wire.PeerMessage_ArchiveResponse:
		target = &q.bulk
	}
	size := message.SizeVT() + messageOverheadBytes
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.streamCount == 0 {
		return droppedDisconnected
	}
	if size > MaxMessageBytes || target.byteCount+size > laneBytes {
		return droppedQueueFull
	}
	target.entries = append(target.entries, queuedMessage{message, size})
	target.byteCount += size
	wakeup.Send(q.ready)
	return notDropped
}

// pushFrame appends frame, or drops it if the peer is disconnected or its origin has filled its share.
func (q *sendQueue) pushFrame(frame *wire.RelayFrame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.streamCount == 0 || q.frameBytes[frame.GetOrigin()] >= originFrameBytes {
		return
	}
	q.frames = append(q.frames, frame)
	q.frameBytes[frame.GetOrigin()] += countWindowBytes(frame)
	wakeup.Send(q.ready)
}

// takeEnvelope removes the messages and frames of the next envelope. It returns nil if the queue is empty.
func (q *sendQueue) takeEnvelope() *wire.Envelope {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var messages []*wire.PeerMessage
	size := 0
	for _, source := range []*lane{&q.consensus, &q.bulk} {
		for len(source.entries) > 0 && size < envelopeBytes && size+source.entries[0].size <= MaxMessageBytes {
			entry := source.entries[0]
			if source == &q.bulk && !q.pacer.admitMessage(q, entry.size) {
				break
			}
			source.entries[0] = queuedMessage{}
			source.entries = source.entries[1:]
			source.byteCount -= entry.size
			messages = append(messages, entry.message)
			size += entry.size
		}
	}
	// Frames have their own share of each envelope, so neither they nor the messages can starve.
	frames := q.takeFrames(min(envelopeBytes/4, MaxMessageBytes-size))
	if messages == nil && frames == nil {
		return nil
	}
	return &wire.Envelope{Messages: messages, Frames: frames}
}

// takeFrames requires q.mutex.
func (q *sendQueue) takeFrames(byteLimit int) (frames []*wire.RelayFrame) {
	for len(q.frames) > 0 && countWindowBytes(q.frames[0]) <= byteLimit {
		frame := q.frames[0]
		q.frames[0], q.frames = nil, q.frames[1:]
		q.frameBytes[frame.GetOrigin()] -= countWindowBytes(frame)
		frames, byteLimit = append(frames, frame), byteLimit-countWindowBytes(frame)
	}
	return frames
}

// addStreams changes the number of open streams by delta, and empties the queue if none is left.
func (q *sendQueue) addStreams(delta int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.streamCount += delta; q.streamCount == 0 {
		q.consensus, q.bulk = lane{}, lane{}
	}
}
