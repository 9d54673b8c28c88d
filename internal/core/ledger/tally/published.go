package tally

import (
	"sync/atomic"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Published is what views know of an open tally.
type Published struct {
	ClaimLocation   *wire.ItemLocation
	SubmissionIndex uint32
	HistoryContext  []byte
	// Ballots is nil once the store has the tally's audit log entry.
	Ballots atomic.Pointer[publishedBallots]
}

type publishedBallots struct {
	// Votes shares its array with the tally, which only appends to it.
	Votes []Vote
	Input *wire.DecisionInput
}

// PublishBallots requires that the store has the audit log entries of all votes.
func (t *Tally) PublishBallots() {
	t.Published.Ballots.Store(&publishedBallots{t.CountedVotes, t.Input})
}
