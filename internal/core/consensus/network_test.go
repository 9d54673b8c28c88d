package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/google/btree"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// testNetwork runs cores in virtual time over reliable links, to test when they propose.
type testNetwork struct {
	now      time.Duration
	random   *rand.Rand
	nodes    []*testNode
	events   *btree.BTreeG[testEvent]
	sequence uint64
	blocks   map[block.Reference]*block.Block
	// getDelay returns the transit time of a block.
	getDelay func(sender, receiver int, sent *block.Block) time.Duration
	// equivocators send the peers with odd indexes another version of each block.
	equivocators replicaset.Set
	// hasLoad gives every node payload in every round.
	hasLoad bool
	// extraItemCount is added to the one item of a payload.
	extraItemCount int
	// editProposal is optional and lets a Byzantine author change its parents.
	editProposal func(author int, proposal *Proposal)
	// onDeliver is optional and observes every delivered block.
	onDeliver func(node int, delivered *block.Block)
}

type testNode struct {
	core *Core
	// resumeTime defers every event of the node, as a scheduling or fsync stall does.
	resumeTime  time.Duration
	timerTime   time.Duration
	hasPayload  bool
	commitTimes []time.Duration
	itemCount   int
}

type testEvent struct {
	time     time.Duration
	sequence uint64
	node     int
	run      func(*Core)
}

func newTestNetwork(replicaCount int) *testNetwork {
	network := &testNetwork{
		random: rand.New(rand.NewPCG(1, 2)),
		blocks: map[block.Reference]*block.Block{},
		events: btree.NewG(8, func(left, right testEvent) bool {
			return left.time < right.time || left.time == right.time && left.sequence < right.sequence
		}),
	}
	network.getDelay = func(int, int, *block.Block) time.Duration {
		return network.drawDuration(time.Millisecond, 3*time.Millisecond)
	}
	for index := range replicaCount {
		core := New(NewConfig(replicaCount, index), nil)
		core.StartProposing(1, true)
		network.nodes = append(network.nodes, &testNode{core: core})
		network.scheduleEvent(0, index, nil)
	}
	return network
}

func (n *testNetwork) drawDuration(lowest, highest time.Duration) time.Duration {
	return lowest + time.Duration(n.random.Int64N(int64(highest-lowest)))
}

func (n *testNetwork) scheduleEvent(at time.Duration, node int, run func(*Core)) {
	n.sequence++
	n.events.ReplaceOrInsert(testEvent{time: at, sequence: n.sequence, node: node, run: run})
}

func (n *testNetwork) runFor(duration time.Duration) {
	end := n.now + duration
	for event, found := n.events.Min(); found && event.time <= end; event, found = n.events.Min() {
		n.events.DeleteMin()
		n.now = event.time
		if node := n.nodes[event.node]; node.resumeTime > n.now {
			n.scheduleEvent(node.resumeTime, event.node, event.run)
			continue
		}
		if event.run != nil {
			event.run(n.nodes[event.node].core)
		}
		n.stepNode(event.node)
	}
	n.now = end
}

func (n *testNetwork) sendBlock(sender, receiver int, sent *block.Block) {
	n.scheduleEvent(n.now+n.getDelay(sender, receiver, sent), receiver, func(core *Core) { core.AddBlock(n.now, sender, sent) })
}

func (n *testNetwork) stepNode(index int) {
	node := n.nodes[index]
	for {
		for commit, found := node.core.NextCommit(); found; commit, found = node.core.NextCommit() {
			node.commitTimes = append(node.commitTimes, n.now)
			for _, delivered := range commit.Blocks {
				node.itemCount += len(delivered.Items)
				if n.onDeliver != nil {
					n.onDeliver(index, delivered)
				}
			}
		}
		proposal, found := node.core.NextProposal(n.now, n.hasLoad || node.hasPayload)
		if !found {
			break
		}
		if n.editProposal != nil {
			n.editProposal(index, &proposal)
		}
		signed := newTestBlock(proposal.Round, index, 0, proposal.Parents)
		if n.hasLoad || node.hasPayload {
			signed.Items, node.hasPayload = make([][]byte, 1+n.extraItemCount), false
		}
		n.blocks[signed.Reference] = signed
		node.core.AddBlock(n.now, index, signed)
		variant := signed
		if n.equivocators.Contains(index) {
			variant = newTestBlock(proposal.Round, index, 1, proposal.Parents)
			n.blocks[variant.Reference] = variant
		}
		for peer := range n.nodes {
			if peer != index {
				n.sendBlock(index, peer, []*block.Block{signed, variant}[peer%2])
			}
		}
	}
	for _, fetch := range node.core.TakeEffects(n.now).Fetches {
		n.scheduleEvent(n.now+time.Millisecond, fetch.Peer, func(peer *Core) {
			for _, reference := range fetch.References {
				if peer.HasBlock(reference) {
					n.sendBlock(fetch.Peer, index, n.blocks[reference])
				}
			}
		})
	}
	if deadline := node.core.GetDeadline(); deadline != NoDeadline && deadline != node.timerTime {
		node.timerTime = deadline
		n.scheduleEvent(deadline, index, nil)
	}
}

func (n *testNetwork) countTimeouts() uint64 {
	var count uint64
	for _, node := range n.nodes {
		count += node.core.GetLeaderTimeoutCount()
	}
	return count
}

// measureCommits runs for duration and returns the commit count of the last node and its longest
// time without a commit.
func (n *testNetwork) measureCommits(duration time.Duration) (commitCount int, longestPause time.Duration) {
	node := n.nodes[len(n.nodes)-1]
	node.commitTimes = nil
	previous := n.now
	n.runFor(duration)
	for _, commitTime := range append(node.commitTimes, n.now) {
		longestPause, previous = max(longestPause, commitTime-previous), commitTime
	}
	return len(node.commitTimes), longestPause
}

// newTestBlock returns an unsigned block; version distinguishes the blocks of one slot.
func newTestBlock(round uint64, author, version int, parents []block.Reference) *block.Block {
	reference := block.Reference{Round: round, Author: author}
	binary.BigEndian.PutUint64(reference.Digest[:], uint64(version))
	return &block.Block{Reference: reference, Parents: parents}
}
