package archiver

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/record"
)

const (
	// maxSharedBytes is the extents of 750 claims a second in 6 s. A bucket that lags further fetches its own.
	maxSharedBytes = 512 << 20
	maxSharedAge   = time.Minute
	// maxConcurrentFetches sustains 2,000 claims a second while a pack takes 1 s. Each holds about maxFillBytes.
	maxConcurrentFetches = 8
)

// extentKey identifies an extent by its record, and by what it is appended to.
type extentKey struct {
	generation  uint32
	recordIndex uint64
	// The other fields are zero for the first extent of a slot, which suits every bucket even if the tally has changed since.
	storedBallots, storedRationales record.BallotSet
	storedDigest                    claim.Digest
	state                           client.AuditState
}

// sharedExtent is readable once its batch has finished.
type sharedExtent struct {
	encodedExtent
	key   extentKey
	batch *extentBatch
	// storedMask has the bit of each writer that no longer needs the extent.
	storedMask uint64
}

// extentBatch holds the extents that one call has built.
type extentBatch struct {
	extents  []*sharedExtent
	finished chan struct{}
	// remainingCount is the number of extents that the cache still lists.
	remainingCount, byteCount int
	finishTime                time.Time
}

// extentCache builds each extent once for all buckets of a committee, and keeps it until each has stored it. A build sends no
// request to a bucket, and nothing waits for space, so no bucket delays another.
type extentCache struct {
	builder                       extentBuilder
	rationales                    *client.RationaleReader
	fetchSlots, laggingFetchSlots *semaphore.Weighted

	mutex   sync.Mutex
	extents map[extentKey]*sharedExtent
	// batches holds the finished ones with remaining extents, oldest first.
	batches   []*extentBatch
	byteCount int
	// cursors holds the recent and the complete cursor of each writer, by editDepth.
	cursors [][depthComplete + 1]uint64
}

func newExtentCache(source Source, committee, writerCount int) *extentCache {
	return &extentCache{
		builder:    extentBuilder{source: source, committee: committee, compressor: new(archive.Compressor), encodeSlots: make(chan struct{}, runtime.GOMAXPROCS(0))},
		rationales: source.NewRationaleReader(committee, replyCacheBytes, decodeSegment, codec.SplitSegment),
		fetchSlots: semaphore.NewWeighted(maxConcurrentFetches), laggingFetchSlots: semaphore.NewWeighted(maxConcurrentFetches),
		extents: map[extentKey]*sharedExtent{}, cursors: make([][depthComplete + 1]uint64, writerCount),
	}
}

func (e *packEdit) getExtentKey(update *slotUpdate) extentKey {
	key := extentKey{generation: e.generation, recordIndex: update.event.Certificate.Index}
	if stored := update.slot; stored != nil {
		key.storedBallots, key.storedRationales, key.storedDigest, key.state = stored.Ballots, stored.ListRationales(), stored.LateVotesDigest, update.state
	}
	return key
}

func (c *extentCache) hasExtent(key extentKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.extents[key] != nil
}

// getExtents returns an extent for each of updates. It builds those that no other edit has built or is building.
func (c *extentCache) getExtents(ctx context.Context, edit *packEdit, updates []*slotUpdate) ([]*sharedExtent, error) {
	extents, own, ownUpdates, isLagging := c.reserveExtents(edit, updates)
	if len(ownUpdates) > 0 {
		// A second pass over the log has its own queue, so that it does not delay the first. It has its own reader too,
		// because a reader caches no reply that it has already supplied.
		rationales, fetchSlots := c.rationales, c.fetchSlots
		if isLagging {
			rationales, fetchSlots = edit.rationales, c.laggingFetchSlots
		}
		c.finishBatch(own, c.buildExtents(ctx, rationales, fetchSlots, ownUpdates))
	}
	for _, extent := range extents {
		select {
		case <-extent.batch.finished:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return extents, nil
}

// reserveExtents lists the absent extents as those of own. isLagging means that the cursor of another writer has passed them.
func (c *extentCache) reserveExtents(edit *packEdit, updates []*slotUpdate) (extents []*sharedExtent, own *extentBatch, ownUpdates []*slotUpdate, isLagging bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictBatches()
	own = &extentBatch{finished: make(chan struct{})}
	for _, update := range updates {
		key := edit.getExtentKey(update)
		extent := c.extents[key]
		if extent != nil && extent.storedMask>>edit.position&1 != 0 {
			c.removeExtent(extent)
			extent = nil
		}
		if extent == nil {
			extent = &sharedExtent{key: key, batch: own}
			for position, cursors := range c.cursors {
				if position != edit.position && update.slot == nil && cursors[edit.depth] > key.recordIndex {
					extent.storedMask, isLagging = extent.storedMask|1<<position, true
				}
			}
			c.extents[key], own.extents, ownUpdates = extent, append(own.extents, extent), append(ownUpdates, update)
			own.remainingCount++
		}
		extents = append(extents, extent)
	}
	return extents, own, ownUpdates, isLagging
}

// buildExtents starts the builds in the order of the calls, which keeps the replies that await their decisions few.
func (c *extentCache) buildExtents(ctx context.Context, rationales *client.RationaleReader, fetchSlots *semaphore.Weighted, updates []*slotUpdate) []encodedExtent {
	if err := fetchSlots.Acquire(ctx, 1); err != nil {
		return slices.Repeat([]encodedExtent{{err: err}}, len(updates))
	}
	defer fetchSlots.Release(1)
	return c.builder.buildExtents(ctx, rationales, updates)
}

func (c *extentCache) finishBatch(batch *extentBatch, results []encodedExtent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer close(batch.finished)
	for position, extent := range batch.extents {
		if extent.encodedExtent = results[position]; extent.slot == nil {
			c.removeExtent(extent)
		}
		batch.byteCount += int(extent.location.Length)
	}
	batch.finishTime, c.batches, c.byteCount = time.Now(), append(c.batches, batch), c.byteCount+batch.byteCount
	c.evictBatches()
}

// releaseExtents records that the index of the writer at position refers to extents.
func (c *extentCache) releaseExtents(position int, extents []*sharedExtent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, extent := range extents {
		if extent.storedMask |= 1 << position; extent.storedMask == 1<<len(c.cursors)-1 {
			c.removeExtent(extent)
		}
	}
	c.evictBatches()
}

// setCursor also evicts, so that an idle archiver keeps no key beyond maxSharedAge.
func (c *extentCache) setCursor(position int, depth editDepth, nextIndex uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cursors[position][depth] = nextIndex
	c.evictBatches()
}

func (c *extentCache) removeExtent(extent *sharedExtent) {
	if c.extents[extent.key] == extent {
		delete(c.extents, extent.key)
		extent.batch.remainingCount--
	}
}

func (c *extentCache) evictBatches() {
	removeBatches := func(isRemoved func(*extentBatch) bool) {
		c.batches = slices.DeleteFunc(c.batches, func(batch *extentBatch) bool {
			if !isRemoved(batch) {
				return false
			}
			for _, extent := range batch.extents {
				c.removeExtent(extent)
			}
			c.byteCount -= batch.byteCount
			return true
		})
	}
	removeBatches(func(batch *extentBatch) bool { return batch.remainingCount == 0 })
	removeBatches(func(batch *extentBatch) bool {
		return c.byteCount > maxSharedBytes || time.Since(batch.finishTime) > maxSharedAge
	})
}
