// Package claimindex holds the rows that are derived from the record log: claims, history sequences, the review queue
// and the open commits.
//
// It maintains these invariants:
//
//   - The rows follow from the records alone, so execution, state transfer and a rebuild produce the same ones.
//   - Sequence rows never change, and are written at once. All others reach the store only in CommitChanges,
//     atomically with the manifest.
//   - A claim row that a method has returned is never modified.
//   - A Reader fails with ErrStaleReader instead of returning a row that is newer than itself.
package claimindex
