package claimindex

import (
	"github.com/google/btree"

	"github.com/lorvane/quorate/internal/core/kv"
)

// rowOverlay is an ordered range of rows that reach the store only with a snapshot. Reads see its unstored changes.
type rowOverlay struct {
	store   kv.Store
	changes *btree.BTreeG[overlayRow]
}

// overlayRow is a deletion if value is nil.
type overlayRow struct {
	key   string
	value []byte
}

func newRowOverlay(store kv.Store) rowOverlay {
	const degree = 16
	return rowOverlay{store, btree.NewG(degree, func(left, right overlayRow) bool { return left.key < right.key })}
}

// cloneOverlay returns, in constant time, a copy that another goroutine may read while o changes.
func (o rowOverlay) cloneOverlay() rowOverlay { return rowOverlay{o.store, o.changes.Clone()} }

// putRow deletes the row if value is nil.
func (o rowOverlay) putRow(key, value []byte) {
	o.changes.ReplaceOrInsert(overlayRow{string(key), value})
}

func (o rowOverlay) getRow(key []byte) ([]byte, error) {
	if changed, found := o.changes.Get(overlayRow{key: string(key)}); found {
		return changed.value, nil
	}
	return o.store.Get(key)
}

// listKeys returns the first maxCount keys in [lower, upper).
func (o rowOverlay) listKeys(lower, upper []byte, maxCount int) (keys [][]byte, err error) {
	nextKey := string(lower)
	addChangesBelow := func(end string) {
		o.changes.AscendRange(overlayRow{key: nextKey}, overlayRow{key: end}, func(changed overlayRow) bool {
			if changed.value != nil {
				keys = append(keys, []byte(changed.key))
			}
			return len(keys) < maxCount
		})
		nextKey = end
	}
	err = o.store.Scan(lower, upper, func(key, _ []byte) bool {
		if addChangesBelow(string(key)); !o.changes.Has(overlayRow{key: nextKey}) {
			keys = append(keys, []byte(nextKey))
		}
		return len(keys) < maxCount
	})
	addChangesBelow(string(upper))
	return keys[:min(len(keys), maxCount)], err
}

// flushChanges moves the changes to batch.
func (o rowOverlay) flushChanges(batch kv.Batch) {
	o.changes.Ascend(func(changed overlayRow) bool {
		if changed.value == nil {
			batch.Delete([]byte(changed.key))
		} else {
			batch.Put([]byte(changed.key), changed.value)
		}
		return true
	})
	o.changes.Clear(false)
}
