package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// HostState is what the replica reports, or needs for its timers, and only its host knows.
type HostState = voting.HostState

// SetHostState sets the state that the next Advance uses.
func (r *Replica) SetHostState(state HostState) { r.hostState = state }

// AddVote queues the ballot for an attempt from Output.Attempts; see voting.Participant.AddVote.
func (r *Replica) AddVote(vote *wire.Vote) { r.voting.AddVote(vote) }

// GetWindowMargin returns the current margin after the answer window.
func (r *Replica) GetWindowMargin() time.Duration { return r.voting.GetWindowMargin() }

func (r *Replica) advanceTimers() {
	r.voting.AdvanceTimers(r.now, voting.State{
		HostState: r.hostState, CanOrder: r.recovery.isReady() && r.isOrderingLive(), IsCertificationStalled: r.history.certificationProgress.isStalled,
		RoundDelay: r.dag.getRoundDelay(), FetchSpacing: r.dag.getFetchSpacing(),
	})
}

// updateReadiness resumes voting if the last commit has made the replica ready.
func (r *Replica) updateReadiness() {
	if r.proposer.hasDeliveredBlock && r.recovery.tryBecomeReady(r.dag.core) {
		r.resumeVoting()
	}
}

func (r *Replica) resumeVoting() {
	requests, err := r.voting.Resume()
	r.store.checkError(err)
	r.addBallotRequests(requests)
}

func (r *Replica) addBallotRequests(requests voting.Requests) {
	r.output.Attempts = append(r.output.Attempts, requests.Attempts...)
	r.output.Decided = append(r.output.Decided, requests.Decided...)
	r.output.Closed = append(r.output.Closed, requests.Closed...)
}
