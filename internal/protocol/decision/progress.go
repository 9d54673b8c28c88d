package decision

import "github.com/lorvane/quorate/checker"

// Progress says how far a tally is from its decision. A node uses it to aim its hedges, and no
// outcome depends on it.
type Progress struct {
	ReplicaCount int
	// Of the awaited ballots, the decision needs MissingCount more supporters and can do without SpareCount.
	MissingCount, SpareCount int
	// DissentCount is the number of cast ballots outside the leading form, abstentions included.
	DissentCount int
}

// MeasureProgress counts toward t+1 supporters, because t commit only after almost every awaited ballot.
// It ignores the support margin, which would put every attempt behind and so multiply the hedges.
func (r *Rule) MeasureProgress(input Input, policy *checker.Policy) Progress {
	votes := newTally(input)
	var grouping Grouping
	grouping.Build(input.Ballots, votes.getAnswered(), policy)
	supporterCount := grouping.FindLargestWindow().Count()
	missingCount := min(max(r.threshold+1-supporterCount, 1), votes.awaited.Count())
	castCount := 0
	for replica := range input.Ballots {
		if input.Ballots[replica].Cast && input.Ballots[replica].Standing != Excluded {
			castCount++
		}
	}
	return Progress{
		ReplicaCount: len(input.Ballots), MissingCount: missingCount, SpareCount: votes.awaited.Count() - missingCount,
		DissentCount: castCount - supporterCount,
	}
}
