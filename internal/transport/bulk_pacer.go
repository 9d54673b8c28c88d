package transport

import (
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
)

const (
	// congestedBulkBytesPerSecond is 1 Mbit/s, the lowest rate to which the timeouts of a state transfer adapt.
	congestedBulkBytesPerSecond = 125_000
	// bulkGrowthSeconds is the time in which a fully used rate grows by e. It spans several long round trips,
	// because a queue is noticed only after one.
	bulkGrowthSeconds = 5
)

// bulkPacer limits the catch-up responses of a congested node to one rate, which the peers that request them share equally.
// A node cannot tell whether a peer needs what it requests. The rate starts at congestedBulkBytesPerSecond, grows only
// while the link has spare capacity, and otherwise starts again. A nil pacer has no limit.
type bulkPacer struct {
	isCongested, hasSpareCapacity func() bool

	mutex sync.Mutex
	// addedBytesPerSecond is the excess of the rate over congestedBulkBytesPerSecond.
	addedBytesPerSecond float64
	resumeTimes         map[*sendQueue]time.Time
}

func newBulkPacer(isCongested, hasSpareCapacity func() bool) *bulkPacer {
	if isCongested == nil {
		return nil
	}
	return &bulkPacer{isCongested: isCongested, hasSpareCapacity: hasSpareCapacity, resumeTimes: map[*sendQueue]time.Time{}}
}

// admitMessage reports whether queue may send byteCount bytes now. If so, it wakes queue when its next message is due.
func (p *bulkPacer) admitMessage(queue *sendQueue, byteCount int) bool {
	if p == nil {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isCongested() {
		p.addedBytesPerSecond = 0
		return true
	}
	mayGrow := p.hasSpareCapacity != nil && p.hasSpareCapacity()
	if !mayGrow {
		p.addedBytesPerSecond = 0
	}
	now, peerCount := time.Now(), 1
	if p.resumeTimes[queue].After(now) {
		return false
	}
	for other, resumeTime := range p.resumeTimes {
		if other != queue && !resumeTime.Before(now) {
			peerCount++
		}
	}
	interval := time.Duration(float64(peerCount*byteCount) * float64(time.Second) / (congestedBulkBytesPerSecond + p.addedBytesPerSecond))
	if mayGrow {
		p.addedBytesPerSecond += float64(byteCount) / bulkGrowthSeconds
	}
	p.resumeTimes[queue] = now.Add(interval)
	time.AfterFunc(interval, func() { wakeup.Send(queue.ready) })
	return true
}
