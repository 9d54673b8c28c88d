package quorumclient

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	minLookupInterval = 2 * time.Millisecond
	maxLookupInterval = 25 * time.Millisecond
	maxLookupCount    = 1024
	// maxStateBytes bounds the encoding of an honest node's state of one claim ID.
	maxStateBytes = 128 + 64*claim.MaxAttempt
	// MinQueryRetryInterval and maxQueryRetryInterval bound the doubling interval at which an unresolved query is repeated.
	// It starts at twice the usual latency of a quorum, so that retries do not add to an overload.
	MinQueryRetryInterval = 100 * time.Millisecond
	maxQueryRetryInterval = time.Second
)

// Query collects what every node reports about one claim ID. All replies answer requests that
// were sent after the query began, which is what makes a read linearizable.
type Query struct {
	claimID string
	voters  *Voters
	wake    chan struct{}
	// isOutstanding holds from the queuing of a lookup until its calls to a quorum have ended.
	isOutstanding atomic.Bool

	mutex sync.Mutex
	// states is indexed by replica, and nil for a node that has not replied.
	states     []*wire.ClaimState
	replyCount int
	fetched    []fetchOutcome
}

// fetchOutcome answers a recordRequest. record is nil after a failure.
type fetchOutcome struct {
	index  uint64
	record *ProvenRecord
}

type recordRequest struct {
	index uint64
	query *Query
}

// QueryProgress is what a query has received.
type QueryProgress struct {
	Voters *Voters
	// States is indexed by replica. It holds only replies of Voters from their membership epoch.
	States []*wire.ClaimState
	// fetched holds the outcomes since the previous QueryProgress.
	fetched []fetchOutcome
	// isRetry is set when a retry interval has passed.
	isRetry bool
}

// RunQuery asks all nodes about claimID, and calls isResolved whenever a quorum has replied and
// something has changed, until it returns true. After a membership change it starts again with another Query.
func (c *Committee) RunQuery(ctx context.Context, claimID string, isResolved func(*Query, QueryProgress) bool) error {
	return c.repeatPerMembership(func(voters *Voters) error { return c.queryVoters(ctx, voters, claimID, isResolved) })
}

func (c *Committee) queryVoters(ctx context.Context, voters *Voters, claimID string, isResolved func(*Query, QueryProgress) bool) error {
	indexBound := bits.Len64(uint64(voters.Set))
	q := &Query{claimID: claimID, voters: voters, wake: make(chan struct{}, 1), states: make([]*wire.ClaimState, indexBound)}
	c.queueLookup(q)
	retryInterval := min(max(2*time.Duration(c.lookupLatency.Load()), MinQueryRetryInterval), maxQueryRetryInterval)
	timer := time.NewTimer(retryInterval)
	defer timer.Stop()
	states := make([]*wire.ClaimState, indexBound)
	for {
		progress := QueryProgress{Voters: voters, States: states}
		select {
		case <-q.wake:
		case <-voters.replaced:
			return errVotersChanged
		case <-timer.C:
			progress.isRetry = true
			c.queueLookup(q)
			retryInterval = min(2*retryInterval, maxQueryRetryInterval)
			timer.Reset(retryInterval)
		case <-ctx.Done():
			return c.ExplainFailure(GetContextError(ctx))
		case <-c.Runtime.Lifetime.Done():
			return NewUnavailableError(context.Cause(c.Runtime.Lifetime))
		}
		q.mutex.Lock()
		hasQuorum := q.replyCount >= voters.Quorum
		copy(states, q.states)
		progress.fetched, q.fetched = q.fetched, nil
		q.mutex.Unlock()
		if hasQuorum && isResolved(q, progress) {
			return nil
		}
	}
}

// queueLookup does nothing while a lookup of q is outstanding, because the repeat would wait behind it on the same connections.
func (c *Committee) queueLookup(q *Query) {
	if !q.isOutstanding.Swap(true) {
		c.lookups.addItem(q)
	}
}

func (q *Query) addState(n *Node, membershipEpoch uint32, state *wire.ClaimState) {
	if q.voters.CheckMembershipEpoch(membershipEpoch) != nil || !q.voters.Set.Contains(n.Index) {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// A repeated reply replaces the first only to report an admission. Following every newer
	// record of a busy history would keep the read from ever finishing.
	switch previous := q.states[n.Index]; {
	case previous == nil:
		q.replyCount++
	case previous.AdmittedCount > 0 && len(state.Attempts) <= len(previous.Attempts):
		return
	}
	q.states[n.Index] = state
	if q.replyCount >= q.voters.Quorum {
		wakeup.Send(q.wake)
	}
}

func (q *Query) addFetchOutcome(outcome fetchOutcome) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.fetched = append(q.fetched, outcome)
	wakeup.Send(q.wake)
}

// getLookupInterval lengthens the interval as the nodes become busy. A batch costs a call to every
// node whatever its size, and the added wait averages a quarter of the latency.
func (c *Committee) getLookupInterval() time.Duration {
	return min(max(time.Duration(c.lookupLatency.Load())/2, minLookupInterval), maxLookupInterval)
}

func (c *Committee) sendLookups(queries []*Query) {
	claimIDs, stateIndexes := collectKeys(queries, func(q *Query) string { return q.claimID })
	request := &wire.LookupRequest{ClaimIds: claimIDs}
	sizeLimit := grpc.MaxCallRecvMsgSize(len(claimIDs) * maxStateBytes)
	start, timeout, voters := time.Now(), c.getReadCallTimeout(), c.GetVoters()
	var replyCount, endedCount atomic.Int32
	endCall := func() {
		if int(endedCount.Add(1)) == voters.Quorum {
			for _, q := range queries {
				q.isOutstanding.Store(false)
			}
		}
	}
	for _, n := range voters.Nodes {
		isStarted := n.StartCall(timeout, func(ctx context.Context) {
			defer endCall()
			response, err := n.GetService().Lookup(ctx, request, sizeLimit)
			if err != nil || len(response.States) != len(claimIDs) {
				return
			}
			if int(replyCount.Add(1)) == voters.Quorum {
				average := c.lookupLatency.Load()
				c.lookupLatency.Store(average + (int64(time.Since(start))-average)/8)
			}
			for position, q := range queries {
				q.addState(n, response.MembershipEpoch, response.States[stateIndexes[position]])
			}
		})
		if !isStarted {
			endCall()
		}
	}
}

// sendRecordRequests fetches records that n itself has reported. A false index therefore fails
// only the batches of the node that invented it.
func (n *Node) sendRecordRequests(requests []recordRequest) {
	indexes, recordIndexes := collectKeys(requests, func(r recordRequest) uint64 { return r.index })
	ranking := n.Committee.ReadRanking
	failRequests := func() {
		ranking.DemoteNode(n)
		for _, request := range requests {
			request.query.addFetchOutcome(fetchOutcome{index: request.index})
		}
	}
	isStarted := n.StartCall(n.Committee.getReadCallTimeout(), func(ctx context.Context) {
		start := time.Now()
		overdueTimer := time.AfterFunc(MinQueryRetryInterval, func() { ranking.DemoteNode(n) })
		records, err := n.GetRecords(ctx, indexes)
		overdueTimer.Stop()
		if err != nil {
			failRequests()
			return
		}
		ranking.RecordLatency(n, time.Since(start))
		for position, request := range requests {
			request.query.addFetchOutcome(fetchOutcome{request.index, records[recordIndexes[position]]})
		}
	})
	if !isStarted {
		failRequests()
	}
}
