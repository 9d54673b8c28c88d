package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// leaseTable holds this node's leases on items of the queue: at most one for each holder and each item.
type leaseTable struct {
	mutex sync.Mutex
	// leases is ordered by expiry.
	leases []expiringLease
}

type expiringLease struct {
	holder      string
	recordIndex uint64
	expiry      time.Time
}

func (s *clientService) UpdateLease(ctx context.Context, request *wire.Lease) (*wire.LeaseList, error) {
	if err := s.authorizeCaller(ctx); err != nil {
		return nil, err
	}
	if err := claim.ValidateTokenName(request.Holder); request.RecordIndex != nil && err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return s.leases.applyRequest(time.Now(), request), nil
}

func (t *leaseTable) applyRequest(now time.Time, request *wire.Lease) *wire.LeaseList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leases = slices.DeleteFunc(t.leases, func(l expiringLease) bool { return l.holder == request.Holder || !now.Before(l.expiry) })
	if index := request.RecordIndex; index != nil && !slices.ContainsFunc(t.leases, func(l expiringLease) bool { return l.recordIndex == *index }) {
		// A full table drops its oldest lease.
		t.leases = append(t.leases[max(0, len(t.leases)+1-wire.MaxLeaseCount):], expiringLease{request.Holder, *index, now.Add(wire.LeaseDuration)})
	}
	list := &wire.LeaseList{}
	for _, l := range t.leases {
		list.Leases = append(list.Leases, &wire.Lease{Holder: l.holder, RecordIndex: &l.recordIndex})
	}
	return list
}
