// Package replycache keeps the model replies that arrived with a segment until their votes are read, and
// tracks which segments are being downloaded.
package replycache

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// entryBytes is the memory of an entry beside its text or chunk.
	entryBytes = 250
	// maxAge frees the replies whose votes the reader has passed or will never read.
	maxAge = 3 * time.Minute
	// maxUsedCount is the number of replies of 750 claims a second in 25 s.
	maxUsedCount = 1 << 18
)

// SegmentID names a segment within a committee.
type SegmentID struct {
	Author uint32
	Number uint64
}

// DigestPrefix is the part of a reply's SHA-256 digest that the index of a segment holds.
type DigestPrefix = [3]byte

// Chunk is a compressed run of replies. Nothing proves its content.
type Chunk struct {
	Data           []byte
	DigestPrefixes []DigestPrefix
	// DecodedBytes is shared by the chunks of one downloaded segment.
	DecodedBytes *atomic.Int64
	// entryCount is guarded by the mutex of the cache.
	entryCount int
}

// replyKey is not unique, so a collision causes a cache miss.
type replyKey struct {
	segment SegmentID
	prefix  DigestPrefix
}

// entry has either a chunk, or a text and its digest.
type entry struct {
	chunk   *Chunk
	text    string
	digest  [32]byte
	addTime time.Time
}

// Cache is safe for concurrent use.
type Cache struct {
	mutex               sync.Mutex
	replies             *simplelru.LRU[replyKey, entry]
	byteCount, maxBytes int
	// used and previouslyUsed hold the replies that have been read. A segment that is downloaded
	// again would otherwise fill the cache with them, and so cause further downloads.
	used, previouslyUsed map[replyKey]bool
	downloads            map[SegmentID]*Download
}

// New returns a cache that evicts its oldest replies beyond maxBytes.
func New(maxBytes int) *Cache {
	c := &Cache{maxBytes: maxBytes, used: map[replyKey]bool{}, downloads: map[SegmentID]*Download{}}
	// Only a size below 1 fails.
	c.replies, _ = simplelru.NewLRU(math.MaxInt, func(_ replyKey, evicted entry) { c.countEntry(evicted, -1) })
	return c
}

// countEntry updates byteCount for a change of 1 or -1 entries. A chunk counts while any entry refers to it.
func (c *Cache) countEntry(counted entry, change int) {
	c.byteCount += change * (len(counted.text) + entryBytes)
	if chunk := counted.chunk; chunk != nil {
		if chunk.entryCount += change; chunk.entryCount == max(change, 0) {
			c.byteCount += change * cap(chunk.Data)
		}
	}
}

// AddReplies takes replies of segment by their SHA-256 digests, and chunks with further ones. Both replace earlier chunks.
func (c *Cache) AddReplies(segment SegmentID, replies map[[32]byte]*string, chunks []*Chunk) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for digest, text := range replies {
		c.addEntry(replyKey{segment, DigestPrefix(digest[:])}, entry{text: *text, digest: digest, addTime: now})
	}
	for _, chunk := range chunks {
		for _, prefix := range chunk.DigestPrefixes {
			c.addEntry(replyKey{segment, prefix}, entry{chunk: chunk, addTime: now})
		}
	}
	for {
		if _, oldest, found := c.replies.GetOldest(); !found || c.byteCount <= c.maxBytes && now.Sub(oldest.addTime) < maxAge {
			return
		}
		c.replies.RemoveOldest()
	}
}

func (c *Cache) addEntry(key replyKey, added entry) {
	if earlier, found := c.replies.Peek(key); c.used[key] || c.previouslyUsed[key] || found && earlier.chunk == nil {
		return
	}
	c.replies.Remove(key)
	c.replies.Add(key, added)
	c.countEntry(added, 1)
}

// MarkUsed removes the reply that has digest, and keeps it out of the cache for a while.
func (c *Cache) MarkUsed(segment SegmentID, digest [32]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := replyKey{segment, DigestPrefix(digest[:])}
	c.replies.Remove(key)
	if c.used[key] = true; len(c.used) == maxUsedCount {
		c.used, c.previouslyUsed = map[replyKey]bool{}, c.used
	}
}

// IsUsed reports whether MarkUsed still keeps the reply that has digest out of the cache.
func (c *Cache) IsUsed(segment SegmentID, digest [32]byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := replyKey{segment, DigestPrefix(digest[:])}
	return c.used[key] || c.previouslyUsed[key]
}

// FindReply returns the reply that has digest, or a chunk that may hold it, or neither.
func (c *Cache) FindReply(segment SegmentID, digest [32]byte) (*string, *Chunk) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, found := c.replies.Peek(replyKey{segment, DigestPrefix(digest[:])})
	if found && cached.chunk == nil && cached.digest == digest {
		return new(cached.text), nil
	}
	return nil, cached.chunk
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
