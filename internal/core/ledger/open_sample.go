package ledger

import (
	"container/list"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// openSample implements calibration.OpenTallies for the tally that was between previous and next.
type openSample struct {
	*Ledger
	previous, next *list.Element
}

// CountAgreeingVotes examines only the nearest tallies, which bounds the time that a liar can make it take.
func (s *openSample) CountAgreeingVotes(replica int, minSequence uint64) (count int) {
	countFrom := func(element *list.Element, advance func(*list.Element) *list.Element) {
		for remaining := s.GetRules().Calibration.OpenSampleRadius; element != nil && remaining > 0; element, remaining = advance(element), remaining-1 {
			open := element.Value.(*tally)
			if vote := open.findVote(replica, false); vote != nil && vote.getSequence() >= minSequence && open.countAgreeingBallots(vote.getForm()) >= s.rule.GetThreshold() {
				count++
			}
		}
	}
	countFrom(s.previous, (*list.Element).Prev)
	countFrom(s.next, (*list.Element).Next)
	return count
}

func (t *tally) countAgreeingBallots(form claim.Form) (count int) {
	for index := range t.votes {
		if vote := &t.votes[index]; !vote.isSecond && form.Verdict != claim.NoVerdict && decision.Agree(&form, new(vote.getForm()), t.policy) {
			count++
		}
	}
	return count
}

// getSequence orders the votes of one replica as the ledger has executed them.
func (v *countedVote) getSequence() uint64 {
	return v.archiveIndex*block.MaxItemCount + uint64(v.itemIndex)
}
