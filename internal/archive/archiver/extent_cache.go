package archiver

import (
	"cmp"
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
	"github.com/lorvane/quorate/verify"
)

const (
	// maxListedCount extents without their content need about 150 MB. A bucket that lags further fetches its own.
	maxListedCount = 1 << 18
	maxSharedAge   = 10 * time.Minute
)

// extentKey identifies an extent by its record, and by what it is appended to. It suits every bucket even if the tally has changed since.
type extentKey struct {
	generation  uint32
	recordIndex uint64
	// The other fields are zero for the first extent of a slot.
	storedBallots, storedRationales record.BallotSet
	storedDigest                    claim.Digest
}

// sharedExtent is guarded by the mutex of the cache. Its part is nil once its content has been evicted.
type sharedExtent struct {
	encodedExtent
	// stored is zero until a bucket has the extent.
	stored storedExtent
	key    extentKey
	batch  *extentBatch
	// storedMask has the bit of each writer that no longer needs the extent.
	storedMask uint64
}

// storedExtent locates an extent in a bucket.
type storedExtent struct {
	bucketName, partKey string
	offset              int64
}

// borrowedExtent is an edit's copy of a sharedExtent.
type borrowedExtent struct {
	encodedExtent
	stored storedExtent
	shared *sharedExtent
}

// isEvicted reports whether the extent has content that is not in memory.
func (e *encodedExtent) isEvicted() bool { return e.part == nil && e.location.Length > 0 }

// extentBatch holds the extents that one call has built.
type extentBatch struct {
	extents  []*sharedExtent
	finished chan struct{}
	// remainingCount is the number of extents that the cache still lists.
	remainingCount, byteCount int
	finishTime                time.Time
}

// extentCache builds each extent once for all buckets of a committee, and keeps it until each has stored it. A build sends no
// request to a bucket, and nothing waits for space, so a bucket that lags does not delay the other.
type extentCache struct {
	builder                       extentBuilder
	rationales, laggingRationales *client.RationaleReader
	fetchSlots, laggingFetchSlots *semaphore.Weighted

	mutex   sync.Mutex
	extents map[extentKey]*sharedExtent
	// batches holds the finished ones with remaining extents, oldest first.
	batches             []*extentBatch
	byteCount, maxBytes int
	// cursors holds the recent and the complete cursor of each writer, by editDepth.
	cursors [][depthComplete + 1]uint64
	// failureTimes holds, by bucket name, the time of the last failed download.
	failureTimes map[string]time.Time
}

func newExtentCache(source Source, committee, writerCount int, budget memoryBudget) *extentCache {
	return &extentCache{
		builder:           extentBuilder{source: source, committee: committee, compressor: new(archive.Compressor), encodeSlots: make(chan struct{}, runtime.GOMAXPROCS(0))},
		rationales:        source.NewRationaleReader(committee, budget.replyBytes, decodeSegment, codec.SplitSegment),
		laggingRationales: source.NewRationaleReader(committee, budget.laggingReplyBytes, decodeSegment, codec.SplitSegment),
		fetchSlots:        semaphore.NewWeighted(int64(budget.fetchCount)), laggingFetchSlots: semaphore.NewWeighted(int64(budget.laggingFetchCount)),
		extents: map[extentKey]*sharedExtent{}, failureTimes: map[string]time.Time{}, maxBytes: budget.sharedBytes, cursors: make([][depthComplete + 1]uint64, writerCount),
	}
}

func (e *packEdit) getExtentKey(update *slotUpdate) extentKey {
	key := extentKey{generation: e.generation, recordIndex: update.event.Certificate.Index}
	if stored := update.slot; stored != nil {
		key.storedBallots, key.storedRationales, key.storedDigest = stored.Ballots, stored.ListRationales(), stored.LateVotesDigest
	}
	return key
}

func (c *extentCache) hasExtent(key extentKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.extents[key] != nil
}

// getExtents returns an extent with its content for each of updates. It builds those that are not in memory, being built or in another bucket.
func (c *extentCache) getExtents(ctx context.Context, edit *packEdit, updates []*slotUpdate) ([]*borrowedExtent, error) {
	extents, err := c.borrowExtents(ctx, edit, updates, true)
	if err != nil {
		return nil, err
	}
	c.markFailingBuckets(edit.downloadExtents(ctx, extents))
	var positions []int
	var evicted []*slotUpdate
	for position, extent := range extents {
		if extent.isEvicted() {
			positions, evicted = append(positions, position), append(evicted, updates[position])
		}
	}
	rebuilt, err := c.borrowExtents(ctx, edit, evicted, false)
	for offset, extent := range rebuilt {
		if extents[positions[offset]] = extent; extent.isEvicted() {
			extent.encodedExtent = encodedExtent{}
		}
	}
	return extents, err
}

func (c *extentCache) markFailingBuckets(bucketNames []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range bucketNames {
		c.failureTimes[name] = time.Now()
	}
}

// borrowExtents builds the extents that the cache lacks. Unless canDownload, those include the ones that only another bucket has.
func (c *extentCache) borrowExtents(ctx context.Context, edit *packEdit, updates []*slotUpdate, canDownload bool) (borrowed []*borrowedExtent, _ error) {
	extents, own, ownUpdates, isLagging := c.reserveExtents(edit, updates, canDownload)
	var results []encodedExtent
	if len(ownUpdates) > 0 {
		// A second pass over the log and the late ballots have their own queue, so that they delay no new claim. A second pass
		// has its own reader too, because a reader caches no reply that it has already supplied.
		fillRationales, fetchSlots := c.fillRationales, c.fetchSlots
		if isLagging {
			fillRationales, fetchSlots = c.laggingRationales.FillRationalesWithin, c.laggingFetchSlots
		}
		if edit.isFollowUp {
			fetchSlots = c.laggingFetchSlots
		}
		results = c.buildExtents(ctx, fillRationales, fetchSlots, ownUpdates)
		c.finishBatch(own, results)
	}
	for _, extent := range extents {
		select {
		case <-extent.batch.finished:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, extent := range extents {
		borrowed = append(borrowed, &borrowedExtent{extent.encodedExtent, extent.stored, extent})
		if extent.batch == own {
			// The content may have been evicted since.
			borrowed[len(borrowed)-1].encodedExtent, results = results[0], results[1:]
		}
	}
	return borrowed, nil
}

// fillRationales leaves to the lagging reader what the first has supplied before, as for a bucket whose slots differ from the other's.
// The first reader would download a segment again for each pack that has one of its replies.
func (c *extentCache) fillRationales(ctx context.Context, votes []*verify.AuditVote, maxBytes int64) error {
	var unread, repeated []*verify.AuditVote
	for _, vote := range votes {
		if c.rationales.HasSupplied(vote) {
			repeated = append(repeated, vote)
		} else {
			unread = append(unread, vote)
		}
	}
	// Each call marks the votes that it has not filled, so neither may be skipped.
	return cmp.Or(c.rationales.FillRationalesWithin(ctx, unread, maxBytes), c.laggingRationales.FillRationalesWithin(ctx, repeated, maxBytes))
}

// reserveExtents lists the absent extents as those of own. isLagging means that the cursor of another writer has passed them.
func (c *extentCache) reserveExtents(edit *packEdit, updates []*slotUpdate, canDownload bool) (extents []*sharedExtent, own *extentBatch, ownUpdates []*slotUpdate, isLagging bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictBatches()
	own = &extentBatch{finished: make(chan struct{})}
	for _, update := range updates {
		key := edit.getExtentKey(update)
		extent := c.extents[key]
		if extent != nil && (extent.storedMask>>edit.position&1 != 0 ||
			extent.isEvicted() && (!canDownload || extent.stored.partKey == "" || time.Since(c.failureTimes[extent.stored.bucketName]) < downloadRetryDelay)) {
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
func (c *extentCache) buildExtents(ctx context.Context, fillRationales rationaleFiller, fetchSlots *semaphore.Weighted, updates []*slotUpdate) []encodedExtent {
	if err := fetchSlots.Acquire(ctx, 1); err != nil {
		return slices.Repeat([]encodedExtent{{err: err}}, len(updates))
	}
	defer fetchSlots.Release(1)
	return c.builder.buildExtents(ctx, fillRationales, updates)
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

// releaseExtents records that the index of the writer at position refers to extents, at their stored locations.
func (c *extentCache) releaseExtents(position int, extents []*borrowedExtent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, borrowed := range extents {
		extent := borrowed.shared
		extent.stored = borrowed.stored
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

// evictBatches removes the finished and the oldest batches, and the content of the oldest ones that remain.
func (c *extentCache) evictBatches() {
	c.batches = slices.DeleteFunc(c.batches, func(batch *extentBatch) bool {
		if batch.remainingCount > 0 && len(c.extents) <= maxListedCount && time.Since(batch.finishTime) <= maxSharedAge {
			return false
		}
		for _, extent := range batch.extents {
			c.removeExtent(extent)
		}
		c.byteCount -= batch.byteCount
		return true
	})
	for _, batch := range c.batches {
		if c.byteCount > c.maxBytes && batch.byteCount > 0 {
			for _, extent := range batch.extents {
				extent.part = nil
			}
			c.byteCount, batch.byteCount = c.byteCount-batch.byteCount, 0
		}
	}
}
