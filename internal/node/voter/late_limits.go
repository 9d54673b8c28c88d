package voter

import (
	"cmp"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// maxLateBytes bounds the late calls in flight and their replies until dispersal. It covers 1,500 calls a second
	// of 4.8 s with replies of 20 KB, and is separate from maxReplyBytes, so late ballots never end the admissions.
	maxLateBytes = 256 << 20
	// bytesPerCall is the memory of a call in flight besides its reply.
	bytesPerCall = 16 << 10
)

// lateLimits bounds the calls of latePriority, in addition to the limits of the endpoint.
type lateLimits struct {
	pace bucket
	// callCount of those calls are in flight, and the replies of others have replyBytes and await dispersal.
	callCount, replyBytes int
	// meanReplyBytes covers the ballots of all priorities.
	meanReplyBytes movingMean
}

// computeDelay returns the time until the limits allow a call. It is not positive if they do now.
func (l *lateLimits) computeDelay(now time.Duration) time.Duration {
	if (l.callCount+1)*(bytesPerCall+int(cmp.Or(l.meanReplyBytes.value, claim.MaxReplyBytes)))+l.replyBytes > maxLateBytes {
		return maxAdvanceInterval
	}
	return l.pace.computeDelay(now, 1)
}

// SetLateRate limits the late calls per second. A new Queue has no such limit.
func (q *Queue) SetLateRate(now time.Duration, callsPerSecond float64) {
	q.late.pace.setRate(now, callsPerSecond)
}

// holdReply reserves the reply to call, which has become a ballot, until releaseLateReply if call is late.
func (q *Queue) holdReply(call Call, byteCount int) {
	if q.late.meanReplyBytes.addSample(float64(byteCount)); call.IsLate {
		q.late.replyBytes += byteCount
	}
}

func (q *Queue) releaseLateReply(byteCount int) { q.late.replyBytes -= byteCount }
