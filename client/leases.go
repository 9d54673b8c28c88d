package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/concurrency/combiner"
)

const (
	// maxLeaseCallCount keeps a batch well within its callers' read timeout.
	maxLeaseCallCount = 256
	// leaseInterval bounds the rate of batches, each of which reads the indexes of all leased items.
	leaseInterval = 50 * time.Millisecond
)

// ErrQueueEmpty means that the review queue has no item, or only items that are leased or have a pending attempt.
var ErrQueueEmpty = errors.New("no item of the queue is available")

// LeasedItem is an item of the review queue that the caller should work on.
type LeasedItem struct {
	QueueItem
	LeaseExpiry time.Time `json:"lease_expiry"`
	// Cursor continues after this item, and so skips it.
	Cursor string `json:"cursor"`
}

// leaseRequest holds the validated arguments of one call of LeaseNext.
type leaseRequest struct {
	holder    string
	positions []logPosition
	causes    []string
}

func (r leaseRequest) isEqual(other leaseRequest) bool {
	return r.holder == other.holder && slices.Equal(r.positions, other.positions) && slices.Equal(r.causes, other.causes)
}

type (
	leaseCall     = combiner.Call[leaseRequest, LeasedItem]
	leaseCombiner = combiner.Combiner[leaseRequest, LeasedItem]
)

// LeaseNext ends the lease of holder, which is a token name, and leases to it the oldest item after cursor
// that has neither a lease nor a pending attempt. causes filters as in ReadQueue. All clients of the
// cluster share the leases. Nodes lose them when they restart, so Resolve does not consult them.
func (v QueueView) LeaseNext(ctx context.Context, holder, cursor string, causes ...string) (_ *LeasedItem, err error) {
	c := v.client
	defer c.guardGeneration()(&err)
	if err := claim.ValidateTokenName(holder); err != nil {
		return nil, err
	}
	if err := checkCauses(causes); err != nil {
		return nil, err
	}
	positions, err := c.parseCursor(queueCursorFormat, cursor)
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	if _, err := mapViewCommittees(v, func(committee *quorumclient.Committee) (logPosition, error) {
		if err := committee.WaitForQuorum(ctx); err != nil {
			return logPosition{}, err
		}
		return verifyPosition(ctx, committee, positions[committee.Index])
	}); err != nil {
		return nil, err
	}
	// Each view has its own batches, so a committee without a quorum delays only the calls that need it.
	calls, _ := c.leaseCalls.LoadOrStore(fmt.Sprint(v.missingCommittees), combiner.New(maxLeaseCallCount, leaseInterval, v.serveLeaseCalls))
	item, err := calls.(*leaseCombiner).SubmitCall(ctx, leaseRequest{holder, positions, normalizeCauses(causes)})
	if err != nil && ctx.Err() != nil {
		return nil, quorumclient.NewUnavailableError(quorumclient.GetContextError(ctx))
	} else if err != nil {
		return nil, err
	}
	return &item, nil
}
