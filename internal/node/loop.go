package node

import (
	"context"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxUndispatchedOutputs bounds the admitted attempts that the node's headroom does not count yet.
const maxUndispatchedOutputs = 2

// runEventLoop advances the replica and carries out its output. It holds no lock during an
// fsync, and input that arrives meanwhile shares the next one.
func (n *node) runEventLoop(ctx context.Context) error {
	outputs := make(chan replica.Output, maxUndispatchedOutputs)
	var dispatcher sync.WaitGroup
	dispatcher.Go(func() { n.dispatchOutputs(outputs) })
	defer dispatcher.Wait()
	defer close(outputs)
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
		if len(output.Attempts)+len(output.Decided)+len(output.Closed)+len(output.Receipts) > 0 {
			outputs <- output
		}
		if err := output.SyncAndSend(n.store, n.sendMessage); err != nil {
			return err
		}
		timer.Reset(output.Deadline - n.getTime())
	}
}

// dispatchOutputs starts and ends the ballots of each output, and then delivers its receipts. A commit can
// start and wake thousands of goroutines, which would delay the event loop and its messages.
func (n *node) dispatchOutputs(outputs <-chan replica.Output) {
	for output := range outputs {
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
