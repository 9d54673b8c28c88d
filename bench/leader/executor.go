package leader

import (
	"errors"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// maxItemsPerAdvance bounds the time for which a backlog of commits holds the executor's lock.
const maxItemsPerAdvance = 20_000

// executor implements node.Replica: it executes the orderer's decisions on the ledger.
type executor struct {
	// mutex guards proposer against Submit, which the node calls under the lock of another stage.
	mutex     sync.Mutex
	orderer   *orderer
	ledger    *ledger.Ledger
	chain     *epochchain.Chain
	proposer  *proposer
	certifier *certifier
	// connectedPeers holds the peers that have ever been connected.
	connectedPeers map[int]bool
	host           replica.HostState
}

func openExecutor(config replica.Config, store kv.Store, o *orderer) (*executor, error) {
	state, err := config.Ledger.Open(config.Cluster, config.Committee, store)
	if err != nil {
		return nil, err
	}
	chain, err := epochchain.New(config.Cluster, config.Committee)
	if err != nil {
		return nil, err
	}
	return &executor{
		orderer: o, ledger: state, chain: chain, proposer: newProposer(config, o, state),
		certifier: newCertifier(o.membership, o.self, config.Key), connectedPeers: map[int]bool{},
	}, nil
}

// idleStage takes the place of the stages whose work SmartBFT does on its own goroutines.
type idleStage struct{ replica.Stage }

func (idleStage) AcceptsMessage(replica.Inbound) bool { return false }
func (idleStage) SetConnected(int, bool)              {}
func (idleStage) Advance(now time.Duration) (replica.Output, error) {
	return replica.Output{Deadline: now + time.Hour}, nil
}

func (e *executor) GetStages() [replica.StageCount]replica.Stage {
	return [...]replica.Stage{replica.OrdererStage: idleStage{}, replica.ExecutorStage: e, replica.ServerStage: idleStage{}}
}

func (*executor) AcceptsMessage(replica.Inbound) bool { return true }

func (e *executor) Advance(now time.Duration) (replica.Output, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var output replica.Output
	e.proposer.advanceTimers(now, e.host)
	for itemCount := 0; len(e.orderer.commits) > 0 && itemCount < maxItemsPerAdvance; {
		blocks := <-e.orderer.commits
		if err := e.executeCommit(now, blocks, &output); err != nil {
			return output, err
		}
		for _, delivered := range blocks {
			itemCount += len(delivered.Items)
		}
	}
	// The host would apply a closed subject after a new request for it.
	if len(output.Closed) == 0 {
		requests, err := e.proposer.participant.RequestLateBallots()
		if err != nil {
			return output, err
		}
		output.AddRequests(requests)
	}
	if output.Deadline = e.proposer.submitDueBlocks(now); len(e.orderer.commits) > 0 {
		output.Deadline = now
	}
	return output, nil
}

func (e *executor) executeCommit(now time.Duration, blocks []*block.Block, output *replica.Output) error {
	logSize := e.ledger.GetLogSize()
	effects, err := e.ledger.Execute(blocks)
	if err != nil {
		return err
	}
	e.proposer.observeCommit(now, blocks)
	requests, err := e.proposer.participant.ApplyEffects(effects, true)
	if err != nil {
		return err
	}
	output.AddRequests(requests)
	output.Receipts = append(output.Receipts, effects.Receipts...)
	if e.ledger.GetLogSize() > logSize {
		output.UnsyncedStore = e.orderer.store
		output.Messages = append(output.Messages, e.certifier.signCheckpoint(checkpoint.Checkpoint{
			Origin: e.orderer.membership.Origin, CommitIndex: e.ledger.GetCommitIndex(), Size: e.ledger.GetLogSize(), Root: e.ledger.GetLogRoot(),
		}))
	}
	if effects.SnapshotDue {
		return e.saveSnapshot()
	}
	return nil
}

// saveSnapshot flushes the ledger's overlay to the store, as often as Quorate does.
func (e *executor) saveSnapshot() error {
	previousIndex := e.ledger.GetSnapshotInfo().CommitIndex
	if _, err := e.ledger.SaveSnapshot(&wire.ConsensusPosition{}); err != nil {
		return err
	}
	return e.ledger.PruneSnapshots(previousIndex)
}

func (e *executor) Submit(item *wire.Item) error {
	if item.GetSubmissions() == nil {
		return errors.New("the item is not a submission batch")
	}
	defer e.orderer.wake()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.proposer.addSubmissions(wire.Encode(&wire.Item{Kind: item.Kind}))
}

func (e *executor) AddVote(vote *wire.Vote) { e.proposer.participant.AddVote(vote) }

// AddHostResults implements node.Replica.
func (e *executor) AddHostResults(results voting.HostResults) {
	e.proposer.participant.AddHostResults(results)
}

// HasLateVote implements node.Replica.
func (e *executor) HasLateVote(subject claim.Digest) bool {
	return e.proposer.participant.HasLateVote(subject)
}

// HasForeignRival implements node.Replica.
func (e *executor) HasForeignRival(subject claim.Digest, form claim.Form, includesAbstentions bool) bool {
	return e.proposer.participant.HasForeignRival(subject, form, includesAbstentions)
}

// HasCurrentLedger implements node.Replica. This baseline measures no lag.
func (*executor) HasCurrentLedger() bool { return true }

// HasLateVoteBefore implements node.Replica.
func (e *executor) HasLateVoteBefore(cutoff uint64) bool {
	return e.proposer.participant.HasLateVoteBefore(cutoff)
}

func (e *executor) SetHostState(state replica.HostState) { e.host = state }

func (e *executor) Decode(content *wire.PeerMessage) (replica.Inbound, bool) {
	return replica.Inbound{Content: content}, true
}

func (e *executor) Receive(_ time.Duration, peer int, message replica.Inbound) {
	if signature := message.Content.GetCheckpointSignature(); signature != nil {
		e.certifier.addSignature(peer, signature)
	}
}

func (e *executor) SetConnected(peer int, _ bool) {
	if !e.connectedPeers[peer] {
		e.connectedPeers[peer] = true
		e.orderer.connected <- peer
	}
}

func (e *executor) IsFollowing() bool                  { return false }
func (e *executor) IsReady() bool                      { return e.proposer.hasDeliveredBlock }
func (e *executor) HasLostState() bool                 { return false }
func (e *executor) GetStatus() record.Status           { return e.ledger.GetStatus() }
func (e *executor) GetLedger() *ledger.Ledger          { return e.ledger }
func (e *executor) GetMembership() *cluster.Membership { return e.orderer.membership }
func (e *executor) GetCertified() checkpoint.Certified { return e.certifier.latest }
func (e *executor) GetChain() *epochchain.Chain        { return e.chain }
func (e *executor) GetRound() uint64                   { return e.orderer.sequence.Load() }

// ListVerifiedRanges returns none, because this protocol does not evict.
func (*executor) ListVerifiedRanges() replica.VerifiedRanges { return nil }

// GetCounters reports each view change as a leader timeout.
func (e *executor) GetCounters() replica.Counters {
	return replica.Counters{LeaderTimeouts: e.orderer.viewNumber.Load()}
}

// ExchangeHistory confirms every checkpoint, because a benchmark never restores a disk.
func (*executor) ExchangeHistory(*wire.HistoryReport) (*wire.HistoryState, error) {
	return &wire.HistoryState{IncludesCheckpoints: true}, nil
}

func (*executor) ConfirmClient([]byte) {}

func (*executor) SetShownSize(uint64) {}

func (*executor) EndorseLoss(*checkpoint.LossAcceptance) []byte { return nil }

func (*executor) GetLossAcceptance() []byte { return nil }

func (*executor) GetLogProblem() error { return nil }

func (*executor) IsInColdStartWait() bool { return false }

func (*executor) GetExecutionLag() time.Duration { return 0 }
