// Package timing holds the assumptions about time that ordering, dispersal and voting share, and the
// margin of the answer window that follows from them. docs/guarantees.md has the proof.
package timing

import "time"

// MaxDelay is the only assumption of the proof. On a timely network it bounds the time that a message
// between honest nodes takes, with its fsync and its transfer, and the lag of a node's executor. Sites
// with a round trip of 80 ms leave 20 ms of it for the fsync or the transfer.
const MaxDelay = 60 * time.Millisecond

// These are the fixed waits on the path of a vote.
const (
	// FetchDelay is how long a block may lack a parent before its author is asked, and the least time
	// between two requests to one peer. The parent or its acknowledgements are usually in flight.
	FetchDelay = 10 * time.Millisecond
	// AcknowledgementDelay is how long an acknowledgement waits for the last blocks of its round, so
	// that one signature, one fsync and one broadcast usually cover all of them.
	AcknowledgementDelay = 10 * time.Millisecond
	// SealInterval is the longest time that a rationale waits for others to share its segment.
	SealInterval = 50 * time.Millisecond
)

// These bounds hold on a timely network, whatever f Byzantine replicas do.
const (
	// MaxRoundTrip bounds a fetch.
	MaxRoundTrip = 2 * MaxDelay
	// MaxPropagation bounds the time from an honest proposal until every honest replica has accepted its
	// parents: the block arrives, and one fetch from its author brings them.
	MaxPropagation = MaxDelay + FetchDelay + MaxRoundTrip
	// MaxDispersal bounds the dispersal of a rationale from the end of its window, by which it
	// is in a sealed segment in the base code.
	MaxDispersal = MaxRoundTrip
	// MaxCertification bounds the time from an honest proposal in a round that all honest replicas have
	// completed until they all have its certificate.
	MaxCertification = MaxDelay + AcknowledgementDelay + MaxDelay
)

// A replica starts a window at its first proposal after the admission. Before it reports the end, it
// waits for the window and VoteMargin, then for OrderingRounds, and then for OrderingMargin.
const (
	// VoteMargin lets every honest replica learn the commit, execute it, disperse its rationale, and pass
	// its vote through its executor.
	VoteMargin = MaxPropagation + MaxDelay + MaxDispersal + MaxDelay
	// OrderingRounds takes the reporter's acknowledgements to the round of every honest replica's next block.
	// No time can replace these rounds, because a leader timeout can last seconds.
	OrderingRounds = 2
	// OrderingMargin lets every honest replica propose that block, and the reporter accept it.
	OrderingMargin = MaxPropagation + max(MaxPropagation, MaxCertification)
	// WindowMargin is the time that a replica adds to the answer window.
	WindowMargin = VoteMargin + OrderingMargin
)
