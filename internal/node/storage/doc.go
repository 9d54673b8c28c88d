// Package storage holds a node's data directory and the key-value database inside it.
//
// The database is Pebble, which writes each value twice: to its write-ahead log, and then to a table
// or blob file. Blocks and snapshots are most of the bytes, and an erasure must find them, so all but the smallest are instead compressed and
// appended once to a value file. The row holds a reference. The package maintains these invariants:
//
//   - Continuity. The stored batches are a prefix of the committed ones, or the database does not open.
//   - Write order. A record is durable before any byte of its reference is written, so a crash leaves
//     no reference without a record.
//   - Removal order. A record is removed or erased only after the deletion of its row is durable, and
//     after every read that could see that row has ended.
//   - Integrity. A read returns the committed value or an error that wraps ErrCorrupt.
package storage
