package leader

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

const replicaCount = 4

// testCommittee connects orderers in memory. It runs inside synctest.Test, so that only a fault
// causes a view change, whatever the speed of the machine.
type testCommittee struct {
	*simkeys.Committee
	t          *testing.T
	orderers   [replicaCount]*orderer
	isIsolated [replicaCount]atomic.Bool
	submitted  []block.Reference
}

// testSender implements transport.Sender for one replica.
type testSender struct {
	committee *testCommittee
	self      int
	queues    [replicaCount]chan []*wire.PeerMessage
}

func (s *testSender) Send(peer int, message *wire.PeerMessage) {
	if !s.committee.isIsolated[s.self].Load() && !s.committee.isIsolated[peer].Load() {
		sendUnlessFull(s.queues[peer], []*wire.PeerMessage{message})
	}
}

// startTestCommittee gives leaderStall, which may be nil, to replica 0, the first leader.
func startTestCommittee(t *testing.T, settingsText string, leaderStall *Stall) *testCommittee {
	settings, err := ParseSettings(settingsText)
	require.NoError(t, err)
	c := &testCommittee{t: t, Committee: simkeys.NewCommittee("test", replicaCount)}
	for index, stall := range [replicaCount]*Stall{leaderStall} {
		c.orderers[index] = newOrderer(c.Membership, index, c.Keys[index], settings, stall)
		require.NoError(t, c.orderers[index].openConsensus(t.TempDir(), memstore.New(), func() {}, slog.New(slog.DiscardHandler)))
	}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for _, o := range c.orderers {
		c.connectOrderer(o, &group)
		group.Go(func() {
			assert.NoError(t, o.runConsensus(t.Context()))
			assert.NoError(t, o.log.Close())
		})
	}
	synctest.Wait()
	return c
}

func (c *testCommittee) connectOrderer(o *orderer, group *sync.WaitGroup) {
	sender := &testSender{committee: c, self: o.self}
	o.sender = sender
	for peer, receiver := range c.orderers {
		sender.queues[peer] = make(chan []*wire.PeerMessage, maxQueuedMessages)
		receive := receiver.wrapReceiver(nil)
		group.Go(func() {
			drainQueue(sender.queues[peer], receiver.stopped, func(messages []*wire.PeerMessage) {
				// Each link has its own delay, so that SmartBFT has finished with one message before it gets the next.
				time.Sleep(time.Millisecond + time.Duration(1<<(replicaCount*o.self+peer)))
				receive(o.self, messages)
			})
		})
		o.connected <- peer
	}
}

// submitBlocks submits a block of each author in turn as the proposer does, and leaves time for a view change after each.
func (c *testCommittee) submitBlocks(authors ...int) {
	for _, author := range authors {
		o := c.orderers[author]
		signed := block.Sign(block.Draft{Round: uint64(len(c.submitted) + 1), Author: author}, c.Membership, c.Keys[author])
		c.submitted = append(c.submitted, signed.Reference)
		// The offset keeps a request from coinciding with one of SmartBFT's ticks.
		time.Sleep(time.Millisecond)
		o.sendToLeader(signed)
		time.Sleep(o.settings.getBroadcastDelay())
		if o.sequence.Load() < uint64(len(c.submitted)) {
			o.broadcastBlock(signed)
		}
		time.Sleep(3 * o.settings.LeaderTimeout)
	}
}

func (c *testCommittee) requireDelivered(expectedView uint64, replicas ...int) {
	for _, replica := range replicas {
		var delivered []block.Reference
		for commits := c.orderers[replica].commits; len(commits) > 0; {
			for _, next := range <-commits {
				delivered = append(delivered, next.Reference)
			}
		}
		require.Equal(c.t, c.submitted, delivered, "replica %d", replica)
		require.Equal(c.t, expectedView, c.orderers[replica].viewNumber.Load(), "replica %d", replica)
	}
}

func TestRotatingLeadersDeliverEveryBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, "decisions_per_leader: 2", nil)
		committee.submitBlocks(0, 1, 2, 3, 0)
		committee.requireDelivered(0, 0, 1, 2, 3)
		require.Equal(t, toNodeID(2), committee.orderers[0].engine.GetLeaderID())
	})
}

func TestViewChangeReplacesASilentLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, "", nil)
		committee.submitBlocks(0, 1)
		committee.isIsolated[0].Store(true)
		committee.submitBlocks(2, 3)
		committee.requireDelivered(1, 1, 2, 3)
	})
}

func TestViewChangeReplacesAnOmittingLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, "stall_mode: omit", &Stall{isActive: func() bool { return true }, omittedReplicas: []int{2}})
		committee.submitBlocks(0, 1, 2, 3)
		committee.requireDelivered(1, 0, 1, 2, 3)
	})
}

// After the second partition, a quorum needs the follower that missed decisions in the first.
func TestPartitionedFollowerFetchesDecisions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, "", nil)
		committee.isIsolated[3].Store(true)
		committee.submitBlocks(0, 1, 2)
		committee.isIsolated[3].Store(false)
		committee.isIsolated[2].Store(true)
		time.Sleep(time.Second)
		committee.submitBlocks(3, 0)
		committee.requireDelivered(0, 0, 1, 3)
	})
}
