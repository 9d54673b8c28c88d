package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// itemFinder hands out each available item of the review queue at most once. It reads only the indexes of the
// items that others have leased, and fetches and verifies about as many records as it hands out.
type itemFinder struct {
	view        QueueView
	isAvailable func(itemKey) bool
	takenItems  map[itemKey]bool
	// scans has one element for each list of causes, which is indexed by committee.
	scans map[string][]queueScan
}

// queueScan covers the items of one committee from firstIndex to before nextIndex.
type queueScan struct {
	firstIndex, nextIndex uint64
	isAtEnd               bool
	// items have no pending attempt, and precede unfetchedIndexes.
	items            []QueueItem
	unfetchedIndexes []uint64
	// pendingCount doubles the fetches within a long run of pending items.
	pendingCount int
}

func newItemFinder(view QueueView, isAvailable func(itemKey) bool) *itemFinder {
	return &itemFinder{view: view, isAvailable: isAvailable, takenItems: map[itemKey]bool{}, scans: map[string][]queueScan{}}
}

// takeOldestItem returns a nil item if request matches none. expectedCount is the number of this and later calls.
func (f *itemFinder) takeOldestItem(ctx context.Context, request leaseRequest, expectedCount int) (key itemKey, oldest *QueueItem, _ error) {
	causesKey := fmt.Sprint(request.causes)
	if f.scans[causesKey] == nil {
		f.scans[causesKey] = make([]queueScan, len(f.view.client.committees))
	}
	for _, committee := range f.view.client.committees {
		if slices.Contains(f.view.missingCommittees, committee.Index) {
			continue
		}
		item, err := f.findFirstItem(ctx, committee, &f.scans[causesKey][committee.Index], request, expectedCount)
		if err != nil {
			return itemKey{}, nil, err
		}
		if item != nil && (oldest == nil || item.Record.GetTime().Before(oldest.Record.GetTime())) {
			key, oldest = itemKey{committee.Index, item.Certificate.Index}, item
		}
	}
	if oldest != nil {
		f.takenItems[key] = true
	}
	return key, oldest, nil
}

func (f *itemFinder) findFirstItem(ctx context.Context, committee *quorumclient.Committee, scan *queueScan, request leaseRequest, expectedCount int) (*QueueItem, error) {
	firstIndex := request.positions[committee.Index].size
	if firstIndex < scan.firstIndex || firstIndex > scan.nextIndex {
		*scan = queueScan{nextIndex: firstIndex}
	}
	scan.firstIndex = firstIndex
	isSkipped := func(recordIndex uint64) bool {
		key := itemKey{committee.Index, recordIndex}
		return recordIndex < firstIndex || f.takenItems[key] || !f.isAvailable(key)
	}
	for {
		for ; len(scan.items) > 0; scan.items = scan.items[1:] {
			if !isSkipped(scan.items[0].Certificate.Index) {
				return &scan.items[0], nil
			}
		}
		var err error
		switch scan.unfetchedIndexes = slices.DeleteFunc(scan.unfetchedIndexes, isSkipped); {
		case len(scan.unfetchedIndexes) > 0:
			err = f.fetchItems(ctx, committee, scan, expectedCount)
		case scan.isAtEnd:
			return nil, nil
		default:
			err = scan.listIndexes(ctx, committee, request.causes)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (s *queueScan) listIndexes(ctx context.Context, committee *quorumclient.Committee, causes []string) error {
	listed, err := listQueue(ctx, committee, &wire.QueueRequest{
		LogSize: committee.GetCertifiedSize(), FirstIndex: s.nextIndex, MaxCount: quorumclient.MaxLogReadCount, Causes: causes,
	})
	if err != nil {
		return err
	}
	if s.unfetchedIndexes, s.isAtEnd = listed.RecordIndexes, len(listed.RecordIndexes) == 0; !s.isAtEnd {
		s.nextIndex = slices.Max(listed.RecordIndexes) + 1
	}
	return nil
}

func (f *itemFinder) fetchItems(ctx context.Context, committee *quorumclient.Committee, scan *queueScan, expectedCount int) error {
	count := min(expectedCount+scan.pendingCount, len(scan.unfetchedIndexes))
	records, err := fetchQueuedRecords(ctx, committee, scan.unfetchedIndexes[:count])
	if err != nil {
		return err
	}
	items := make([]QueueItem, count)
	for offset, proven := range records {
		items[offset] = newQueueItem(proven)
	}
	if err := f.view.client.setPending(ctx, items); err != nil {
		return err
	}
	scan.items, scan.unfetchedIndexes = slices.DeleteFunc(items, func(item QueueItem) bool { return item.Pending }), scan.unfetchedIndexes[count:]
	scan.pendingCount += count - len(scan.items)
	return nil
}
