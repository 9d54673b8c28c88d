package legacy

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/decision"
)

// IsPayoutFinal reports whether no awaited ballot of input can change the payout of result, which is a semantic commit.
// A later commit has at least as many supporters, so its lower median stays if too few amounts can lie on either side.
func IsPayoutFinal(input decision.Input, result decision.Result) bool {
	votes := newTally(input)
	lowerCount, equalCount, higherCount := 0, 0, 0
	for replica := range votes.approving.All() {
		switch form := input.Ballots[replica].GetLastForm(); {
		case form.PayoutCents < result.Form.PayoutCents:
			lowerCount++
		case form.PayoutCents > result.Form.PayoutCents:
			higherCount++
		case slices.Equal(form.ReasonCodes, result.Form.ReasonCodes):
			equalCount++
		}
	}
	return result.Form.PayoutCents == 0 || max(lowerCount+1, higherCount)+votes.awaited.Count() <= equalCount
}
