package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// leasePageSize covers the items that a team works on at one time.
	leasePageSize = 32
	// maxLeaseRequests is how often one call asks for one item. Two callers that split the nodes between
	// them both lose, so the second request follows a random delay.
	maxLeaseRequests = 2
)

// ErrQueueEmpty means that the queue has no item, or only items that are leased or have a pending attempt.
var ErrQueueEmpty = errors.New("no item of the queue is available")

// LeasedItem is an item of the queue that the caller should work on.
type LeasedItem struct {
	QueueItem
	LeaseExpiry time.Time `json:"lease_expiry"`
	// Cursor continues after this item, and so skips it.
	Cursor string `json:"cursor"`
}

// itemKey identifies an item of the queue.
type itemKey struct {
	committee   int
	recordIndex uint64
}

// leaseHolders maps the record indexes of one committee to the holders of their leases.
type leaseHolders map[uint64]string

// LeaseNext ends the lease of holder, which is a token name, and leases to it the oldest item after cursor
// that has neither a lease nor a pending attempt. causes filters as in ReadQueue. All clients of the
// cluster share the leases. They are advice and may be lost, so Resolve does not consult them.
func (c *Client) LeaseNext(ctx context.Context, holder, cursor string, causes ...string) (_ *LeasedItem, err error) {
	defer c.guardGeneration()(&err)
	if err := claim.ValidateTokenName(holder); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout)
	defer cancel()
	for lossCounts := map[itemKey]int{}; ; {
		start := time.Now()
		leased, key, err := c.reserveNextItem(ctx, holder, cursor, causes, lossCounts)
		if err != nil {
			return nil, err
		}
		isGranted, err := c.committees[key.committee].requestLease(ctx, holder, key.recordIndex)
		c.reservedItems.Delete(key)
		if err != nil {
			return nil, err
		}
		if isGranted {
			leased.LeasedBy, leased.LeaseExpiry = holder, start.Add(wire.LeaseDuration).UTC().Truncate(time.Second)
			return leased, nil
		}
		lossCounts[key]++
		if err := c.sleepUnlessClosed(ctx, rand.N(min(time.Since(start), hedgeDelay)+1)); err != nil {
			return nil, err
		}
	}
}

// reserveNextItem ends the lease of holder, and adds the first available item to reservedItems.
func (c *Client) reserveNextItem(ctx context.Context, holder, cursor string, causes []string, lossCounts map[itemKey]int) (*LeasedItem, itemKey, error) {
	leases, err := c.readLeases(ctx, holder)
	if err != nil {
		return nil, itemKey{}, err
	}
	for pageSize := leasePageSize; ; pageSize = min(2*pageSize, maxLogReadCount) {
		page, err := c.ReadQueue(ctx, cursor, pageSize, causes...)
		if err == nil && len(page.Items) == 0 {
			err = ErrQueueEmpty
		}
		if err == nil {
			err = c.setProgress(ctx, page.Items, leases)
		}
		if err != nil {
			return nil, itemKey{}, err
		}
		positions, _ := c.parseCursor(queueCursorFormat, cursor) // ReadQueue has verified it.
		for _, item := range page.Items {
			key := itemKey{c.config.FindCommittee(item.ClaimID), item.Certificate.Index}
			positions[key.committee] = getPositionAfter(&provenRecord{certificate: item.Certificate})
			if item.Progress != (Progress{}) || lossCounts[key] >= maxLeaseRequests {
				continue
			}
			if _, isReserved := c.reservedItems.LoadOrStore(key, nil); !isReserved {
				return &LeasedItem{QueueItem: item, Cursor: c.formatCursor(queueCursorFormat, positions)}, key, nil
			}
		}
		cursor = page.Cursor
	}
}

// readLeases returns, for each committee, the leases that f+1 nodes of a quorum report. It first ends
// the lease of releasedHolder, unless that is empty.
func (c *Client) readLeases(ctx context.Context, releasedHolder string) ([]leaseHolders, error) {
	return mapCommittees(c, func(committee *committee) (leaseHolders, error) { return committee.readLeases(ctx, releasedHolder) })
}

func (c *committee) readLeases(ctx context.Context, releasedHolder string) (leaseHolders, error) {
	type lease struct {
		recordIndex uint64
		holder      string
	}
	agreed := leaseHolders{}
	return agreed, c.updateLease(ctx, &wire.Lease{Holder: releasedHolder}, func(replies []leaseHolders) bool {
		if len(replies) < c.quorum {
			return false
		}
		reportCounts := map[lease]int{}
		for _, reply := range replies {
			for recordIndex, holder := range reply {
				reported := lease{recordIndex, holder}
				if reportCounts[reported]++; reportCounts[reported] >= c.witnessCount {
					agreed[recordIndex] = holder
				}
			}
		}
		return true
	})
}

// requestLease reports false if f+1 nodes have leased the item to others, so faulty nodes alone cannot
// withhold an item. Two callers that hear from the same 2f+1 honest nodes cannot both succeed.
func (c *committee) requestLease(ctx context.Context, holder string, recordIndex uint64) (isGranted bool, err error) {
	start := time.Now()
	err = c.updateLease(ctx, &wire.Lease{Holder: holder, RecordIndex: &recordIndex}, func(replies []leaseHolders) bool {
		grantCount := 0
		for _, reply := range replies {
			if reply[recordIndex] == holder {
				grantCount++
			}
		}
		isGranted = len(replies)-grantCount < c.witnessCount
		isComplete := len(replies) >= c.countNodes((*node).isResponsive) || time.Since(start) >= hedgeDelay
		return !isGranted || grantCount >= c.quorum || isComplete && len(replies) >= c.quorum
	})
	if err == nil && !isGranted {
		_, err = c.readLeases(ctx, holder)
	}
	return isGranted, err
}

func (c *committee) updateLease(ctx context.Context, request *wire.Lease, isSufficient func([]leaseHolders) bool) error {
	return pollNodes(ctx, c, func(ctx context.Context, n *node) (leaseHolders, error) {
		list, err := n.getService().UpdateLease(ctx, request)
		if status.Code(err) == codes.Unimplemented {
			list, err = &wire.LeaseList{Leases: []*wire.Lease{request}}, nil // The node's release knows no other lease.
		}
		holders := leaseHolders{}
		for _, lease := range list.GetLeases() {
			if lease.RecordIndex != nil {
				holders[*lease.RecordIndex] = lease.Holder
			}
		}
		return holders, err
	}, isSufficient)
}
