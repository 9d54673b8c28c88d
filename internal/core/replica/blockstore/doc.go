// Package blockstore holds the blocks that a replica has signed, acknowledged or accepted, and their
// certificates. It is the write-ahead log of the ledger, which a restart replays from the last
// snapshot, and the source from which peers catch up.
//
// # Invariants
//
//   - The certificates of a round are read in the order in which they were written.
//   - The header of each author's highest block outlives restarts and pruning.
package blockstore
