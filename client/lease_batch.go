package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorvane/quorate/client/internal/leasing"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxLeasePassCount is how often a batch asks for the same item. Two clients that split the nodes between
// them both lose, and leave the item available.
const maxLeasePassCount = 3

var errUndecidedLease = fmt.Errorf("%w: too few nodes have answered to determine whether an item of the queue is leased", ErrUnavailable)

// itemKey identifies an item of the review queue.
type itemKey struct {
	committee   int
	recordIndex uint64
}

// leaseBatch serves concurrent calls of LeaseNext in rounds. It asks for a different item for each, so only the
// batches of other clients compete with it. A call that loses its item takes part in the next round.
type leaseBatch struct {
	view  QueueView
	calls []*leaseCall
	// lostItems are skipped until the end of the pass.
	lostItems map[itemKey]leasing.Outcome
	passCount int
	// finishedCalls have had their Finish.
	finishedCalls map[*leaseCall]bool
}

// leaseAssignment is the item that a round asks for on behalf of call.
type leaseAssignment struct {
	call *leaseCall
	key  itemKey
	item QueueItem
}

func (v QueueView) serveLeaseCalls(calls []*leaseCall) {
	ctx, cancel := v.client.runtime.LimitRead(context.Background())
	defer cancel()
	batch := leaseBatch{view: v, calls: slices.Clone(calls), lostItems: map[itemKey]leasing.Outcome{}, passCount: 1, finishedCalls: map[*leaseCall]bool{}}
	// In this order, one forward scan serves all calls that have the same causes.
	slices.SortStableFunc(calls, func(a, b *leaseCall) int {
		return slices.CompareFunc(a.Request.positions, b.Request.positions, func(a, b logPosition) int { return cmp.Compare(a.size, b.size) })
	})
	for err := error(nil); ; err = batch.runRound(ctx, calls) {
		calls = slices.DeleteFunc(calls, func(call *leaseCall) bool { return batch.finishedCalls[call] || call.IsAbandoned() })
		if err != nil || len(calls) == 0 {
			for _, call := range calls {
				call.Finish(LeasedItem{}, err)
			}
			return
		}
	}
}

func (b *leaseBatch) finishCall(call *leaseCall, item LeasedItem, err error) {
	// A repeat would otherwise end the lease that the first call has just got.
	for _, other := range b.calls {
		if !b.finishedCalls[other] && other.Request.isEqual(call.Request) {
			b.finishedCalls[other] = true
			other.Finish(item, err)
		}
	}
}

func (b *leaseBatch) runRound(ctx context.Context, calls []*leaseCall) error {
	c, start := b.view.client, time.Now()
	// A holder has one lease, so its call with other arguments waits for the next round.
	var holders []string
	calls = slices.DeleteFunc(slices.Clone(calls), func(call *leaseCall) bool {
		isRepeated := slices.Contains(holders, call.Request.holder)
		if !isRepeated {
			holders = append(holders, call.Request.holder)
		}
		return isRepeated
	})
	leasedIndexes, err := mapViewCommittees(b.view, func(committee *quorumclient.Committee) (map[uint64]bool, error) {
		return c.leases[committee.Index].ReleaseLeases(ctx, holders)
	})
	if err != nil {
		return err
	}
	hasSkippedItem, exhaustionErr := false, ErrQueueEmpty
	finder := newItemFinder(b.view, func(key itemKey) bool {
		if leasedIndexes[key.committee][key.recordIndex] {
			return false
		}
		outcome, isLost := b.lostItems[key]
		if hasSkippedItem = hasSkippedItem || isLost; isLost && outcome == leasing.Undecided {
			exhaustionErr = errUndecidedLease
		}
		return !isLost
	})
	assignments := make([][]leaseAssignment, len(c.committees))
	for index, call := range calls {
		key, item, err := finder.takeOldestItem(ctx, call.Request, len(calls)-index)
		switch {
		case err != nil:
			return err
		case item != nil:
			assignments[key.committee] = append(assignments[key.committee], leaseAssignment{call, key, *item})
		case !hasSkippedItem || b.passCount == maxLeasePassCount:
			b.finishCall(call, LeasedItem{}, exhaustionErr)
		}
	}
	if hasSkippedItem && b.passCount < maxLeasePassCount && !slices.ContainsFunc(assignments, func(part []leaseAssignment) bool { return len(part) > 0 }) {
		b.passCount++
		clear(b.lostItems)
	}
	if hasLostItem, err := b.leaseItems(ctx, assignments); err != nil || !hasLostItem {
		return err
	}
	// The random delay keeps two clients from colliding on the next items too.
	return c.runtime.SleepUnlessClosed(ctx, rand.N(min(time.Since(start), quorumclient.HedgeDelay)/2+1))
}

// leaseItems finishes each call that gets its item. assignments is indexed by committee.
func (b *leaseBatch) leaseItems(ctx context.Context, assignments [][]leaseAssignment) (hasLostItem bool, _ error) {
	c, expiry := b.view.client, time.Now().Add(wire.LeaseDuration).UTC().Truncate(time.Second)
	outcomes, err := mapViewCommittees(b.view, func(committee *quorumclient.Committee) ([]leasing.Outcome, error) {
		// The caller of an abandoned call may since have got a lease from another client.
		assignments[committee.Index] = slices.DeleteFunc(assignments[committee.Index], func(a leaseAssignment) bool { return a.call.IsAbandoned() })
		return c.acquireItems(ctx, committee.Index, assignments[committee.Index])
	})
	if err != nil {
		return false, err
	}
	for committee, part := range assignments {
		for index, assignment := range part {
			if outcome := outcomes[committee][index]; outcome != leasing.Granted {
				b.lostItems[assignment.key], hasLostItem = outcome, true
				continue
			}
			request := assignment.call.Request
			assignment.item.LeasedBy = request.holder
			request.positions = slices.Clone(request.positions)
			request.positions[committee] = getPositionAfter(&quorumclient.ProvenRecord{Certificate: assignment.item.Certificate})
			b.finishCall(assignment.call, LeasedItem{QueueItem: assignment.item, LeaseExpiry: expiry, Cursor: c.formatCursor(queueCursorFormat, request.positions)}, nil)
		}
	}
	return hasLostItem, nil
}

// acquireItems returns the outcome of each of assignments. An item that no longer needs a person counts as refused.
func (c *Client) acquireItems(ctx context.Context, committee int, assignments []leaseAssignment) ([]leasing.Outcome, error) {
	if len(assignments) == 0 {
		return nil, nil
	}
	var (
		leases []*wire.Lease
		items  []QueueItem
	)
	for _, assignment := range assignments {
		leases = append(leases, &wire.Lease{Holder: assignment.call.Request.holder, RecordIndex: &assignment.key.recordIndex})
		items = append(items, assignment.item)
	}
	outcomes, err := c.leases[committee].AcquireLeases(ctx, leases)
	if err != nil {
		return nil, err
	}
	// Another holder may have taken, resolved and released an item since it was found.
	if err := c.setPending(ctx, items); err != nil {
		return nil, err
	}
	for index := range outcomes {
		if items[index].Pending {
			outcomes[index] = leasing.Refused
		}
	}
	return outcomes, nil
}
