package auditlog

import (
	"math"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// maxCachedBlockBytes holds the blocks of about 4,000 decisions. The votes of one span its answer window.
	maxCachedBlockBytes = 32 << 20
	// These estimate the memory of a decoded block and its tree, besides its encoding.
	blockOverheadBytes, itemOverheadBytes = 1 << 10, 256
)

// openedBlockCache holds the blocks that the last audits have read, by audit log index. Neighboring decisions
// share their blocks, so an export would otherwise decode and hash each block once for each of its items.
type openedBlockCache struct {
	*lru.Cache[uint64, *openedBlock]
	byteCount atomic.Int64
}

func newOpenedBlockCache() *openedBlockCache {
	c := &openedBlockCache{}
	// It fails only on a size below 1.
	c.Cache, _ = lru.NewWithEvict(math.MaxInt, func(_ uint64, evicted *openedBlock) { c.byteCount.Add(-evicted.byteCount) })
	return c
}

func (c *openedBlockCache) addBlock(opened *openedBlock, encodedBytes int) {
	opened.byteCount = int64(blockOverheadBytes + encodedBytes + itemOverheadBytes*len(opened.archived.GetItems()))
	if isCached, _ := c.ContainsOrAdd(opened.entryIndex, opened); !isCached {
		c.byteCount.Add(opened.byteCount)
	}
	for isRemoved := true; isRemoved && c.byteCount.Load() > maxCachedBlockBytes; {
		_, _, isRemoved = c.RemoveOldest()
	}
}
