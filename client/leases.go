package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// leasePageSize covers the items that a team works on at one time.
const leasePageSize = 32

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
func (v QueueView) LeaseNext(ctx context.Context, holder, cursor string, causes ...string) (_ *LeasedItem, err error) {
	defer v.client.guardGeneration()(&err)
	if err := claim.ValidateTokenName(holder); err != nil {
		return nil, err
	}
	ctx, cancel := v.client.runtime.LimitRead(ctx)
	defer cancel()
	search := leaseSearch{view: v, holder: holder, causes: causes}
	leased, err := search.scanQueue(ctx, cursor)
	if errors.Is(err, ErrQueueEmpty) && search.hasLostRequest {
		// Two callers that split the nodes between them both lose, and leave the item available.
		return search.scanQueue(ctx, cursor)
	}
	return leased, err
}

// leaseSearch is one call of LeaseNext.
type leaseSearch struct {
	view           QueueView
	holder         string
	causes         []string
	leases         []leaseHolders
	hasLostRequest bool
}

func (s *leaseSearch) scanQueue(ctx context.Context, cursor string) (_ *LeasedItem, err error) {
	c, expiry := s.view.client, time.Now().Add(wire.LeaseDuration).UTC().Truncate(time.Second)
	if s.leases, err = s.view.readLeases(ctx, s.holder); err != nil {
		return nil, err
	}
	for pageSize := leasePageSize; ; pageSize = min(2*pageSize, quorumclient.MaxLogReadCount) {
		page, err := s.view.ReadQueue(ctx, cursor, pageSize, s.causes...)
		if err != nil || len(page.Items) == 0 {
			return nil, cmp.Or(err, ErrQueueEmpty)
		}
		if err := c.setProgress(ctx, page.Items, s.leases); err != nil {
			return nil, err
		}
		positions, _ := c.parseCursor(queueCursorFormat, cursor) // ReadQueue has verified it.
		for _, item := range page.Items {
			key := itemKey{c.config.FindCommittee(item.ClaimID), item.Certificate.Index}
			positions[key.committee] = getPositionAfter(&quorumclient.ProvenRecord{Certificate: item.Certificate})
			if isLeased, err := s.tryLease(ctx, &item, key); err != nil {
				return nil, err
			} else if isLeased {
				item.LeasedBy = s.holder
				return &LeasedItem{QueueItem: item, LeaseExpiry: expiry, Cursor: c.formatCursor(queueCursorFormat, positions)}, nil
			}
		}
		cursor = page.Cursor
	}
}

// tryLease leaves the holder without any lease if it returns false.
func (s *leaseSearch) tryLease(ctx context.Context, item *QueueItem, key itemKey) (isLeased bool, err error) {
	c, committee, start := s.view.client, s.view.client.committees[key.committee], time.Now()
	if item.Pending || s.leases[key.committee][key.recordIndex] != "" {
		return false, nil
	}
	if _, isReserved := c.reservedItems.LoadOrStore(key, nil); isReserved {
		return false, nil
	}
	isLeased, err = requestLease(ctx, committee, s.holder, key.recordIndex)
	c.reservedItems.Delete(key)
	if err == nil && isLeased && s.hasLostRequest {
		// The page is now old enough for another holder to have finished the item.
		item.Pending, err = hasLaterAdmission(ctx, committee, item.ClaimID, item.Sequence)
	}
	if err != nil || isLeased && !item.Pending {
		return isLeased, err
	}
	s.hasLostRequest = true
	if s.leases[key.committee], err = readLeases(ctx, committee, s.holder); err != nil {
		return false, err
	}
	// The random delay keeps two callers from colliding on the next item too.
	return false, c.runtime.SleepUnlessClosed(ctx, rand.N(min(time.Since(start), quorumclient.HedgeDelay)/2+1))
}

// readLeases returns, for each committee, the leases that f+1 nodes of a quorum report. It first ends
// the lease of releasedHolder, unless that is empty.
func (v QueueView) readLeases(ctx context.Context, releasedHolder string) ([]leaseHolders, error) {
	return mapViewCommittees(v, func(committee *quorumclient.Committee) (leaseHolders, error) {
		return readLeases(ctx, committee, releasedHolder)
	})
}

func readLeases(ctx context.Context, c *quorumclient.Committee, releasedHolder string) (leaseHolders, error) {
	type lease struct {
		recordIndex uint64
		holder      string
	}
	agreed := leaseHolders{}
	return agreed, updateLease(ctx, c, &wire.Lease{Holder: releasedHolder}, func(voters *quorumclient.Voters, replies []leaseHolders) bool {
		if len(replies) < voters.Quorum {
			return false
		}
		reportCounts := map[lease]int{}
		for _, reply := range replies {
			for recordIndex, holder := range reply {
				reported := lease{recordIndex, holder}
				if reportCounts[reported]++; reportCounts[reported] >= voters.WeakQuorumSize {
					agreed[recordIndex] = holder
				}
			}
		}
		return true
	})
}

// requestLease reports false if f+1 nodes have leased the item to others, so faulty nodes alone cannot
// withhold an item. Two callers that hear from the same 2f+1 honest nodes cannot both succeed.
func requestLease(ctx context.Context, c *quorumclient.Committee, holder string, recordIndex uint64) (isGranted bool, err error) {
	start := time.Now()
	err = updateLease(ctx, c, &wire.Lease{Holder: holder, RecordIndex: &recordIndex}, func(voters *quorumclient.Voters, replies []leaseHolders) bool {
		grantCount := 0
		for _, reply := range replies {
			if reply[recordIndex] == holder {
				grantCount++
			}
		}
		isGranted = len(replies)-grantCount < voters.WeakQuorumSize
		isComplete := len(replies) >= voters.SelectNodes((*quorumclient.Node).IsResponsive).Count() || time.Since(start) >= quorumclient.HedgeDelay
		return !isGranted || grantCount >= voters.Quorum || isComplete && len(replies) >= voters.Quorum
	})
	return isGranted, err
}

func updateLease(ctx context.Context, c *quorumclient.Committee, request *wire.Lease, isSufficient func(*quorumclient.Voters, []leaseHolders) bool) error {
	return quorumclient.PollNodes(ctx, c, func(ctx context.Context, n *quorumclient.Node) (leaseHolders, error) {
		list, err := n.GetService().UpdateLease(ctx, request)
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
