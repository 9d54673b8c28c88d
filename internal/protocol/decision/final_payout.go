package decision

// IsPayoutFinal reports whether no awaited ballot of input can change the payout of result, which is a semantic commit.
// A later commit has at least as many supporters, so its lower median stays if too few amounts can lie on either side.
func IsPayoutFinal(input Input, result Result) bool {
	votes := newTally(input)
	lowerCount, higherCount := 0, 0
	for replica := range votes.approving.All() {
		if cents := input.Ballots[replica].GetLastForm().PayoutCents; cents < result.Form.PayoutCents {
			lowerCount++
		} else if cents > result.Form.PayoutCents {
			higherCount++
		}
	}
	equalCount, awaitedCount := votes.approving.Count()-lowerCount-higherCount, votes.awaited.Count()
	return result.Form.PayoutCents == 0 || max(lowerCount+1, higherCount)+awaitedCount <= equalCount
}
