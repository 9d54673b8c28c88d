package voter

const (
	// The budget holds at most budgetCapacity calls beyond those of the ballots in flight, and starts
	// with initialBudget. Second ballots may overdraw it by revoteReserve, because they affect the outcome
	// and a hedge only the wait.
	budgetCapacity = 256
	initialBudget  = budgetCapacity / 2
	revoteReserve  = 24
	// The ballots that are still in flight are the slower ones, so each is expected to need inFlightCostFactor times its share.
	inFlightCostFactor = 3
)

// callBudget bounds a node's extra calls by what its first ballots have earned. Its zero value is ready.
type callBudget struct {
	// netCount is the number of calls earned, less those spent.
	netCount float64
	// earningPerBallot is what the last first ballot has earned.
	earningPerBallot float64
	// absentShare is the share of the committee that does not vote. The voters use its calls.
	absentShare float64
}

func (b *callBudget) getBalance() float64 { return initialBudget + b.netCount }

// observeProgress ignores the absence of more than a third of the committee, which then decides nothing.
func (b *callBudget) observeProgress(progress Progress) {
	if progress.ReplicaCount > 0 {
		b.absentShare = min(1-float64(progress.VoterCount)/float64(progress.ReplicaCount), 1.0/3)
	}
}

// earnCalls accounts for a new first ballot, which is one of ballotCount in flight.
func (b *callBudget) earnCalls(callsPerBallot float64, ballotCount int) {
	b.earningPerBallot = callsPerBallot/(1-b.absentShare) - 1
	if b.getBalance() < budgetCapacity+b.earningPerBallot*float64(ballotCount) {
		b.netCount += b.earningPerBallot
	}
}

// computeShare returns the fill level, from 0 to 1, while ballotCount ballots are in flight.
func (b *callBudget) computeShare(ballotCount int) float64 {
	return min(max(b.getBalance()/(budgetCapacity+inFlightCostFactor*b.earningPerBallot*float64(ballotCount)), 0), 1)
}

// allowsCall reports whether the budget covers one extra call of the given kind.
func (b *callBudget) allowsCall(kind callKind) bool {
	return b.getBalance() >= 1 || kind == revoteCall && b.getBalance() >= 1-revoteReserve
}

// spendCall leaves no debt beyond the reserve, although the primary call of a second ballot is never refused.
func (b *callBudget) spendCall() { b.netCount = max(b.netCount-1, -initialBudget-revoteReserve) }
