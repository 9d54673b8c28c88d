// Package kv defines the ordered key-value store that the deterministic core writes to. The node
// implements it with Pebble, and the simulation implements it in memory.
package kv

// Store is an ordered key-value store. Batches are atomic, are visible once committed, and
// become durable in commit order: a crash loses a suffix of the batches committed since the last
// Sync. After any error the caller must stop using the store. A key is not empty and does not
// start with a zero byte.
type Store interface {
	// Get returns the value of key, or nil if key is absent. The caller owns the result.
	Get(key []byte) ([]byte, error)
	// Scan calls visit for the keys in [lower, upper) in ascending order, until visit returns
	// false. A nil bound is open. The slices are valid only during the call. The scan does not
	// see batches that are committed after it starts.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
	// NewBatch returns an empty batch.
	NewBatch() Batch
	// Sync makes every committed batch durable.
	Sync() error
}

// Batch is a list of writes that apply in order. It copies its arguments, is not safe for
// concurrent use, and must not be used after Commit. An uncommitted batch may be abandoned.
type Batch interface {
	// Put sets key to value.
	Put(key, value []byte)
	// Delete removes key.
	Delete(key []byte)
	// DeleteRange removes the keys in [lower, upper). Neither bound may be nil.
	DeleteRange(lower, upper []byte)
	// Commit applies the writes atomically, without waiting for the disk.
	Commit() error
}

// LoggedStore is a Store with a second one beside it, which holds its write-ahead log. No batch of the
// store becomes durable before the batches that were committed to the log before it. A Sync of the log
// waits for no write of the store.
type LoggedStore interface {
	Store
	GetLog() Store
}
