package ledger

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/claim"
)

// cachedRowCount rows take about 10 MiB.
const cachedRowCount = 32768

// rowCache holds the stored claim rows that clients have read recently. A nil value is an absent row.
type rowCache struct {
	mutex  sync.Mutex
	values *simplelru.LRU[string, []byte]
	// generation counts the calls of updateRows.
	generation uint64
}

func newRowCache() *rowCache {
	values, _ := simplelru.NewLRU[string, []byte](cachedRowCount, nil) // It fails only on a size below 1.
	return &rowCache{values: values}
}

func (c *rowCache) getRow(claimID string) (value []byte, found bool, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value, found = c.values.Get(claimID)
	return value, found, c.generation
}

// addRow discards a value that was read in an earlier generation, since it may be outdated.
func (c *rowCache) addRow(claimID string, value []byte, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation == c.generation {
		c.values.Add(claimID, value)
	}
}

// updateRows must follow the commit of values to the store.
func (c *rowCache) updateRows(claimIDs []string, values [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation++
	for index, claimID := range claimIDs {
		if c.values.Contains(claimID) {
			c.values.Add(claimID, values[index])
		}
	}
}

// PrefetchRows caches the rows that Lookup reads for claimIDs. It may run concurrently with any
// method, so that a host need not hold its lock while it waits for the disk.
func (l *Ledger) PrefetchRows(claimIDs []string) error {
	for _, claimID := range claimIDs {
		if len(claimID) > claim.MaxAmendmentIDLength {
			continue
		}
		for _, rowID := range [...]string{claim.GetOriginalID(claimID), claimID} {
			if _, found, generation := l.rowCache.getRow(rowID); !found {
				value, err := l.store.Get(buildNameKey(prefixClaim, rowID))
				if err != nil {
					return err
				}
				l.rowCache.addRow(rowID, value, generation)
			}
		}
	}
	return nil
}

// readStoredRow adds nothing to the cache, which the rows of new claims would otherwise fill.
func (l *Ledger) readStoredRow(claimID string) ([]byte, error) {
	if value, found, _ := l.rowCache.getRow(claimID); found {
		return value, nil
	}
	return l.store.Get(buildNameKey(prefixClaim, claimID))
}
