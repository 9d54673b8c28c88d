package clustersim

import (
	"container/heap"
	"time"
)

// scheduler runs events in order of virtual time, and in order of scheduling at equal times.
type scheduler struct {
	now        time.Duration
	queue      eventQueue
	eventCount uint64
	timeDigest uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(left, right int) bool {
	return q[left].time < q[right].time || q[left].time == q[right].time && q[left].sequence < q[right].sequence
}

func (q eventQueue) Swap(left, right int) { q[left], q[right] = q[right], q[left] }

func (q *eventQueue) Push(pushed any) { *q = append(*q, pushed.(*event)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, &event{time: s.now + max(delay, 0), sequence: s.eventCount, run: run})
}

func (s *scheduler) runFor(duration time.Duration) {
	endTime := s.now + duration
	for len(s.queue) > 0 && s.queue[0].time <= endTime {
		next := heap.Pop(&s.queue).(*event)
		s.now, s.timeDigest = next.time, s.timeDigest*1099511628211+uint64(next.time)
		next.run()
	}
	s.now = endTime
}

// runUntil polls isDone at each interval, and reports whether it held within timeout.
func (s *scheduler) runUntil(isDone func() bool, interval, timeout time.Duration) bool {
	for endTime := s.now + timeout; !isDone(); s.runFor(interval) {
		if s.now >= endTime {
			return false
		}
	}
	return true
}
