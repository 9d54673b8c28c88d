package leader

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hyperledger/SmartBFT/pkg/consensus"
	"github.com/hyperledger/SmartBFT/pkg/types"
	"github.com/hyperledger/SmartBFT/pkg/wal"
	"github.com/hyperledger/SmartBFT/smartbftprotos"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// maxProposalBytes bounds the cost of a view change, whose last message holds two proposals
	// from each member of a quorum.
	maxProposalBytes  = 2 << 20
	maxPooledRequests = 8192
	maxQueuedMessages = 4096
	// maxQueuedCommits bounds how far ordering runs ahead of execution.
	maxQueuedCommits      = 256
	heartbeatTickInterval = 20 * time.Millisecond
)

// orderer hosts SmartBFT. It runs beside the node's executor and never takes its lock,
// so the next proposal is ordered while the ledger executes the previous one.
type orderer struct {
	self       int
	membership *cluster.Membership
	settings   Settings
	stall      *Stall
	verifier   *verifier
	engine     *consensus.Consensus

	// The node supplies these before it connects to a peer.
	sender transport.Sender
	store  kv.Store
	wake   func()
	log    *wal.WriteAheadLogFile
	logger logger

	// connected receives each peer that has connected. stopped is closed at the end of run.
	connected        chan int
	started, stopped chan struct{}
	// inboxes holds each peer's consensus messages, and gate releases them in sequence order.
	inboxes        []chan *smartbftprotos.Message
	gate           *gate
	fetchResponses chan fetchResponse
	lastSent       atomic.Pointer[encodedMessage]
	// commits carries the blocks of each decision to the executor.
	commits chan []*block.Block

	// deliveryMutex guards latest, and orders deliveries by SmartBFT and by Sync.
	deliveryMutex        sync.Mutex
	latest               types.Decision
	sequence, viewNumber atomic.Uint64
}

func newOrderer(membership *cluster.Membership, self int, key ed25519.PrivateKey, settings Settings, stall *Stall) *orderer {
	o := &orderer{
		self: self, membership: membership, settings: settings, stall: stall, verifier: newVerifier(membership, self, key),
		connected: make(chan int, membership.GetSize()), started: make(chan struct{}), stopped: make(chan struct{}), gate: newGate(),
		fetchResponses: make(chan fetchResponse, 1), commits: make(chan []*block.Block, maxQueuedCommits),
	}
	for range membership.GetSize() {
		o.inboxes = append(o.inboxes, make(chan *smartbftprotos.Message, maxQueuedMessages))
	}
	// SmartBFT asks for the verification sequence once it has finished with a decision.
	o.verifier.observeSequenceQuery = func() { o.gate.raiseLimit(types.ViewAndSeq{Seq: o.sequence.Load() + 1}) }
	return o
}

func (o *orderer) openConsensus(logDirectory string, store kv.Store, wake func(), output *slog.Logger) (err error) {
	o.store, o.wake, o.logger = store, wake, logger{output, o.gate.raiseLimit}
	if o.log, err = wal.Create(o.logger, logDirectory, nil); err != nil {
		return fmt.Errorf("create %s (a leader-based node starts only with an empty data directory): %w", logDirectory, err)
	}
	o.engine = &consensus.Consensus{
		Config: o.settings.buildConfiguration(o.self), Metadata: &smartbftprotos.ViewMetadata{}, WAL: o.log, Logger: o.logger,
		Application: o, Assembler: o, Comm: o, Synchronizer: o,
		Signer: o.verifier, Verifier: o.verifier, RequestInspector: o.verifier,
	}
	return nil
}

// runConsensus starts SmartBFT once all peers are connected, so that a slow start is no view change.
func (o *orderer) runConsensus(ctx context.Context) error {
	for range o.membership.GetSize() - 1 {
		select {
		case <-o.connected:
		case <-ctx.Done():
			close(o.stopped)
			return nil
		}
	}
	// SmartBFT takes the time from its ticks. A ticker that predates the wait above would hold a stale
	// tick, and the wait would count as the leader's silence.
	o.engine.Scheduler = time.Tick(heartbeatTickInterval)
	// A view change waits two ticks for all nodes before it commits an in-flight proposal.
	o.engine.ViewChangerTicker = time.Tick(o.settings.LeaderTimeout / 8)
	if err := o.engine.Start(); err != nil {
		return err
	}
	close(o.started)
	for peer := range o.inboxes {
		go o.drainInbox(peer)
	}
	o.wake()
	<-ctx.Done()
	close(o.stopped)
	o.engine.Stop()
	return nil
}

func (o *orderer) isRunning() bool { return o.engine.GetLeaderID() != 0 }

// AssembleProposal implements api.Assembler.
func (o *orderer) AssembleProposal(metadata []byte, requests [][]byte) types.Proposal {
	time.Sleep(o.stall.getProposalDelay(o.settings))
	return types.Proposal{Metadata: metadata, Payload: encodeList(requests...)}
}

// Deliver implements api.Application.
func (o *orderer) Deliver(proposal types.Proposal, signatures []types.Signature) types.Reconfig {
	o.deliveryMutex.Lock()
	defer o.deliveryMutex.Unlock()
	if _, err := o.commitDecision(types.Decision{Proposal: proposal, Signatures: signatures}); err != nil {
		o.logger.Panicf("deliver a decision: %v", err)
	}
	o.syncStore()
	return types.Reconfig{}
}

// commitDecision stores decision and hands it to the executor, unless it is not the next one.
// It requires deliveryMutex.
func (o *orderer) commitDecision(decision types.Decision) ([]*block.Block, error) {
	metadata, err := parseMetadata(decision.Proposal)
	if err != nil || metadata.LatestSequence != o.sequence.Load()+1 {
		return nil, err
	}
	blocks, err := o.verifier.parseBlocks(decision.Proposal)
	if err != nil {
		return nil, err
	}
	if err := saveDecision(o.store, metadata.LatestSequence, decision); err != nil {
		return nil, err
	}
	o.latest = decision
	o.sequence.Store(metadata.LatestSequence)
	o.viewNumber.Store(metadata.ViewId)
	select {
	case o.commits <- blocks:
		o.wake()
	case <-o.stopped:
	}
	return blocks, nil
}

// syncStore makes delivered decisions durable before SmartBFT truncates its log.
func (o *orderer) syncStore() {
	if err := o.store.Sync(); err != nil {
		o.logger.Panicf("fsync failed: %v", err)
	}
}
