package replica

import (
	"bytes"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Every vote enters a block through AddVote or requeueVote, and both consult mempool.votes. An
// incarnation therefore never signs two different votes on one subject, which would be evidence.

// abstentionStateLost is the reason given for attempts that predate a loss of state.
const abstentionStateLost = "state_lost"

// AddVote queues the vote on an attempt from Output.Attempts. It ignores a second vote, and a
// vote on a subject that has closed.
func (r *Replica) AddVote(vote *wire.Vote) {
	subject := claim.Digest(vote.Subject)
	if signed, requested := r.mempool.votes[subject]; requested && signed == nil {
		r.queueVote(subject, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}}))
	}
}

// requeueVote queues a vote from an undelivered block of this or an earlier incarnation.
func (r *Replica) requeueVote(vote *wire.Vote, item []byte) {
	if len(vote.GetSubject()) != len(claim.Digest{}) {
		return
	}
	subject := claim.Digest(vote.Subject)
	if signed := r.mempool.votes[subject]; r.ledger.NeedsVote(subject, r.self) && (signed == nil || bytes.Equal(signed, item)) {
		r.queueVote(subject, item)
	}
}

func (r *Replica) queueVote(subject claim.Digest, item []byte) {
	r.mempool.votes[subject] = item
	r.mempool.urgent.pushItem(item)
}

// reserveVote reports whether the attempt still needs a vote that has not been requested.
func (r *Replica) reserveVote(attempt *ledger.Attempt) bool {
	if _, requested := r.mempool.votes[attempt.Subject]; requested || !r.ledger.NeedsVote(attempt.Subject, r.self) {
		return false
	}
	r.mempool.votes[attempt.Subject] = nil
	return true
}

func (r *Replica) requestVotes(attempts []*ledger.Attempt) {
	for _, attempt := range attempts {
		if r.reserveVote(attempt) {
			r.output.Attempts = append(r.output.Attempts, attempt)
		}
	}
}

func (r *Replica) closeSubject(subject claim.Digest) {
	if signed, requested := r.mempool.votes[subject]; requested {
		delete(r.mempool.votes, subject)
		if signed == nil {
			r.output.Closed = append(r.output.Closed, subject)
		}
	}
}

// closeSkippedSubjects closes the subjects whose tallies ended in commits that a snapshot skipped.
func (r *Replica) closeSkippedSubjects() {
	var closed []claim.Digest
	for subject := range r.mempool.votes {
		if !r.ledger.IsOpen(subject) {
			closed = append(closed, subject)
		}
	}
	slices.SortFunc(closed, func(a, b claim.Digest) int { return bytes.Compare(a[:], b[:]) })
	for _, subject := range closed {
		r.closeSubject(subject)
	}
}

// becomeReady votes on the attempts that were admitted while the replica was not ready. After a
// loss of state it may already have given an answer, and a model would not repeat it, so it
// abstains; the abstention lets the tally proceed without waiting for it.
func (r *Replica) becomeReady() {
	r.ready = true
	attempts, err := r.ledger.ListUnvoted(r.self)
	if !r.checkStorageError(err) {
		return
	}
	for _, attempt := range attempts {
		if attempt.Claim != nil && !r.recovery.mayHaveLostVotes {
			r.requestVotes([]*ledger.Attempt{attempt})
		} else if r.reserveVote(attempt) {
			r.AddVote(&wire.Vote{Subject: attempt.Subject[:], AbstentionReason: abstentionStateLost})
		}
	}
	r.recovery.mayHaveLostVotes = false
}
