package replica

import "time"

// maxCountedGap is the most that one gap between commits or own blocks adds to the expiry clock. It
// is above the idle heartbeat, so the clock follows real time while consensus is live.
const maxCountedGap = 2 * time.Second

// expiryTimer turns local time into a watermark. Its clock stops while no round completes: no vote
// can be ordered during a partition, and the claims in flight should not all expire at the heal.
type expiryTimer struct {
	clock, lastProgressTime time.Duration
	// marks holds increasing admission counts with the clock at which each was reached.
	marks []admissionMark
	// expiredCount is the admission count of the last mark that has run out.
	expiredCount uint64
}

type admissionMark struct {
	admissionCount uint64
	clock          time.Duration
}

// recordProgress advances the clock at a commit or an own block.
func (t *expiryTimer) recordProgress(now time.Duration) {
	t.clock += min(now-t.lastProgressTime, maxCountedGap)
	t.lastProgressTime = now
}

func (t *expiryTimer) recordAdmissions(admissionCount uint64) {
	lastCount := t.expiredCount
	if len(t.marks) > 0 {
		lastCount = t.marks[len(t.marks)-1].admissionCount
	}
	if admissionCount > lastCount {
		t.marks = append(t.marks, admissionMark{admissionCount, t.clock})
	}
}

// getExpiredCount returns the number of admissions that are at least expiry old.
func (t *expiryTimer) getExpiredCount(expiry time.Duration) uint64 {
	for len(t.marks) > 0 && t.clock-t.marks[0].clock >= expiry {
		t.expiredCount, t.marks = t.marks[0].admissionCount, t.marks[1:]
	}
	return t.expiredCount
}
