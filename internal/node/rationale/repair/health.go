package repair

// maxUnfinishedProgress keeps an estimate from reading as verified redundancy.
const maxUnfinishedProgress = 0.99

// Health is what the node knows of its own shards and of the segments whose shards it lacks.
type Health struct {
	// Progress is 1, which means verified redundancy, while this process has read its shard of every segment that a vote requires
	// and that is not lost, and has seen no damage since. Otherwise it is an estimate below 1.
	Progress float32
	Redundancy
}

// GetHealth does not block. A replica that is no voter lacks no shard.
func (s *Repairer) GetHealth() Health {
	if !s.IsVoter(s.Self) {
		return Health{Progress: 1}
	}
	// The checks publish their results before their completion, so the completion is read first.
	isChecked := s.hasComparedLists() && s.isCurrent(s.coverage.Load())
	progress, _ := s.GetRebuildProgress()
	if !isChecked {
		// Either step may take most of the time, and their mean moves with both.
		progress = (s.estimateStoredShare() + min(maxUnfinishedProgress, float32(s.scannedVotePercent.Load())/100)) / 2
	}
	if !s.store.IsScrubbed() {
		progress = min(progress, float32(s.store.GetScrubbedBytes())/float32(max(1, s.store.SumStoredBytes())))
	}
	return Health{progress, *s.redundancy.Load()}
}

// hasComparedLists reports whether this process has held all the shards that a quorum of voters lists.
func (s *Repairer) hasComparedLists() bool {
	uncomparedCount := 0
	for index := range s.GetHolders().Voters.All() {
		if index != s.Self && !s.sources[index].isCompared.Load() {
			uncomparedCount++
		}
	}
	return uncomparedCount <= s.GetFaultLimit()
}
