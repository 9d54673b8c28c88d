package archiver

import "cmp"

const typicalRationaleBytes = 21 << 10

// FullMemoryBytes is the memory limit with which an archiver uses its largest caches and windows for one committee.
// They hold about 60% of it, because a live heap near the limit keeps the collector running.
const FullMemoryBytes = 6 << 30

// memoryBudget holds every bound on the evidence that the writers of one committee keep in memory.
type memoryBudget struct {
	// replyBytes holds the compressed replies of 13 replicas to 1,500 claims a second for the 4 s that a vote precedes its
	// decision. laggingReplyBytes is for a lagging bucket and for repairs.
	replyBytes, laggingReplyBytes int
	// sharedBytes holds the extents of 750 claims a second for 6 s. A bucket that lags further copies them from the other.
	sharedBytes int
	// fetchCount sustains 2,000 claims a second while a pack takes 1 s. Each fetch holds up to maxFillBytes.
	fetchCount, laggingFetchCount int
	// recentPackCount and completePackCount are the largest windows of each bucket's cursors.
	recentPackCount, completePackCount int
}

// newMemoryBudget scales the bounds to limitBytes.
func newMemoryBudget(limitBytes int64) memoryBudget {
	scale := func(fullValue int) int {
		return max(1, int(float64(fullValue)*min(1, float64(limitBytes)/FullMemoryBytes)))
	}
	return memoryBudget{
		replyBytes: scale(896 << 20), laggingReplyBytes: scale(384 << 20), sharedBytes: scale(512 << 20), fetchCount: scale(8), laggingFetchCount: scale(5),
		recentPackCount: scale(maxConcurrentPacks), completePackCount: scale(maxCompletePackCount),
	}
}

// countFittingPacks returns the number of packs that take the memory of recentPackCount typical ones, if their rationales
// have a mean of rationaleBytes. That is 0 before the first fetch.
func (b memoryBudget) countFittingPacks(rationaleBytes int64) int {
	return max(1, int(int64(b.recentPackCount)*typicalRationaleBytes/cmp.Or(rationaleBytes, 4*typicalRationaleBytes)))
}
