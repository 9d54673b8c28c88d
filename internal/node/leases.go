package node

import (
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// leaseTable holds this node's leases on items of the review queue: at most one for each holder and each item.
type leaseTable struct {
	mutex sync.Mutex
	// updates holds the latest leaseUpdate of each holder, in order of expiry.
	updates         list.List
	updatesByHolder map[string]*list.Element
	holdersByIndex  map[uint64]string
}

type leaseUpdate struct {
	holder string
	// recordIndex is nil unless the update was granted a lease.
	recordIndex       *uint64
	clientID, version uint64
	expiry            time.Time
}

func (s *clientService) UpdateLeases(ctx context.Context, request *wire.LeaseRequest) (*wire.LeaseResponse, error) {
	if err := s.authorizeCaller(ctx); err != nil {
		return nil, err
	}
	for _, update := range request.Updates {
		if err := claim.ValidateTokenName(update.Holder); err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
	}
	return s.leases.applyRequest(time.Now(), request), nil
}

func (t *leaseTable) applyRequest(now time.Time, request *wire.LeaseRequest) *wire.LeaseResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.updatesByHolder == nil {
		t.updatesByHolder, t.holdersByIndex = map[string]*list.Element{}, map[uint64]string{}
	}
	for t.updates.Len() > 0 && !now.Before(t.updates.Front().Value.(leaseUpdate).expiry) {
		t.removeUpdate(t.updates.Front())
	}
	for _, lease := range request.Updates {
		t.applyUpdate(leaseUpdate{lease.Holder, lease.RecordIndex, request.ClientId, request.Version, now.Add(wire.LeaseDuration)})
	}
	response := &wire.LeaseResponse{}
	for _, recordIndex := range request.QueriedIndexes {
		response.Holders = append(response.Holders, t.holdersByIndex[recordIndex])
	}
	if request.ListsLeasedIndexes {
		response.LeasedIndexes = slices.Collect(maps.Keys(t.holdersByIndex))
	}
	return response
}

func (t *leaseTable) applyUpdate(update leaseUpdate) {
	if element := t.updatesByHolder[update.holder]; element != nil {
		if previous := element.Value.(leaseUpdate); previous.clientID == update.clientID && previous.version > update.version {
			return
		}
		t.removeUpdate(element)
	} else if t.updates.Len() == wire.MaxLeaseCount {
		t.removeUpdate(t.updates.Front())
	}
	if update.recordIndex != nil && t.holdersByIndex[*update.recordIndex] == "" {
		t.holdersByIndex[*update.recordIndex] = update.holder
	} else {
		update.recordIndex = nil
	}
	t.updatesByHolder[update.holder] = t.updates.PushBack(update)
}

func (t *leaseTable) removeUpdate(element *list.Element) {
	update := t.updates.Remove(element).(leaseUpdate)
	delete(t.updatesByHolder, update.holder)
	if update.recordIndex != nil {
		delete(t.holdersByIndex, *update.recordIndex)
	}
}
