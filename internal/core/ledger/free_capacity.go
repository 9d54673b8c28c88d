package ledger

import (
	"cmp"
	"math"
)

// One part in reserveDivisor of each bound is left to the claims that clients sign before they have the next estimate.
const reserveDivisor = 16

// EstimateFreeClaimCount returns the number of further live claims that fit below the bounds at which admission stops, if they
// have the mean size of the open and waiting ones. Below half of both bounds it returns math.MaxInt32. Execution does not use it.
func (l *Ledger) EstimateFreeClaimCount() int {
	maxCount := cmp.Or(l.options.MaxOpenTallies, l.GetRules().Ledger.MaxOpenTallies)
	maxBytes := int64(cmp.Or(l.options.MaxOpenClaimBytes, l.GetRules().Ledger.MaxOpenClaimBytes))
	claimCount, claimBytes := l.GetOpenCount()+l.GetWaitingCount(), int64(l.state.OpenClaimBytes)
	if claimCount == 0 || claimCount < maxCount/2 && claimBytes < maxBytes/2 {
		return math.MaxInt32
	}
	freeBytes, meanBytes := maxBytes-maxBytes/reserveDivisor-claimBytes, max(1, claimBytes/int64(claimCount))
	return int(max(0, min(int64(maxCount-maxCount/reserveDivisor-claimCount), freeBytes/meanBytes)))
}
