package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
)

// warmedItemCount items and their tallies fit in the first-level CPU cache.
const warmedItemCount = 32

// warmTallies loads the first items, and the tallies that they vote on, into the CPU cache. It
// changes no state. A vote otherwise waits for five cache misses in sequence; in these short loops
// the processor overlaps the misses of different votes.
func (l *Ledger) warmTallies(items [][]byte) {
	var subjects [warmedItemCount]claim.Digest
	var tallies [warmedItemCount]*tally
	items = items[:min(len(items), warmedItemCount)]
	for index, item := range items {
		copy(subjects[index][:], getFirstField(getFirstField(item)))
	}
	for index := range items {
		tallies[index] = l.talliesBySubject[subjects[index]]
	}
	for _, open := range tallies {
		if open != nil {
			l.warmedSum += int64(open.DiscardedMask) + open.facts.ClaimedCents + open.facts.Coverage.DeductibleCents
			if len(open.votes) > 0 {
				l.warmedSum += open.votes[len(open.votes)-1].payoutCents
			}
		}
	}
}

// getFirstField returns the value of a message's first field, if that is length-delimited and has
// a one-byte tag. Otherwise the result is arbitrary.
func getFirstField(message []byte) []byte {
	value, _ := protowire.ConsumeBytes(message[min(1, len(message)):])
	return value
}
