package transport

import (
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
)

// congestedBulkBytesPerSecond is 1 Mbit/s, the lowest rate to which the timeouts of a state transfer adapt.
const congestedBulkBytesPerSecond = 125_000

// bulkPacer limits the catch-up responses of a congested node to congestedBulkBytesPerSecond, which the peers that
// request them share equally. A node cannot tell whether a peer needs what it requests. A nil pacer has no limit.
type bulkPacer struct {
	isCongested func() bool

	mutex       sync.Mutex
	resumeTimes map[*sendQueue]time.Time
}

func newBulkPacer(isCongested func() bool) *bulkPacer {
	if isCongested == nil {
		return nil
	}
	return &bulkPacer{isCongested: isCongested, resumeTimes: map[*sendQueue]time.Time{}}
}

// admitMessage reports whether queue may send byteCount bytes now. If so, it wakes queue when its next message is due.
func (p *bulkPacer) admitMessage(queue *sendQueue, byteCount int) bool {
	if p == nil || !p.isCongested() {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, peerCount := time.Now(), 1
	if p.resumeTimes[queue].After(now) {
		return false
	}
	for other, resumeTime := range p.resumeTimes {
		if other != queue && !resumeTime.Before(now) {
			peerCount++
		}
	}
	interval := time.Duration(peerCount*byteCount) * time.Second / congestedBulkBytesPerSecond
	p.resumeTimes[queue] = now.Add(interval)
	time.AfterFunc(interval, func() { wakeup.Send(queue.ready) })
	return true
}
