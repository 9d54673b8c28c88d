package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// HostState is what the replica reports, or needs for its timers, and only its host knows.
type HostState = voting.HostState

// votingState connects the replica to package voting.
type votingState struct {
	host        HostState
	participant *voting.Participant
}

func (r *Replica) getParticipant() *voting.Participant {
	if r.voting.participant == nil {
		r.voting.participant = voting.NewParticipant(voting.Config{
			Self: r.self, Incarnation: r.config.Incarnation, Expiry: r.config.Expiry,
			QueueItem: r.mempool.urgent.pushItem, GetSilenceDuration: r.getSilenceDuration,
		}, r.ledger)
	}
	return r.voting.participant
}

// SetHostState sets the state that the next Advance uses.
func (r *Replica) SetHostState(state HostState) { r.voting.host = state }

// AddVote queues the ballot for an attempt from Output.Attempts; see voting.Participant.AddVote.
func (r *Replica) AddVote(vote *wire.Vote) { r.getParticipant().AddVote(vote) }

func (r *Replica) requeueVote(vote *wire.Vote, item []byte) {
	r.getParticipant().RequeueVote(vote, item)
}

func (r *Replica) getReportDeadline() time.Duration { return r.getParticipant().GetReportDeadline() }

func (r *Replica) isReportUrgent() bool { return r.getParticipant().IsReportUrgent() }

func (r *Replica) buildReport(areAllVotesIncluded bool) (item []byte, expiryWatermark uint64) {
	return r.getParticipant().BuildReport(areAllVotesIncluded)
}

func (r *Replica) advanceTimers() {
	r.getParticipant().AdvanceTimers(r.now, voting.State{
		HostState: r.voting.host, CanOrder: r.ready && r.isOrderingLive(), IsCertificationStalled: r.certificationProgress.isStalled,
	})
}

func (r *Replica) applyVotingEffects(effects ledger.Effects) {
	requests, err := r.getParticipant().ApplyEffects(effects, r.ready)
	r.checkStorageError(err)
	r.addBallotRequests(requests)
}

func (r *Replica) closeSkippedSubjects() {
	r.addBallotRequests(r.getParticipant().CloseSkippedSubjects())
}

func (r *Replica) becomeReady() {
	requests, err := r.getParticipant().Resume(r.recovery.mayHaveLostVotes)
	r.checkStorageError(err)
	r.addBallotRequests(requests)
	r.ready, r.recovery.mayHaveLostVotes = true, false
}

func (r *Replica) addBallotRequests(requests voting.Requests) {
	r.output.Attempts = append(r.output.Attempts, requests.Attempts...)
	r.output.Decided = append(r.output.Decided, requests.Decided...)
	r.output.Closed = append(r.output.Closed, requests.Closed...)
}

// GetStatus returns the ledger's status. While ordering has stalled no report reaches the ledger, so
// the replica then adds the peers that it does not hear itself.
func (r *Replica) GetStatus() record.Status {
	status := r.ledger.GetStatus()
	if r.isOrderingLive() {
		return status
	}
	for peer := range status.Replicas {
		if r.getSilenceDuration(peer) >= voting.UnreachableTimeout {
			status.Replicas[peer].Responsive = false
		}
	}
	status.FaultBudget = record.NewFaultBudget(status.Replicas)
	return status
}
