package replica

import (
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/record"
)

// IsReady reports whether the ledger is recent enough to answer clients. A replica whose records
// remain uncertified is not ready, because its peers may be on another ledger.
func (r *Replica) IsReady() bool {
	return r.recovery.isReady() && r.history.getProblem() == nil && !r.history.certificationProgress.isStalled
}

// GetLedger returns the ledger for queries, which are meaningful only while IsReady.
func (r *Replica) GetLedger() *ledger.Ledger { return r.ledger }

// GetCounters returns the event counts since Open.
func (r *Replica) GetCounters() Counters {
	counters := r.counters
	counters.LeaderTimeouts, counters.SkippedSlots = r.dag.countEvents()
	return counters
}

// GetCertified returns the newest certified checkpoint of the executed log.
func (r *Replica) GetCertified() Certified { return r.certifier.latest }

// GetMembership returns the newest certified membership, whose keys the host must accept.
func (r *Replica) GetMembership() *cluster.Membership { return r.epochs.getChain().GetMembership() }

// GetEpochCertificates returns the JSON certificates of the epoch records, from epoch 1.
func (r *Replica) GetEpochCertificates() [][]byte { return r.epochs.getChain().EncodedCertificates }

// HasLostState reports whether the replica has found its disk to be behind its own signatures
// and is not yet ready.
func (r *Replica) HasLostState() bool { return r.recovery.hasLostBlocks }

// IsInColdStartWait reports whether a quorum is running and the replica waits for the remaining peers.
func (r *Replica) IsInColdStartWait() bool { return r.history.coldStart.state == coldStartAwaitingAll }

// GetStatus returns the ledger's status. While ordering has stalled no report reaches the ledger, so
// the replica then adds the peers that it does not hear itself.
func (r *Replica) GetStatus() record.Status {
	status := r.ledger.GetStatus()
	if r.isOrderingLive() {
		return status
	}
	for peer := range status.Replicas {
		if r.peers.getSilenceDuration(r.now, peer) >= voting.UnreachableTimeout {
			status.Replicas[peer].Responsive = false
		}
	}
	status.FaultBudget = record.NewFaultBudget(status.Replicas)
	return status
}

// GetRound returns the highest round that the replica has completed in its current epoch.
func (r *Replica) GetRound() uint64 { return r.dag.getRound() }

// GetLogProblem returns nil unless the replica is halted because of its log. The error tells the
// operator what to do. It is a *Conflict if the log contradicts a signed statement; otherwise the log
// lacks certified records that no peer has supplied.
func (r *Replica) GetLogProblem() error { return r.history.getProblem() }

// GetQueuedBytes returns the size of the votes that wait for a block. It omits the batches, because
// the backlog of one client key must not count as load for the others.
func (r *Replica) GetQueuedBytes() int {
	return r.mempool.urgent.byteCount
}

// GetQueuedBatchBytes returns the size of the batches that wait for a block.
func (r *Replica) GetQueuedBatchBytes() int {
	byteCount, _ := r.mempool.client.measureBacklog()
	return byteCount
}
