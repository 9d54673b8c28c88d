// Package certifier gathers a quorum's signatures on checkpoints. Every replica makes a checkpoint after the same
// commits, namely those that extend the log, take a snapshot or begin an epoch, so the signatures match.
// The package neither stores nor sends: its methods return what the replica must do.
//
// # Invariants
//
//   - The replica's own signature counts only once it is durable.
//   - At most one signature of each peer is verified for each checkpoint.
//   - The pending checkpoints, and each peer's signatures of unexecuted commits, are bounded.
package certifier
