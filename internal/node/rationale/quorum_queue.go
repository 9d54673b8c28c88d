package rationale

import (
	"sync"
	"time"
)

// congestedQuorumTime is far above timing.MaxDispersal, so no segment waits that long on a timely network.
const congestedQuorumTime = time.Second

// quorumQueue holds the author's segments in the order of their sealing, from the oldest that awaits a quorum.
type quorumQueue struct {
	mutex    sync.Mutex
	segments []*dispersal
}

func (q *quorumQueue) addSegment(segment *dispersal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.removeFinished()
	q.segments = append(q.segments, segment)
}

// isCongested reports whether a segment has awaited a quorum for congestedQuorumTime, which faulty holders
// cannot cause. A repeat in the base code would then wait behind that segment, and lengthen the queue.
func (q *quorumQueue) isCongested() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.removeFinished()
	return len(q.segments) > 0 && time.Since(q.segments[0].sealTime) >= congestedQuorumTime
}

func (q *quorumQueue) removeFinished() {
	for len(q.segments) > 0 && (q.segments[0].hasQuorum.Load() || !(delivery{segment: q.segments[0]}).isAwaited()) {
		q.segments[0], q.segments = nil, q.segments[1:]
	}
}
