package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
)

const (
	pauseCheckInterval = 50 * time.Millisecond
	// minPauseDuration is the time between two checks from which the process counts as paused.
	minPauseDuration = 300 * time.Millisecond
	// The requests that have accumulated during a pause are read within its duration, up to maxBacklogDuration.
	maxBacklogDuration = time.Second
)

var errOrderUnknown = api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable,
	"the gateway was paused while several submissions of this history arrived, so their order is unknown; send them again in order")

// pauseGuard refuses the submissions whose order a pause of the process has erased. They wait in separate
// sockets and TLS handshakes, from which the server reads them in any order. The zero value is ready for use.
type pauseGuard struct {
	mutex         sync.Mutex
	lastCheckTime time.Time
	// A request that arrives before backlogEndTime may have been sent during a pause.
	backlogEndTime time.Time
	// groups is indexed by original claim ID.
	groups map[string]*backlogGroup
}

// backlogGroup holds the requests of one history that wait in checkOrder.
type backlogGroup struct {
	firstClaimID string
	requestCount int
	isAmbiguous  bool
}

// detectPause must be called every pauseCheckInterval. It returns the end of the newest backlog.
func (g *pauseGuard) detectPause() time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if gap := now.Sub(g.lastCheckTime); gap >= minPauseDuration && !g.lastCheckTime.IsZero() {
		remaining := max(0, g.backlogEndTime.Sub(g.lastCheckTime))
		g.backlogEndTime = now.Add(min(remaining+gap, maxBacklogDuration))
	}
	g.lastCheckTime = now
	return g.backlogEndTime
}

// checkOrder waits until the end of any backlog, and returns errOrderUnknown if another claim of the history of subject
// has arrived meanwhile. The first attempt of an original needs no check, because nothing is admitted before it.
func (g *pauseGuard) checkOrder(subject *claim.Claim) error {
	originalID, backlogEndTime := claim.GetOriginalID(subject.ID), g.detectPause()
	if !time.Now().Before(backlogEndTime) || subject.ID == originalID && subject.Attempt <= 1 {
		return nil
	}
	group := g.joinGroup(originalID, subject.ID)
	time.Sleep(time.Until(backlogEndTime))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if group.requestCount--; group.requestCount == 0 {
		delete(g.groups, originalID)
	}
	if group.isAmbiguous {
		return errOrderUnknown
	}
	return nil
}

func (g *pauseGuard) joinGroup(originalID, claimID string) *backlogGroup {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.groups == nil {
		g.groups = map[string]*backlogGroup{}
	}
	group := g.groups[originalID]
	if group == nil {
		group = &backlogGroup{firstClaimID: claimID}
		g.groups[originalID] = group
	}
	group.requestCount++
	group.isAmbiguous = group.isAmbiguous || claimID != group.firstClaimID
	return group
}
