// Package elision removes the references to the previous round from small blocks on the wire.
// Those digests are most of such a block, and the receiver nearly always holds the blocks that
// they name. It restores them from its own copies, and the author's signature shows whether the
// result is right. After a failure the link carries full blocks for a while, so elision affects
// neither safety nor liveness.
package elision

import (
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// maxElidedBytes is the block size above which the saving is not worth a copy.
	maxElidedBytes = 16 << 10
	// parentTimeout is how long a block waits for a parent that is in transit on another link.
	parentTimeout = 40 * time.Millisecond
	// fullBlocksDuration is how long a link carries full blocks after a failure.
	fullBlocksDuration = 10 * time.Second
	// requestInterval spaces requests for full blocks. No block waits for parents meanwhile, so
	// a backlog of elided blocks cannot hold up the link.
	requestInterval = 500 * time.Millisecond
)

// Codec is a transport.Sender, and the matching step on receipt. It is goroutine-safe.
type Codec struct {
	self    int
	next    transport.Sender
	digests *digestTable

	mutex sync.Mutex
	links []link
	// last caches the conversion of the block that is being broadcast.
	last outgoingBlock
}

type link struct {
	// lastSent is the newest own block sent to the peer.
	lastSent      outgoingBlock
	sendFullUntil time.Time
	lastRequest   time.Time
}

type outgoingBlock struct {
	epoch uint32
	round uint64
	// elided is nil for a block that is always sent in full.
	full, elided *wire.PeerMessage
}

// New returns the codec of replica self, which sends through next.
func New(self, replicaCount int, next transport.Sender) *Codec {
	return &Codec{self: self, next: next, digests: newDigestTable(replicaCount), links: make([]link, replicaCount)}
}

// Send elides only the first transmission of an own block. A repeated or relayed block goes to
// a peer that is missing something.
func (c *Codec) Send(peer int, message *wire.PeerMessage) {
	if message.GetBlock() != nil {
		message = c.selectEncoding(peer, message)
	}
	c.next.Send(peer, message)
}

func (c *Codec) selectEncoding(peer int, full *wire.PeerMessage) *wire.PeerMessage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last.full != full {
		c.last = c.convertBlock(full)
	}
	target := &c.links[peer]
	if c.last.epoch < target.lastSent.epoch || c.last.epoch == target.lastSent.epoch && c.last.round <= target.lastSent.round {
		return full
	}
	target.lastSent = c.last
	if c.last.elided == nil || time.Now().Before(target.sendFullUntil) {
		return full
	}
	return c.last.elided
}

// convertBlock leaves round 0 in the result for any block that is not this replica's.
func (c *Codec) convertBlock(full *wire.PeerMessage) outgoingBlock {
	converted := outgoingBlock{full: full}
	var message wire.Block
	if message.UnmarshalVTUnsafe(full.GetBlock()) != nil || message.Header == nil || int(message.Header.Author) != c.self {
		return converted
	}
	converted.epoch, converted.round = message.Header.Epoch, message.Header.Round
	if own, err := block.Decode(full.GetBlock()); err == nil {
		c.digests.recordDigest(own)
	}
	if len(full.GetBlock()) > maxElidedBytes {
		return converted
	}
	elided := &wire.ElidedBlock{Epoch: converted.epoch, Round: converted.round}
	message.Parents = slices.DeleteFunc(message.Parents, func(parent *wire.BlockReference) bool {
		if parent.Round+1 != converted.round {
			return false
		}
		elided.ParentAuthors |= 1 << parent.Author
		return true
	})
	elided.Block = wire.Encode(&message)
	converted.elided = &wire.PeerMessage{Kind: &wire.PeerMessage_ElidedBlock{ElidedBlock: elided}}
	return converted
}

// Receive returns the result of decode on the message that the peer elided or sent. It may wait
// briefly for parents, so each peer needs its own goroutine.
func (c *Codec) Receive(peer int, message *wire.PeerMessage, decode func(*wire.PeerMessage) (replica.Inbound, bool)) (replica.Inbound, bool) {
	if message.GetFullBlocksRequest() != nil {
		c.switchToFullBlocks(peer)
		return replica.Inbound{}, false
	}
	elided := message.GetElidedBlock()
	if elided != nil {
		message = c.restoreBlock(peer, elided)
	}
	var inbound replica.Inbound
	isValid := message != nil
	if isValid {
		inbound, isValid = decode(message)
	}
	if inbound.Block != nil {
		c.digests.recordDigest(inbound.Block)
	} else if elided != nil {
		c.requestFullBlocks(peer)
	}
	return inbound, isValid
}

// restoreBlock returns nil if a parent is unknown.
func (c *Codec) restoreBlock(peer int, elided *wire.ElidedBlock) *wire.PeerMessage {
	timeout := parentTimeout
	c.mutex.Lock()
	if time.Since(c.links[peer].lastRequest) < requestInterval {
		timeout = 0
	}
	c.mutex.Unlock()
	parents, found := c.digests.waitForReferences(elided.Epoch, elided.Round-1, elided.ParentAuthors, timeout)
	if !found {
		return nil
	}
	// Concatenating protobuf messages appends their repeated fields, and the references to the
	// previous round sort last.
	encoded := slices.Concat(elided.Block, wire.Encode(&wire.Block{Parents: parents}))
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: encoded}}
}

func (c *Codec) requestFullBlocks(peer int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target := &c.links[peer]; time.Since(target.lastRequest) >= requestInterval {
		target.lastRequest = time.Now()
		c.next.Send(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_FullBlocksRequest{FullBlocksRequest: &wire.FullBlocksRequest{}}})
	}
}

// switchToFullBlocks also repeats the newest block, from which the peer fetches earlier ones.
func (c *Codec) switchToFullBlocks(peer int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target := &c.links[peer]
	if time.Now().After(target.sendFullUntil) && target.lastSent.full != nil {
		c.next.Send(peer, target.lastSent.full)
	}
	target.sendFullUntil = time.Now().Add(fullBlocksDuration)
}
