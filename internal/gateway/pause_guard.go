package gateway

import (
	"cmp"
	"crypto/sha256"
	"net/http"
	"slices"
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
	// Nothing is admitted before an original, so its order is unknown only among other originals.
	originals, successors contentSet
	requestCount          int
}

// contentSet records whether requests with different contents were added.
type contentSet struct {
	first       *requestContent
	isAmbiguous bool
	// minPosition is the lowest position of their tickets, or 0 if the set is empty.
	minPosition uint64
}

func (s *contentSet) addContent(content requestContent, position uint64) {
	s.minPosition = min(cmp.Or(s.minPosition, position), position)
	s.first = cmp.Or(s.first, &content)
	s.isAmbiguous = s.isAmbiguous || content.bodyDigest != s.first.bodyDigest ||
		content.isResolution != s.first.isResolution || !slices.Equal(content.claimIDs, s.first.claimIDs)
}

// requestContent is equal for requests that add the same records to a history, whichever comes first.
type requestContent struct {
	claimIDs     []string
	bodyDigest   [sha256.Size]byte
	isResolution bool
	// isOriginal is set for the first attempt of an original claim.
	isOriginal bool
}

func describeClaims(subjects ...*claim.Claim) (content requestContent) {
	for _, subject := range subjects {
		content.claimIDs = append(content.claimIDs, subject.ID)
	}
	content.isOriginal = subjects[0].ID == claim.GetOriginalID(subjects[0].ID) && subjects[0].Attempt <= 1
	return content
}

func describeResolution(claimID string) requestContent {
	return requestContent{claimIDs: []string{claimID}, isResolution: true}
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

// checkOrder sets the history of ticket. If ticket was taken before the end of a backlog, it waits for the other
// requests of that backlog, and returns errOrderUnknown if the order of content among those of its history is unknown.
func (g *pauseGuard) checkOrder(content requestContent, ticket *arrivalTicket) error {
	originalID, backlogEndTime := claim.GetOriginalID(content.claimIDs[0]), g.detectPause()
	if !ticket.arrivalTime.Before(backlogEndTime) {
		ticket.setHistory(originalID)
		return nil
	}
	group := g.joinGroup(originalID, content, ticket.position)
	ticket.setHistory(originalID)
	time.Sleep(time.Until(backlogEndTime))
	ticket.queue.waitForHistories()
	// Positions within a backlog are arbitrary. An upload that ends later is overtaken or is in group before the check.
	ticket.overtakeSuspendedUploads()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if group.requestCount--; group.requestCount == 0 {
		delete(g.groups, originalID)
	}
	// A successor with an earlier ticket would reach the nodes before its original.
	precedesOriginal := group.successors.minPosition < group.originals.minPosition
	if group.originals.isAmbiguous || (group.successors.isAmbiguous || precedesOriginal) && !content.isOriginal {
		return errOrderUnknown
	}
	return nil
}

func (g *pauseGuard) joinGroup(originalID string, content requestContent, position uint64) *backlogGroup {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.groups == nil {
		g.groups = map[string]*backlogGroup{}
	}
	group := g.groups[originalID]
	if group == nil {
		group = &backlogGroup{}
		g.groups[originalID] = group
	}
	group.requestCount++
	if content.isOriginal {
		group.originals.addContent(content, position)
	} else {
		group.successors.addContent(content, position)
	}
	return group
}
