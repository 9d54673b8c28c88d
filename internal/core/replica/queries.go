package replica

import (
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/forkdetection"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/record"
)

// IsReady reports whether the ledger is recent enough to answer clients. A replica whose records
// remain uncertified is not ready, because its peers may be on another ledger.
func (e *executor) IsReady() bool {
	return e.isVoting && e.forkDetector.GetProblem() == nil && !e.forkDetector.IsCertificationStalled() && e.peers.IsVoter(e.self)
}

// GetLedger returns the ledger for queries, which are meaningful only while IsReady.
func (e *executor) GetLedger() *ledger.Ledger { return e.ledger }

// GetCounters returns the event counts since Open.
func (e *executor) GetCounters() Counters {
	counters := e.toExecutor.getState().counters
	counters.IncarnationConflicts += e.counters.IncarnationConflicts
	counters.RejectedResponses += e.counters.RejectedResponses
	counters.StateTransfers = e.counters.StateTransfers
	return counters
}

// GetCertified returns the newest certified checkpoint of the executed log.
func (e *executor) GetCertified() checkpoint.Certified { return e.certifier.GetLatest() }

// GetMembership returns the newest certified membership, whose keys the host must accept.
func (e *executor) GetMembership() *cluster.Membership { return e.epochs.GetChain().GetMembership() }

// GetChain returns the certified epochs and the log generation.
func (e *executor) GetChain() *epochchain.Chain { return e.epochs.GetChain() }

// GetEpochCertificates returns the JSON certificates of the epoch records, from epoch 1.
func (e *executor) GetEpochCertificates() [][]byte { return e.epochs.GetChain().EncodedCertificates }

// HasLostState reports whether the replica has found its disk to be behind its own signatures
// and is not yet ready.
func (e *executor) HasLostState() bool { return e.toExecutor.getState().hasLostBlocks }

// IsInColdStartWait reports whether a quorum is running and the replica waits for the remaining peers.
func (e *executor) IsInColdStartWait() bool { return e.forkDetector.IsInColdStartWait() }

// GetStatus returns the ledger's status, in which the peers that this replica does not hear are unresponsive.
// While ordering is slow or stalled, no report of that reaches the ledger.
func (e *executor) GetStatus() record.Status {
	status := e.ledger.GetStatus()
	for peer := range status.Replicas {
		if !e.peers.IsHeard(e.now, peer) {
			status.Replicas[peer].Responsive = false
		}
		if status.Replicas[peer].Role == cluster.Learner {
			e.describeLearner(&status.Replicas[peer])
		}
	}
	status.FaultBudget = record.NewFaultBudget(status.Replicas)
	return status
}

// GetRound returns the highest round that the replica has completed in its current epoch.
func (e *executor) GetRound() uint64 { return e.toExecutor.getState().round }

// Conflict is the evidence that the log contradicts a signed statement.
type Conflict = forkdetection.Conflict

// IsLossEndorsement reports whether problem, a result of GetLogProblem, is an endorsed loss acceptance that has not yet taken effect.
func IsLossEndorsement(problem error) bool { return forkdetection.IsLossEndorsement(problem) }

// GetLogProblem returns nil unless the replica is halted because of its log. The error tells the
// operator what to do. It is a *Conflict if the log contradicts a signed statement; otherwise the log
// lacks certified records that no peer has supplied.
func (e *executor) GetLogProblem() error { return e.forkDetector.GetProblem() }

// GetQueuedBytes returns the size of the votes that wait for a block. It omits the batches, because
// the backlog of one client key must not count as load for the others.
func (e *executor) GetQueuedBytes() int {
	return e.toExecutor.getState().queuedVoteBytes
}

// GetExecutionLag returns the time for which the last executed commit had waited for the executor.
func (e *executor) GetExecutionLag() time.Duration { return e.lag }
