package replica

import (
	"cmp"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// fetchLagRounds is the lag at which fetching whole rounds beats fetching missing parents.
	fetchLagRounds = 4
	// proposalLagRounds is the lag at which new blocks would be too old to be of use.
	proposalLagRounds = 16
	// defaultTransferLagRecords is about 1.5 s of replay, and more than a loaded committee decides
	// between two snapshots. Importing a record takes an eighth of the time of executing its claim and votes.
	defaultTransferLagRecords = 16384
	// maxOptionalTransfers allows one transfer for the bulk of the lag and one for the lag that
	// arose meanwhile. Without a limit, a busy replica could repeat transfers and never catch up.
	maxOptionalTransfers = 2
)

// catchUp fetches whole rounds while the replica is behind its peers or stalled.
type catchUp struct {
	fetch fetcher
	// committedRound is the round of the last executed commit.
	committedRound uint64
	// requestedRound is the first round of the outstanding request.
	requestedRound uint64
}

func getStatusRound(status *wire.PeerStatus) epochRound {
	return epochRound{status.Epoch, status.HighestRound}
}

func (r *Replica) isBehind(lagRounds uint64) bool {
	local := epochRound{r.getActiveMembership().Epoch, r.core.GetHighestRound() + lagRounds}
	return r.isTrueOfHonestPeer(func(status *wire.PeerStatus) bool { return local.isBefore(getStatusRound(status)) })
}

func (r *Replica) isFarBehind() bool { return r.isBehind(proposalLagRounds) }

func (r *Replica) isStalled() bool {
	return r.now-r.lastCommit > r.config.Consensus.HeartbeatInterval+time.Second
}

func (r *Replica) needsCatchUp() bool {
	return r.core != nil && (!r.recovery.isComplete || r.isStalled() || r.isBehind(fetchLagRounds))
}

// getFirstNeededRound skips the rounds that the DAG holds and that only await execution, as after
// a restart. Consensus fetches single blocks that those rounds lack.
func (r *Replica) getFirstNeededRound() uint64 {
	oldestRound, highestRound := r.core.GetGarbageRound()+1, r.core.GetHighestRound()
	if r.isStalled() {
		// Any block above the garbage-collection round may be the missing one.
		return oldestRound
	}
	return max(oldestRound, min(r.catchUp.committedRound, highestRound), highestRound-min(highestRound, fetchLagRounds))
}

func (r *Replica) advanceCatchUp() {
	if !r.needsCatchUp() {
		return
	}
	epoch := r.getActiveMembership().Epoch
	needed := epochRound{epoch, r.getFirstNeededRound()}
	hasPruned := func(status *wire.PeerStatus) bool {
		return needed.isBefore(epochRound{status.RetainedEpoch, status.RetainedRound})
	}
	// One peer is enough during a stall, because snapshots are verified. A replica that has missed
	// a key change may accept no more than one of the peers that are ahead.
	if r.transfer == nil && (r.isTrueOfHonestPeer(hasPruned) || r.isStalled() && r.countStatuses(hasPruned) > 0 || r.prefersSnapshot()) {
		r.startTransfer()
	}
	// Without a stall, only a peer with a higher round has anything to offer.
	local := epochRound{epoch, r.core.GetHighestRound()}
	isEligible := func(status *wire.PeerStatus) bool {
		return !hasPruned(status) && status.Epoch >= epoch && (r.isStalled() || local.isBefore(getStatusRound(status)))
	}
	if r.selectPeer(&r.catchUp.fetch, isEligible) {
		r.requestRounds(needed.round)
	}
}

// prefersSnapshot reports whether a recovering replica is so far behind that a snapshot is faster
// than the blocks, although peers still hold them.
func (r *Replica) prefersSnapshot() bool {
	minLogSize := r.ledger.GetLogSize() + cmp.Or(r.config.TransferLagRecords, defaultTransferLagRecords)
	return !r.ready && r.counters.StateTransfers < maxOptionalTransfers && r.isTrueOfHonestPeer(func(status *wire.PeerStatus) bool {
		return status.SnapshotCommitIndex > r.ledger.GetCommitIndex() && status.CertifiedLogSize >= minLogSize
	})
}

func (r *Replica) requestRounds(firstRound uint64) {
	r.catchUp.requestedRound = firstRound
	request := &wire.RoundRequest{Epoch: r.getActiveMembership().Epoch, FirstRound: firstRound}
	r.sendFetch(&r.catchUp.fetch, &wire.PeerMessage{Kind: &wire.PeerMessage_RoundRequest{RoundRequest: request}})
}

// handleRoundResponse continues with the same peer only while its blocks extend the DAG.
func (r *Replica) handleRoundResponse(peer int, response *wire.RoundResponse) {
	if r.core == nil || !r.catchUp.fetch.isAwaiting(peer, r.now) {
		return
	}
	nextRound := response.GetNextRound()
	if nextRound > r.catchUp.requestedRound && nextRound <= r.core.GetHighestRound()+1 && r.needsCatchUp() {
		r.requestRounds(max(nextRound, r.getFirstNeededRound()))
	} else if !r.isStalled() {
		// During a stall the request runs to its timeout, which paces the next one.
		r.catchUp.fetch.deadline = min(r.catchUp.fetch.deadline, r.now+tickInterval/5)
	}
}
