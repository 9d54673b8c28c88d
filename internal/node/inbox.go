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

// inbox holds the decoded messages that arrive while a stage is busy. If each waited for
// the stage instead, a node that replays would take in one message per peer and Advance, and the
// responses to its fetches would queue behind seconds of blocks.
type inbox struct {
	mutex      sync.Mutex
	entries    []inboxEntry
	byteCounts map[int]int
}

// inboxEntry is a message or, without one, a change of the connection to peer.
type inboxEntry struct {
	peer        int
	message     replica.Inbound
	isConnected bool
}

// addEntry reports whether the peer has reached its bound, and so must wait for takeEntries.
func (i *inbox) addEntry(entry inboxEntry) (isFull bool) {
	size := estimateDecodedBytes(entry.message)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.byteCounts == nil {
		i.byteCounts = map[int]int{}
	}
	i.entries = append(i.entries, entry)
	i.byteCounts[entry.peer] += size
	return i.byteCounts[entry.peer] >= maxInboxBytes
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
