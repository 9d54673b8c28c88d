// Package ticketlock provides a mutex that may be held across a sleep or a request. A wait for a sync.Mutex stops
// the clock of testing/synctest, so its holder would never wake up there.
package ticketlock

import "sync"

// Mutex admits its callers in the order of their arrival. The zero value is unlocked.
type Mutex struct {
	mutex                     sync.Mutex
	unlocked                  sync.Cond
	nextTicket, currentTicket uint64
}

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unlocked.L == nil {
		m.unlocked.L = &m.mutex
	}
	ticket := m.nextTicket
	for m.nextTicket++; m.currentTicket != ticket; {
		m.unlocked.Wait()
	}
}

// Unlock implements sync.Locker.
func (m *Mutex) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.currentTicket++
	m.unlocked.Broadcast()
}
