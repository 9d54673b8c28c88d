package quorumclient

import (
	"sync"
	"sync/atomic"

	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/config/deployment"
)

// shownLog remembers how far the payments feed has read. A bucket cannot prove that it is current, so after the loss
// of all disks only this shows that an outdated or dropped one lacks payments.
type shownLog struct {
	// mutex serializes the writes of latest and of its file.
	mutex     sync.Mutex
	saveGuard stallguard.Guard
	latest    atomic.Pointer[deployment.ShownLog]
	// cursorSize is the largest position in a payer's cursor during the current outage.
	cursorSize atomic.Uint64
}

// RecordPaymentsCursor takes the position in a payer's cursor before it is verified. If the client's directory comes from a
// backup, only that cursor shows which payments were made. A false one can only halt a start from backups, and make accept-loss refuse.
func (c *Committee) RecordPaymentsCursor(size uint64) {
	if c.HasResponsiveQuorum() {
		return
	}
	for known := c.shown.cursorSize.Load(); size > known && !c.shown.cursorSize.CompareAndSwap(known, size); {
		known = c.shown.cursorSize.Load()
	}
}

// expirePaymentsCursor forgets the cursors of an outage that has ended, whose accepted loss may have voided them.
func (c *Committee) expirePaymentsCursor() {
	if c.shown.cursorSize.Load() > 0 && c.HasResponsiveQuorum() {
		c.shown.cursorSize.Store(0)
	}
}

func (s *shownLog) getLatest() deployment.ShownLog {
	if latest := s.latest.Load(); latest != nil {
		return *latest
	}
	return deployment.ShownLog{}
}

func (c *Committee) loadShownLog(directory string) error {
	shown, err := deployment.ReadShownLog(directory, c.Index)
	c.shown.latest.Store(&shown)
	return err
}

// SaveShownLog must precede the return of payments up to a result of GetArchivedSize.
func (c *Committee) SaveShownLog() error {
	c.archivedSize.mutex.Lock()
	shown := deployment.ShownLog{Generation: c.archivedSize.generation, Size: c.archivedSize.size}
	c.archivedSize.mutex.Unlock()
	// A generation without an archived record must not replace what its predecessor has shown.
	if shown.Size == 0 || !shown.Exceeds(c.shown.getLatest()) {
		return nil
	}
	c.shown.mutex.Lock()
	defer c.shown.mutex.Unlock()
	if !shown.Exceeds(c.shown.getLatest()) {
		return nil
	}
	if directory := c.Runtime.EpochDirectory; directory != "" {
		_, err := stallguard.RunWithTimeout(&c.shown.saveGuard, saveTimeout, func() (struct{}, error) {
			return struct{}{}, deployment.WriteShownLog(directory, c.Index, shown)
		})
		if err != nil {
			return c.wrapSaveError(err)
		}
	}
	c.shown.latest.Store(&shown)
	return nil
}
