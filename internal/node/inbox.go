package node

import (
	"sync"

	"github.com/lorvane/quorate/internal/core/replica"
)

const (
	// maxInboxBytes bounds the waiting messages of one peer, apart from the last one.
	maxInboxBytes = 8 << 20
	// inboxEntryBytes covers the decoded form of a small message.
	inboxEntryBytes = 1 << 10
	// maxDecodingExpansion covers a message of empty repeated elements, each 2 bytes when encoded.
	maxDecodingExpansion = 64
	// decodedItemBytes covers the slice headers of one item of a block.
	decodedItemBytes = 64
)

// inbox holds the decoded messages that arrive while the node's lock is held. If each waited for
// the lock instead, a node that replays would take in one message per peer and Advance, and the
// responses to its fetches would queue behind seconds of blocks.
type inbox struct {
	mutex      sync.Mutex
	entries    []inboxEntry
	byteCounts map[int]int
}

type inboxEntry struct {
	peer    int
	message replica.Inbound
}

// addMessage reports whether the peer has reached its bound, and so must wait for takeEntries.
func (i *inbox) addMessage(peer int, message replica.Inbound) (isFull bool) {
	size := estimateDecodedBytes(message)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.byteCounts == nil {
		i.byteCounts = map[int]int{}
	}
	i.entries = append(i.entries, inboxEntry{peer, message})
	i.byteCounts[peer] += size
	return i.byteCounts[peer] >= maxInboxBytes
}

func estimateDecodedBytes(message replica.Inbound) int {
	if message.Block == nil {
		return inboxEntryBytes + maxDecodingExpansion*message.Content.SizeVT()
	}
	return inboxEntryBytes + message.Content.SizeVT() + decodedItemBytes*len(message.Block.Items)
}

func (i *inbox) takeEntries() []inboxEntry {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	entries := i.entries
	i.entries = nil
	clear(i.byteCounts)
	return entries
}

// deliverMessage may leave message to the next Advance, which the caller must request.
func (n *node) deliverMessage(peer int, message replica.Inbound) {
	if n.inbox.addMessage(peer, message) {
		n.mutex.Lock()
	} else if !n.mutex.TryLock() {
		return
	}
	defer n.mutex.Unlock()
	n.drainInbox()
}

// drainInbox requires n.mutex.
func (n *node) drainInbox() {
	for _, entry := range n.inbox.takeEntries() {
		n.replica.Receive(n.getTime(), entry.peer, entry.message)
	}
}
