package ledger

// openClaimCounts holds, by archive index, the number of an entry's claims that are waiting or have an open tally.
type openClaimCounts map[uint64]int

func (c openClaimCounts) addCount(open *tally, count int) {
	index := open.ClaimLocation.GetArchiveIndex()
	if c[index] += count; c[index] == 0 {
		delete(c, index)
	}
}

// findFirstIndex returns the lowest archive index with an open claim, or end if that is lower.
func (c openClaimCounts) findFirstIndex(end uint64) uint64 {
	for index := range c {
		end = min(end, index)
	}
	return end
}
