package rationale

import "sync/atomic"

// maxUnfinishedProgress keeps an estimate from reading as the all-clear.
const maxUnfinishedProgress = 0.99

// Health is what the node knows of its own shards and of the segments whose shards it lacks.
type Health struct {
	// Progress is 1, the all-clear, while this process has read its shard of every segment that a vote requires
	// and that is not lost, and has seen no damage since. Otherwise it is an estimate below 1.
	Progress float32
	Redundancy
}

// startupCheck is the progress of the checks that a process makes once, because it cannot know what
// has happened to its files. Service.peers holds that of the comparison with each peer.
type startupCheck struct {
	scrubbedBytes atomic.Uint64
	isScrubbed    atomic.Bool
	// scannedVotePercent is the share of the votes whose segments the survey has looked up. A new disk must fetch them first.
	scannedVotePercent atomic.Uint64
}

// GetHealth does not block.
func (s *Service) GetHealth() Health {
	uncomparedCount := 0
	for _, peer := range s.peers {
		if peer.index != s.config.Self && !peer.isCompared.Load() {
			uncomparedCount++
		}
	}
	// The checks publish their results before their completion, so the completion is read first.
	surveyedCount := s.surveyedDamageCount.Load()
	isChecked := surveyedCount != nil && *surveyedCount == s.store.damage.reportCount.Load() &&
		uncomparedCount <= s.membership.Load().GetFaultLimit()
	progress, _ := s.GetRebuildProgress()
	if !isChecked {
		// Either step may take most of the time, and their mean moves with both.
		progress = (s.estimateStoredShare() + min(maxUnfinishedProgress, float32(s.startupCheck.scannedVotePercent.Load())/100)) / 2
	}
	if !s.startupCheck.isScrubbed.Load() {
		progress = min(progress, float32(s.startupCheck.scrubbedBytes.Load())/float32(max(1, s.store.index.sumStoredBytes())))
	}
	return Health{progress, *s.redundancy.Load()}
}
