// Package replycache keeps the model replies that arrived with a segment until their votes are read, and
// tracks which segments are being downloaded.
package replycache

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// entryBytes is the memory of an entry beside its text.
	entryBytes = 200
	// maxAge frees the replies whose votes the reader has passed or will never read.
	maxAge = 3 * time.Minute
	// maxUsedCount is the number of replies of 750 claims a second in 25 s.
	maxUsedCount = 1 << 18
)

type entry struct {
	text    string
	addTime time.Time
}

// SegmentID names a segment within a committee.
type SegmentID struct {
	Author uint32
	Number uint64
}

// Cache is safe for concurrent use.
type Cache struct {
	mutex               sync.Mutex
	replies             *simplelru.LRU[[32]byte, entry]
	byteCount, maxBytes int
	// used and previouslyUsed hold digest prefixes of the replies that have been read. A segment that is downloaded
	// again would otherwise fill the cache with them, and so cause further downloads.
	used, previouslyUsed map[[8]byte]bool
	downloads            map[SegmentID]*Download
}

// New returns a cache that evicts its oldest replies beyond maxBytes.
func New(maxBytes int) *Cache {
	c := &Cache{maxBytes: maxBytes, used: map[[8]byte]bool{}, downloads: map[SegmentID]*Download{}}
	// Only a size below 1 fails.
	c.replies, _ = simplelru.NewLRU(math.MaxInt, func(_ [32]byte, evicted entry) { c.byteCount -= len(evicted.text) + entryBytes })
	return c
}

// AddReplies takes replies by their SHA-256 digests.
func (c *Cache) AddReplies(replies map[[32]byte]*string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for digest, text := range replies {
		if prefix := [8]byte(digest[:]); !c.used[prefix] && !c.previouslyUsed[prefix] && !c.replies.Contains(digest) {
			c.replies.Add(digest, entry{*text, time.Now()})
			c.byteCount += len(*text) + entryBytes
		}
	}
	for {
		if _, oldest, found := c.replies.GetOldest(); !found || c.byteCount <= c.maxBytes && time.Since(oldest.addTime) < maxAge {
			return
		}
		c.replies.RemoveOldest()
	}
}

// MarkUsed keeps the reply that has digest out of the cache for a while.
func (c *Cache) MarkUsed(digest [32]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.used[[8]byte(digest[:])] = true; len(c.used) == maxUsedCount {
		c.used, c.previouslyUsed = map[[8]byte]bool{}, c.used
	}
}

// TakeReply removes and returns the reply that has digest.
func (c *Cache) TakeReply(digest [32]byte) (text string, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, _ := c.replies.Peek(digest)
	return cached.text, c.replies.Remove(digest)
}

// Download holds the segments that one goroutine has reserved.
type Download struct {
	cache    *Cache
	reserved []SegmentID
	others   []*Download
	finished chan struct{}
}

// NewDownload returns a download whose FinishAndWait the caller must call.
func (c *Cache) NewDownload() *Download { return &Download{cache: c, finished: make(chan struct{})} }

// ReserveSegment returns false if another download holds segment.
func (d *Download) ReserveSegment(segment SegmentID) bool {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	switch owner := d.cache.downloads[segment]; owner {
	case nil:
		d.cache.downloads[segment], d.reserved = d, append(d.reserved, segment)
	case d:
	default:
		d.others = append(d.others, owner)
		return false
	}
	return true
}

// FinishAndWait releases the reserved segments, and then waits for the downloads of those that ReserveSegment has refused.
func (d *Download) FinishAndWait(ctx context.Context) {
	d.cache.mutex.Lock()
	for _, segment := range d.reserved {
		delete(d.cache.downloads, segment)
	}
	d.cache.mutex.Unlock()
	close(d.finished)
	for _, other := range d.others {
		select {
		case <-other.finished:
		case <-ctx.Done():
		}
	}
}
