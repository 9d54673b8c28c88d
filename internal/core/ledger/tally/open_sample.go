package tally

import "container/list"

// Neighbors are the open tallies before and after one that has just closed.
type Neighbors struct {
	previous, next *list.Element
	openCount      int
}

// GetOpenCount returns the number of tallies that have stayed open.
func (n *Neighbors) GetOpenCount() int { return n.openCount }

// OpenSample implements calibration.OpenTallies.
type OpenSample struct {
	Neighbors
	// Radius is the number of tallies that are examined in each direction, and Threshold that of the decision rule.
	Radius, Threshold int
}

// CountAgreeingVotes examines only the nearest tallies, which bounds the time that a liar can make it take.
func (s *OpenSample) CountAgreeingVotes(replica int, minSequence uint64) (count int) {
	countFrom := func(element *list.Element, advance func(*list.Element) *list.Element) {
		for remaining := s.Radius; element != nil && remaining > 0; element, remaining = advance(element), remaining-1 {
			open := element.Value.(*Tally)
			if vote := open.FindVote(replica, false); vote != nil && vote.GetSequence() >= minSequence && open.CountAgreeingBallots(vote.GetForm()) >= s.Threshold {
				count++
			}
		}
	}
	countFrom(s.previous, (*list.Element).Prev)
	countFrom(s.next, (*list.Element).Next)
	return count
}
