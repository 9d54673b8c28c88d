// Package statesync brings a replica up to date without the blocks that its peers have pruned. A Transfer downloads a
// certified snapshot and the records up to it, a Backfill then fetches the claims and votes of the skipped commits, and a
// Server answers both. Each takes the time as an argument and returns its messages.
//
// # Invariants
//
//   - A Transfer returns only data that it has verified against a certified checkpoint, and never changes the ledger.
//   - Each fetch attempt asks one peer until a deadline, so a faulty peer causes only a bounded delay.
//   - The attempts grow longer only once more than f peers have been too slow.
package statesync
