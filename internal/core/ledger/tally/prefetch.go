package tally

// Prefetch reads what the evaluation of tallies needs, in a loop so short that its cache misses overlap. Under load, a
// tally is in no CPU cache when a vote arrives. The result only keeps the compiler from removing the reads.
//
//go:noinline
func Prefetch(tallies []*Tally) (sum uint64) {
	for _, open := range tallies {
		sum += open.AdmissionIndex + open.DiscardedMask + open.PendingRevoteMask + uint64(open.RulesVersion+open.Published.SubmissionIndex)
		if len(open.CountedVotes) > 0 {
			sum += open.CountedVotes[len(open.CountedVotes)-1].ArchiveIndex
		}
	}
	return sum
}
