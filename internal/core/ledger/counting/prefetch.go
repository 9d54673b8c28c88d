package counting

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/ledger/tasks"
)

// Under load, a tally is in no CPU cache when a vote arrives. These functions read what a later loop needs, in loops
// so short that their cache misses overlap. Their results only keep the compiler from removing the reads.

// prefetchVotedTallies takes up to ElementsPerTask items. It assumes that a vote starts with its subject.
//
//go:noinline
func (c *Counter) prefetchVotedTallies(items [][]byte) (sum uint64) {
	readFirstField := func(message []byte) []byte {
		content, _ := protowire.ConsumeBytes(message[min(1, len(message)):])
		return content
	}
	subjects, tallies := make([]claim.Digest, 0, tasks.ElementsPerTask), make([]*tally.Tally, 0, tasks.ElementsPerTask)
	for _, encoded := range items {
		if subject := readFirstField(readFirstField(encoded)); len(subject) == len(claim.Digest{}) {
			subjects = append(subjects, claim.Digest(subject))
		}
	}
	for index := range subjects {
		if open := c.tallies.FindBySubject(subjects[index]); open != nil {
			tallies = append(tallies, open)
		}
	}
	for _, open := range tallies {
		sum += open.VotedMask + uint64(open.Facts.ClaimedCents+open.Facts.Coverage.DeductibleCents)
	}
	return sum + tally.Prefetch(tallies)
}

// prefetchTallies reads what ExecuteCheckedVote needs.
//
//go:noinline
func prefetchTallies(votes []CheckedVote) (sum uint64) {
	for index := range votes {
		if open := votes[index].Tally; open != nil {
			sum += open.VotedMask + open.DiscardedMask + open.AdmissionIndex + open.CheckedMask.Load()
		}
	}
	return sum
}
