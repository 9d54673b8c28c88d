package quorumclient

import (
	"sync"
	"time"
)

// A batch that has gained minGrowthCount items in an interval waits for another, if it then takes maxGrowthDuration at
// most. Callers that await their replies soon add no more items, so they lose one interval, and a single caller none.
const (
	minGrowthCount    = 2
	maxGrowthDuration = 12 * time.Millisecond
)

// batcher groups items so that flush runs at most once per interval, or once per maxCount items.
// An item that arrives after an idle interval is flushed at once. flush must not block.
type batcher[Item any] struct {
	getInterval func() time.Duration
	maxCount    int
	flush       func([]Item)

	mutex sync.Mutex
	items []Item
	// isCollecting holds from a flush until an interval has passed with no item.
	isCollecting bool
	// flushTime is that of the last flush, and previousCount the length of items at the start of the interval.
	flushTime     time.Time
	previousCount int
}

func newBatcher[Item any](getInterval func() time.Duration, maxCount int, flush func([]Item)) *batcher[Item] {
	return &batcher[Item]{getInterval: getInterval, maxCount: maxCount, flush: flush}
}

func (b *batcher[Item]) addItem(item Item) {
	b.mutex.Lock()
	b.items = append(b.items, item)
	if b.isCollecting && len(b.items) < b.maxCount {
		b.mutex.Unlock()
		return
	}
	b.flushAndUnlock(!b.isCollecting)
}

func (b *batcher[Item]) endInterval() {
	b.mutex.Lock()
	if len(b.items) == 0 {
		b.isCollecting = false
		b.mutex.Unlock()
		return
	}
	if interval := b.getInterval(); len(b.items)-b.previousCount >= minGrowthCount && time.Since(b.flushTime)+interval <= maxGrowthDuration {
		b.previousCount = len(b.items)
		time.AfterFunc(interval, b.endInterval)
		b.mutex.Unlock()
		return
	}
	b.flushAndUnlock(true)
}

func (b *batcher[Item]) flushAndUnlock(startsInterval bool) {
	items := b.items
	b.items, b.previousCount, b.flushTime = nil, 0, time.Now()
	if startsInterval {
		b.isCollecting = true
		time.AfterFunc(b.getInterval(), b.endInterval)
	}
	b.mutex.Unlock()
	b.flush(items)
}

// collectKeys returns the distinct keys of items, and for each item the index of its key.
func collectKeys[Item any, Key comparable](items []Item, getKey func(Item) Key) (keys []Key, keyIndexes []int) {
	seen := make(map[Key]int, len(items))
	keyIndexes = make([]int, len(items))
	for itemIndex, item := range items {
		key := getKey(item)
		keyIndex, found := seen[key]
		if !found {
			keyIndex = len(keys)
			seen[key] = keyIndex
			keys = append(keys, key)
		}
		keyIndexes[itemIndex] = keyIndex
	}
	return keys, keyIndexes
}
