// Package timing holds the assumptions about time that ordering, dispersal and voting share.
package timing

import "time"

// MaxDelay defines a timely network. It bounds the time that a message
// between honest nodes takes, with its fsync and its transfer, and the lag of a node's executor. Sites
// with a round trip of 80 ms leave 20 ms of it for the fsync or the transfer.
const MaxDelay = 60 * time.Millisecond

// MaxSegmentLead bounds the time by which the number of a rationale segment exceeds the ledger's time at its author. A clock
// that is ahead thus keeps a segment at most that long past a retention horizon or an eviction.
const MaxSegmentLead = 10 * time.Second

// These are the fixed waits on the path of a vote.
const (
	// FetchDelay is how long a block may lack a parent before its author is asked, and the least time
	// between two requests to one peer. The parent or its acknowledgements are usually in flight.
	FetchDelay = 10 * time.Millisecond
	// AcknowledgementDelay is how long an acknowledgement waits for the last blocks of its round, so
	// that one signature, one fsync and one broadcast usually cover all of them. It exceeds the jitter of a busy
	// machine, because a block that misses it is certified late, and can leave its slot undecided for two more rounds.
	AcknowledgementDelay = 25 * time.Millisecond
	// ReleaseInterval is the longest time between the instants at which the replicas of a busy committee propose
	// their new items. A submission waits for one, and a reply for the seal that precedes one.
	ReleaseInterval = 200 * time.Millisecond
	// MaxReleaseLead is the longest time by which that seal precedes its release.
	MaxReleaseLead = ReleaseInterval / 2
)

// Release describes the next instant at which the replicas propose their new items. With the zero value, no item waits.
type Release struct {
	// Delay is the time until that instant, and at most Interval.
	Delay time.Duration
	// Interval divides ReleaseInterval, so replicas with different intervals still share instants.
	Interval time.Duration
}

// GetMaxLead returns the longest time by which a seal precedes the release.
func (r Release) GetMaxLead() time.Duration { return r.Interval / 2 }

// These bounds hold on a timely network, whatever f Byzantine replicas do.
const (
	// MaxRoundTrip bounds a fetch.
	MaxRoundTrip = 2 * MaxDelay
	// MaxPropagation bounds the time from an honest proposal until every honest replica has accepted its
	// parents: the block arrives, and one fetch from its author brings them.
	MaxPropagation = MaxDelay + FetchDelay + MaxRoundTrip
)
