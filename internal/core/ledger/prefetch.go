package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
)

// Under load, a tally is in no CPU cache when a vote arrives. These functions read what a later loop needs, in loops
// so short that their cache misses overlap. Their results only keep the compiler from removing the reads.

// prefetchVotedTallies takes up to elementsPerTask items. It assumes that a vote starts with its subject.
//
//go:noinline
func (l *Ledger) prefetchVotedTallies(items [][]byte) (sum uint64) {
	readFirstField := func(message []byte) []byte {
		content, _ := protowire.ConsumeBytes(message[min(1, len(message)):])
		return content
	}
	subjects, tallies := make([]claim.Digest, 0, elementsPerTask), make([]*tally, 0, elementsPerTask)
	for _, encoded := range items {
		if subject := readFirstField(readFirstField(encoded)); len(subject) == len(claim.Digest{}) {
			subjects = append(subjects, claim.Digest(subject))
		}
	}
	for index := range subjects {
		if open := l.talliesBySubject[subjects[index]]; open != nil {
			tallies = append(tallies, open)
		}
	}
	for _, open := range tallies {
		sum += open.votedMask + uint64(open.facts.ClaimedCents+open.facts.Coverage.DeductibleCents)
	}
	return sum + prefetchBallots(tallies)
}

//go:noinline
func prefetchBallots(tallies []*tally) (sum uint64) {
	for _, open := range tallies {
		sum += open.AdmissionIndex + open.DiscardedMask + open.PendingRevoteMask + uint64(open.RulesVersion+open.published.submissionIndex)
		if len(open.votes) > 0 {
			sum += open.votes[len(open.votes)-1].archiveIndex
		}
	}
	return sum
}

// prefetchTallies reads what executeCheckedVote needs.
//
//go:noinline
func prefetchTallies(votes []checkedVote) (sum uint64) {
	for index := range votes {
		if open := votes[index].tally; open != nil {
			sum += open.votedMask + open.DiscardedMask + open.AdmissionIndex + open.checkedMask.Load()
		}
	}
	return sum
}
