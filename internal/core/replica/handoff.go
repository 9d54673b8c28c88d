package replica

import (
	"sync"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/mempool"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// handoff carries the results of one stage to another: its newest state, and its work in order. No call
// waits for the other stage, and the sender bounds the work. Neither stage changes what it has handed over.
type handoff[State, Work any] struct {
	// wakeReceiver asks the host for an Advance of the receiving stage.
	wakeReceiver func()

	mutex sync.Mutex
	state State
	queue []Work
}

// addWork wakes the receiver if there is work, or if isUrgent is set.
func (h *handoff[State, Work]) addWork(state State, work []Work, isUrgent bool) {
	h.mutex.Lock()
	h.state, h.queue = state, append(h.queue, work...)
	h.mutex.Unlock()
	if isUrgent || len(work) > 0 {
		h.wakeReceiver()
	}
}

func (h *handoff[State, Work]) takeWork() (State, []Work) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	work := h.queue
	h.queue = nil
	return h.state, work
}

func (h *handoff[State, Work]) getState() State {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.state
}

// executorWork is one input of the executor. Exactly one field is set.
type executorWork struct {
	// maxUnexecutedCost bounds the commits that await their commitResult.
	commit *orderedCommit
	// undeliveredVote is an item of an own block that no commit will deliver.
	undeliveredVote []byte
	// syncedSignature returns the signature of an ordererWork once it is durable.
	syncedSignature *wire.CheckpointSignature
	// transferRevision is the revision in which the DAG has turned out to need a state transfer.
	transferRevision uint64
}

// orderedCommit is a commit that depends on no unsynced signature of this replica, and so is final.
type orderedCommit struct {
	consensus.Commit
	dagNumber    uint64
	isFirstOfDAG bool
	position     *wire.ConsensusPosition
	commitTime   time.Duration
	// queueCost counts against maxUnexecutedCost.
	queueCost int
}

// orderingState is what the executor and the host know of the orderer.
type orderingState struct {
	orderingProgress
	// liveUntil is the time until which a queued item counts as ordered without delay. It passes while
	// the orderer waits for its disk.
	liveUntil       time.Duration
	round           uint64
	queuedVoteBytes int
	counters        Counters
}

// orderingProgress is the part of an orderingState whose change wakes the executor.
type orderingProgress struct {
	// revision is that of the executionState from which the other fields follow.
	revision                                                 uint64
	reportedPeers                                            replicaset.Set
	hasRecovered, isReady, isCaughtUp, isLive, hasLostBlocks bool
	// hasBlockedVotes holds while votes are queued, and the replica lags too far to propose them.
	hasBlockedVotes bool
}

// ordererWork is one input of the orderer. Exactly one field is set.
type ordererWork struct {
	// The open tallies bound the votes, and the commits bound the results and the signatures.
	vote   []byte
	result *commitResult
	// withdrawnVote is the slice of an earlier vote that can no longer have an effect.
	withdrawnVote []byte
	// signature may be sent once the log is durable.
	signature *wire.CheckpointSignature
}

// commitResult is what the execution of the oldest unexecuted commit means for ordering.
type commitResult struct {
	refunds     []int
	receipts    []ledger.ClientReceipt
	accusations [][]byte
}

// executionState is what the orderer and the server know of the executor.
type executionState struct {
	executionControl
	time                 time.Duration
	commitIndex, logSize uint64
	certifiedSize        uint64
	snapshot             checkpoint.Certified
	// needsOperator is set while the replica is halted for a reason that further rounds cannot remove.
	needsOperator bool
	// mayFetchRounds is MayFetchGeneration for the generation of the DAG.
	mayFetchRounds bool
	// report follows all votes that have been handed over.
	report mempool.Report
	// timerAges and learnerReport are immutable.
	timerAges     *wire.TimerAges
	learnerReport *wire.LearnerReport
}

// executionControl is the part of an executionState whose change wakes the orderer.
type executionControl struct {
	// revision rises with each change of chain, dagNumber or resetCount. The executor disregards the
	// orderer's progress until that has seen the change, which makes the end of an epoch a barrier.
	revision uint64
	chain    *epochchain.Chain
	// membership is that of the DAG that the replica is in or has just ended.
	membership *cluster.Membership
	// dagNumber rises whenever a DAG starts or stops. startPosition is nil while there is none.
	dagNumber     uint64
	startPosition *wire.ConsensusPosition
	// resetCount counts the changes of the ledger that no commit has made. Each revokes the readiness.
	resetCount uint64

	rules         *rules.Definition
	excluded      replicaset.Set
	ledgerEpoch   uint32
	firstRetained block.EpochRound
	// unconfirmedPeers may be on the other side of a fork.
	unconfirmedPeers replicaset.Set
	// urgentReportCount counts the reports that must not wait for the heartbeat of an idle committee.
	urgentReportCount uint64

	allowsRecovery, allowsSigning, isLogCurrent, allowsOptionalTransfer, isTransferring bool
}

// GetChain implements epochstore.View.
func (s *executionState) GetChain() *epochchain.Chain { return s.chain }

// GetActiveMembership implements epochstore.View.
func (s *executionState) GetActiveMembership() *cluster.Membership { return s.membership }
