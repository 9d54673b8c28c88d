package replica

import "time"

// maxCountedCommitGap is the most that one gap between commits adds to the expiry clock. It is
// above the idle heartbeat, so the clock follows real time while consensus is live.
const maxCountedCommitGap = 2 * time.Second

// expiryTimer turns local time into a watermark. Its clock stops while nothing commits: no vote
// can be ordered during a partition, and the claims in flight should not all expire at the heal.
type expiryTimer struct {
	clock time.Duration
	// marks holds increasing admission counts with the clock at which each was reached.
	marks []admissionMark
	// expiredCount is the admission count of the last mark that has run out.
	expiredCount uint64
}

type admissionMark struct {
	admissionCount uint64
	clock          time.Duration
}

func (t *expiryTimer) recordCommit(gap time.Duration, admissionCount uint64) {
	t.clock += min(gap, maxCountedCommitGap)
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
