package node

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// runEventLoop advances the replica and carries out its output. It holds no lock during an
// fsync, and input that arrives meanwhile shares the next one.
func (n *node) runEventLoop(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-n.wakeup:
		case <-timer.C:
		}
		output, current, err := n.advanceReplica()
		if err != nil {
			n.saveConflict(err)
			return err
		}
		n.publishView(current)
		for _, attempt := range output.Attempts {
			n.voter.startBallot(attempt)
		}
		for _, subject := range output.Decided {
			n.voter.MarkDecided(subject)
		}
		for _, subject := range output.Closed {
			n.voter.Cancel(subject)
		}
		n.recordAdmissions(output.Receipts)
		n.sessions.deliverReceipts(output.Receipts)
		if err := output.SyncAndSend(n.store, n.sendMessage); err != nil {
			return err
		}
		timer.Reset(output.Deadline - n.getTime())
	}
}

func (n *node) advanceReplica() (replica.Output, *view, error) {
	n.votesMutex.Lock()
	votes := n.finishedVotes
	n.finishedVotes = nil
	n.votesMutex.Unlock()

	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.drainInbox()
	for _, vote := range votes {
		n.replica.AddVote(vote)
	}
	if n.takeItems != nil {
		for _, item := range n.takeItems() {
			_ = n.replica.Submit(item)
		}
	}
	n.replica.SetHostState(n.getHostState())
	output, err := n.replica.Advance(n.getTime())
	n.updateLimiter()
	return output, n.captureView(n.view.Load()), err
}

func (n *node) sendMessage(message replica.Message) {
	if message.Peer == replica.Broadcast {
		n.broadcastMessage(message.Content)
	} else {
		n.sender.Send(message.Peer, message.Content)
	}
}

func (n *node) broadcastMessage(content *wire.PeerMessage) {
	for peer := range n.view.Load().membership.GetSize() {
		if peer != n.config.Replica {
			n.sender.Send(peer, content)
		}
	}
}

func (n *node) wakeLoop() { wakeup.Send(n.wakeup) }

// receiveMessages runs on the peer's own goroutine, so blocks of different peers verify in parallel and
// a peer that sends too much slows only its own stream.
func (n *node) receiveMessages(peer int, messages []*wire.PeerMessage) {
	for _, message := range messages {
		if inbound, valid := n.replica.Decode(message); valid {
			n.deliverMessage(peer, inbound)
		}
	}
	n.wakeLoop()
}

func (n *node) setConnected(peer int, connected bool) {
	n.mutex.Lock()
	n.drainInbox()
	n.replica.SetConnected(peer, connected)
	n.mutex.Unlock()
	n.wakeLoop()
}

func (n *node) deliverVote(vote *wire.Vote) {
	n.metrics.countVote(vote)
	n.votesMutex.Lock()
	n.finishedVotes = append(n.finishedVotes, vote)
	isFirst := len(n.finishedVotes) == 1
	n.votesMutex.Unlock()
	if isFirst {
		n.wakeLoop()
	}
}
