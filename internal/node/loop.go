package node

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxUndispatchedOutputs bounds the outputs by which the executor can be ahead of the voter.
const maxUndispatchedOutputs = 2

// runStages runs the stages of the replica until ctx ends or one of them fails.
func (n *node) runStages(ctx context.Context) error {
	outputs := make(chan replica.Output, maxUndispatchedOutputs)
	var dispatcher sync.WaitGroup
	stages, ctx := errgroup.WithContext(ctx)
	dispatcher.Go(func() { n.dispatchOutputs(ctx, outputs) })
	defer dispatcher.Wait()
	defer close(outputs)
	stages.Go(func() error { return n.orderer.runStage(ctx, n.advanceOrderer, n.sendMessage) })
	stages.Go(func() error { return n.server.runStage(ctx, n.server.advanceStage, n.sendMessage) })
	stages.Go(func() error {
		return n.executor.runStage(ctx, func() (replica.Output, error) { return n.advanceAndPublish(outputs) }, n.sendMessage)
	})
	return stages.Wait()
}

func (n *node) listStageLoops() [replica.StageCount]*stageLoop {
	return [...]*stageLoop{replica.OrdererStage: n.orderer, replica.ExecutorStage: n.executor, replica.ServerStage: n.server}
}

func (n *node) advanceOrderer() (replica.Output, error) {
	if n.takeItems != nil {
		for _, item := range n.takeItems() {
			_ = n.submitItem(item)
		}
	}
	return n.orderer.advanceStage()
}

// submitItem leaves item to the next Advance of the orderer, which the caller must request.
func (n *node) submitItem(item *wire.Item) error {
	n.orderer.mutex.Lock()
	defer n.orderer.mutex.Unlock()
	return n.replica.Submit(item)
}

// advanceAndPublish advances the executor. It publishes the view before the orderer gets the signatures
// on its checkpoint, so every signer of a certificate answers reads with the certified records.
func (n *node) advanceAndPublish(outputs chan<- replica.Output) (replica.Output, error) {
	output, current, err := n.advanceExecutor()
	if err != nil {
		n.saveConflict(err)
		return output, err
	}
	if err := n.publishView(current); err != nil {
		return output, err
	}
	// Every change of the admission queue has a receipt.
	if output.HasWork() || len(output.Receipts) > 0 {
		outputs <- output
	}
	return output, nil
}

// dispatchOutputs starts and ends the ballots of each output, and then delivers its receipts. A commit can
// start and wake thousands of goroutines, which would delay the executor and its messages.
func (n *node) dispatchOutputs(ctx context.Context, outputs <-chan replica.Output) {
	var archiveReads sync.WaitGroup
	defer archiveReads.Wait()
	for output := range outputs {
		if len(output.MissingClaims) > 0 {
			archiveReads.Go(func() { n.supplyArchivedClaims(ctx, output.MissingClaims) })
		}
		n.voter.ApplyRequests(output.Requests)
		n.sessions.deliverReceipts(output.Receipts)
	}
}

func (n *node) advanceExecutor() (replica.Output, *view, error) {
	n.votesMutex.Lock()
	votes, hostResults := n.finishedVotes, n.hostResults
	n.finishedVotes, n.hostResults = nil, voting.HostResults{}
	n.votesMutex.Unlock()

	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	n.executor.drainInbox()
	for _, vote := range votes {
		n.replica.AddVote(vote)
	}
	n.replica.AddHostResults(hostResults)
	hostState := n.getHostState()
	hostState.WallClock = n.clock.filterReading(hostState.WallClock, n.getTime(), n.replica.GetLedger().GetTime())
	n.replica.SetHostState(hostState)
	output, err := n.executor.stage.Advance(n.getTime())
	if err == nil {
		err = n.checkLateSegments()
	}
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
	for peer := range n.view.Load().membership.GetMembers().All() {
		if peer != n.config.Replica {
			n.sender.Send(peer, content)
		}
	}
}

// receiveMessages runs on the peer's own goroutine, so blocks of different peers verify in parallel and
// a peer that sends too much slows only its own stream.
func (n *node) receiveMessages(peer int, messages []*wire.PeerMessage) {
	var hasInput [replica.StageCount]bool
	loops := n.listStageLoops()
	for _, message := range messages {
		inbound, isValid := n.replica.Decode(message)
		for id, loop := range loops {
			if isValid && loop.stage.AcceptsMessage(inbound) {
				loop.deliverEntry(inboxEntry{peer: peer, message: inbound})
				hasInput[id] = true
			}
		}
	}
	// The orderer verifies acknowledgements on receipt, which can overlap its fsync.
	n.orderer.tryDrainInbox()
	for id, loop := range loops {
		if hasInput[id] {
			loop.requestAdvance()
		}
	}
}

func (n *node) setConnected(peer int, connected bool) {
	for _, loop := range n.listStageLoops() {
		loop.deliverEntry(inboxEntry{peer: peer, isConnected: connected})
		loop.requestAdvance()
	}
}

func (n *node) deliverVote(vote *wire.Vote) {
	n.metrics.countVote(vote)
	n.hasVoted.Store(true)
	n.votesMutex.Lock()
	n.finishedVotes = append(n.finishedVotes, vote)
	isFirst := len(n.finishedVotes) == 1
	n.votesMutex.Unlock()
	if isFirst {
		n.executor.requestAdvance()
	}
}
