package consensus

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// fetchDelay lets a missing parent arrive from its author before it is fetched.
	fetchDelay            = 50 * time.Millisecond
	minFetchRetryInterval = 200 * time.Millisecond
	maxFetchRetryInterval = time.Second
	maxReferencesPerFetch = 256
)

// bufferedBlock is a candidate with missing parents.
type bufferedBlock struct {
	candidate
	missingCount int
	costBytes    int
}

// dependency is a block that is not accepted and that a buffered block references.
type dependency struct {
	reference block.Reference
	// dependents is empty once the dependency is resolved or obsolete.
	dependents   []*bufferedBlock
	fetchTime    time.Duration
	attemptCount int
}

// buffer holds blocks until their parents are accepted, and schedules the fetches of those.
type buffer struct {
	config Config
	blocks map[block.Reference]*bufferedBlock
	// blocksBySender is sorted by reference. It and bytesBySender are indexed by sender.
	blocksBySender [][]*bufferedBlock
	bytesBySender  []int

	dependencies map[block.Reference]*dependency
	// fetchQueue holds the dependencies in order of creation, and obsolete ones until compacted.
	fetchQueue []*dependency
	// nextFetchTime is a lower bound on the fetch times.
	nextFetchTime time.Duration
	// relayedAuthors are those whose last block came from another peer.
	relayedAuthors replicaset.Set
}

func newBuffer(config Config) buffer {
	return buffer{
		config:         config,
		blocks:         make(map[block.Reference]*bufferedBlock),
		blocksBySender: make([][]*bufferedBlock, config.ReplicaCount),
		bytesBySender:  make([]int, config.ReplicaCount),
		dependencies:   make(map[block.Reference]*dependency),
		nextFetchTime:  NoDeadline,
	}
}

func (b *buffer) hasBlock(reference block.Reference) bool { return b.blocks[reference] != nil }

func (b *buffer) isRequired(reference block.Reference) bool { return b.dependencies[reference] != nil }

func (b *buffer) recordSender(author, sender int) {
	b.relayedAuthors.SetMember(author, author != sender)
}

// insertBlock buffers offered, then evicts the sender's highest rounds down to its bound. The
// lowest rounds are the nearest to acceptance, so a full buffer still makes progress.
func (b *buffer) insertBlock(now time.Duration, offered candidate, missing []block.Reference) {
	reference, sender := offered.block.Reference, offered.sender
	buffered := &bufferedBlock{
		candidate:    offered,
		missingCount: len(missing),
		costBytes:    len(offered.block.Encoded) + entryCostBytes*(1+len(missing)),
	}
	b.blocks[reference] = buffered
	b.blocksBySender[sender] = slices.Insert(b.blocksBySender[sender], b.findIndex(buffered), buffered)
	b.bytesBySender[sender] += buffered.costBytes

	for _, parent := range missing {
		required := b.dependencies[parent]
		if required == nil {
			required = &dependency{reference: parent, fetchTime: now + fetchDelay}
			if b.relayedAuthors.Contains(parent.Author) || sender != reference.Author {
				// The parent is not in transit: its author omits this node, or it is old.
				required.fetchTime = now
			}
			b.dependencies[parent] = required
			b.fetchQueue = append(b.fetchQueue, required)
			b.nextFetchTime = min(b.nextFetchTime, required.fetchTime)
		}
		required.dependents = append(required.dependents, buffered)
	}

	for sender != b.config.Self && b.bytesBySender[sender] > b.config.MaxBufferBytes {
		b.evictBlock(b.blocksBySender[sender][len(b.blocksBySender[sender])-1])
	}
	if len(b.fetchQueue) > 2*len(b.dependencies) {
		b.compactFetchQueue()
	}
}

func (b *buffer) findIndex(buffered *bufferedBlock) int {
	index, _ := slices.BinarySearchFunc(b.blocksBySender[buffered.sender], buffered, func(left, right *bufferedBlock) int {
		return left.block.Compare(right.block.Reference)
	})
	return index
}

func (b *buffer) removeBlock(buffered *bufferedBlock) {
	index := b.findIndex(buffered)
	b.blocksBySender[buffered.sender] = slices.Delete(b.blocksBySender[buffered.sender], index, index+1)
	b.bytesBySender[buffered.sender] -= buffered.costBytes
	delete(b.blocks, buffered.block.Reference)
}

// evictBlock removes a block that still has missing parents.
func (b *buffer) evictBlock(evicted *bufferedBlock) {
	b.removeBlock(evicted)
	for _, parent := range evicted.block.Parents {
		if required := b.dependencies[parent]; required != nil {
			required.dependents = slices.DeleteFunc(required.dependents, func(other *bufferedBlock) bool { return other == evicted })
			if len(required.dependents) == 0 {
				delete(b.dependencies, parent)
			}
		}
	}
}

// resolveDependency records that reference is accepted or collected, and appends to ready the
// blocks that lack no other parent.
func (b *buffer) resolveDependency(reference block.Reference, ready []candidate) []candidate {
	required := b.dependencies[reference]
	if required == nil {
		return ready
	}
	for _, dependent := range required.dependents {
		if dependent.missingCount--; dependent.missingCount == 0 {
			b.removeBlock(dependent)
			ready = append(ready, dependent.candidate)
		}
	}
	required.dependents = nil
	if delete(b.dependencies, reference); len(b.dependencies) == 0 {
		b.fetchQueue, b.nextFetchTime = nil, NoDeadline
	}
	return ready
}

// removeRounds drops everything at or below garbageRound. It returns the dropped blocks, and
// the blocks that lacked only parents of those rounds.
func (b *buffer) removeRounds(garbageRound uint64) (dropped []*block.Block, ready []candidate) {
	for sender := range b.blocksBySender {
		for len(b.blocksBySender[sender]) > 0 && b.blocksBySender[sender][0].block.Round <= garbageRound {
			dropped = append(dropped, b.blocksBySender[sender][0].block)
			b.evictBlock(b.blocksBySender[sender][0])
		}
	}
	for _, required := range b.fetchQueue {
		if required.reference.Round <= garbageRound && len(required.dependents) > 0 {
			ready = b.resolveDependency(required.reference, ready)
		}
	}
	return dropped, ready
}

func (b *buffer) compactFetchQueue() {
	b.fetchQueue = slices.DeleteFunc(b.fetchQueue, func(required *dependency) bool { return len(required.dependents) == 0 })
}

// takeFetches returns the fetches that are due and schedules their retries.
func (b *buffer) takeFetches(now time.Duration, disconnected replicaset.Set) []Fetch {
	if now < b.nextFetchTime {
		return nil
	}
	b.compactFetchQueue()
	b.nextFetchTime = NoDeadline
	referencesByPeer := make([][]block.Reference, b.config.ReplicaCount)
	for _, required := range b.fetchQueue {
		if required.fetchTime <= now {
			required.fetchTime = now + min(minFetchRetryInterval<<min(required.attemptCount/2, 8), maxFetchRetryInterval)
			if peer, found := b.selectPeer(required, disconnected); found && !b.hasBlock(required.reference) {
				referencesByPeer[peer] = append(referencesByPeer[peer], required.reference)
				required.attemptCount++
			}
		}
		b.nextFetchTime = min(b.nextFetchTime, required.fetchTime)
	}
	var fetches []Fetch
	for peer, references := range referencesByPeer {
		for chunk := range slices.Chunk(references, maxReferencesPerFetch) {
			fetches = append(fetches, Fetch{Peer: peer, References: chunk})
		}
	}
	return fetches
}

// selectPeer alternates between the senders of the dependents, which hold the block if they are
// honest, and a rotation over all peers that starts at the block's author.
func (b *buffer) selectPeer(required *dependency, disconnected replicaset.Set) (int, bool) {
	turn := required.attemptCount / 2
	first := required.reference.Author + turn
	if required.attemptCount%2 == 0 {
		first = required.dependents[turn%len(required.dependents)].sender
	}
	for offset := range b.config.ReplicaCount {
		peer := (first + offset) % b.config.ReplicaCount
		if peer != b.config.Self && !disconnected.Contains(peer) {
			return peer, true
		}
	}
	return 0, false
}
