package replica

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// HostState is what the replica reports, or needs for its timers, and only its host knows.
type HostState = voting.HostState

// SetHostState sets the state that the next Advance uses.
func (e *executor) SetHostState(state HostState) { e.hostState = state }

// AddVote queues the ballot for an attempt from Output.Attempts; see voting.Participant.AddVote.
func (e *executor) AddVote(vote *wire.Vote) { e.voting.AddVote(vote) }

// HasLateVote implements voting.Participant.HasLateVote.
func (e *executor) HasLateVote(subject claim.Digest) bool { return e.voting.HasLateVote(subject) }

// HasForeignRival implements voting.Participant.HasForeignRival.
func (e *executor) HasForeignRival(subject claim.Digest, form claim.Form, includesAbstentions bool) bool {
	return e.voting.HasForeignRival(subject, form, includesAbstentions)
}

// HasCurrentLedger reports whether the replica takes part in ordering, and has executed the records that a quorum has just reported as certified.
func (e *executor) HasCurrentLedger() bool {
	logSize := e.ledger.GetLogSize()
	peerCount := e.peers.CountStatuses(e.now, func(status *wire.PeerStatus) bool { return status.CertifiedLogSize <= logSize })
	return e.isOrderingLive() && peerCount+1 >= e.GetMembership().GetQuorum()
}

// HasLateVoteBefore implements voting.Participant.HasLateVoteBefore.
func (e *executor) HasLateVoteBefore(cutoff uint64) bool { return e.voting.HasLateVoteBefore(cutoff) }

// AddHostResults implements voting.Participant.AddHostResults.
func (e *executor) AddHostResults(results voting.HostResults) { e.voting.AddHostResults(results) }

func (e *executor) advanceTimers() {
	e.voting.AdvanceTimers(e.now, voting.State{
		HostState: e.hostState, CanOrder: e.isVoting && e.isOrderingLive(), IsCertificationStalled: e.forkDetector.IsCertificationStalled(),
		IsFollowing: e.IsFollowing(), IsBackfilling: e.backfill.IsProgressing(), IsReplaying: e.isReplaying() || e.getProgress().hasBlockedVotes,
	})
}

// minReplayRecordCount keeps a small burst of records from counting as a lag.
const minReplayRecordCount = 256

// isReplaying reports whether a quorum has certified so many further records that it has decided most claims that this
// replica admits now. That is so after a partition or a pause, which a replica survives without losing its readiness.
func (e *executor) isReplaying() bool {
	minSize := e.ledger.GetLogSize() + minReplayRecordCount + 2*uint64(e.ledger.GetUndecidedCount())
	return e.peers.CountStatuses(e.now, func(status *wire.PeerStatus) bool { return status.CertifiedLogSize >= minSize }) > e.GetMembership().GetFaultLimit()
}

func (e *executor) resumeVoting() { e.addBallotRequests(e.voting.Resume()) }

// requestLateBallots waits while the output closes a subject, because the host would apply that after a new request for it.
func (e *executor) requestLateBallots() {
	if e.isVoting && len(e.output.Closed) == 0 {
		if e.hasArchiveGrown {
			e.hasArchiveGrown = false
			e.addBallotRequests(e.voting.RetryMissingClaims())
		}
		e.addBallotRequests(e.voting.RequestLateBallots())
	}
}

func (e *executor) addBallotRequests(requests voting.Requests, err error) {
	e.store.CheckError(err)
	e.output.AddRequests(requests)
}
