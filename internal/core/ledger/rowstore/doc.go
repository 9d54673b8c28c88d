// Package rowstore defines the ledger's key space, and the write batch and manifest that its packages share.
//
// It maintains these invariants:
//
//   - Each key prefix has one meaning, and this package lists all of them.
//   - Reads do not see the pending batch.
//   - The manifest is committed atomically with the rows that it describes.
package rowstore
