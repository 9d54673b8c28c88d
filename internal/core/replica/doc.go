// Package replica is one committee member as a deterministic state machine: consensus, ledger,
// checkpoints and recovery over a kv.Store. It has no clock or socket, and no result depends on
// goroutine scheduling, so the node process and the cluster simulation run the same code.
//
// The host feeds it with Receive, Submit, AddVote and SetConnected, calls Advance after any
// input and at Output.Deadline, and carries out the Output. Only Decode is goroutine-safe; the
// host serializes all other calls.
//
// # Invariants
//
//   - Nothing that the replica has signed is visible before it is on disk. Every message leaves
//     through an Output, and the host must complete Output.SyncAndSend before the next Advance.
//   - A stored record never changes. A replay that would change one fails with a *Conflict.
//   - The replica signs a checkpoint only while its log includes the last checkpoint that it has
//     signed and the largest certified one that anyone has shown to it (log_guard.go).
//   - If its log contradicts a certified checkpoint, or stays short of one, the replica halts: it signs
//     nothing and is not ready (conflict.go). Only the missing records or a loss acceptance that the
//     admin has signed release it (generation.go).
//
// # Components
//
// Replica only coordinates. Each component owns one part of the state and the rows that persist it. It
// takes the time as an argument and returns its messages and other effects, which Replica applies.
//
//   - history compares the log with signed checkpoints, and runs the cold start (coldStartState).
//   - recovery decides from which round the replica may sign, and when it is ready (recoveryState).
//   - dag holds the consensus core of the current epoch (dagState).
//   - catchUp fetches missing rounds (catchUpState), and transfer a certified snapshot (transferState).
//   - proposer builds blocks from the mempool, and accuser builds evidence from conflicting blocks.
//   - refundPolicy computes what each commit adds to the ordering budgets of its authors.
//   - certifier gathers the signatures on checkpoints (signatureState).
//   - server answers the requests of peers, within the budgets of peerTable.
//   - snapshotRetention prunes old snapshots and blocks, and archiveBackfill fetches skipped commits.
//   - epochStore and blockStore hold the certified epochs and the blocks.
//
// # Stages
//
// A replica cannot detect a rolled-back disk, and therefore always starts in four stages. In each of
// them it catches up by fetching rounds (catchup.go) or a certified snapshot (transfer.go).
//
//  1. In the cold start it learns its peers' checkpoints and reaches them (cold_start.go).
//  2. In the recovery it reaches the rounds that its peers report (recovery.go).
//  3. It then signs blocks, acknowledgements and checkpoints (proposer.go, certifier.go).
//  4. It is ready once it has executed a commit that holds a block of this incarnation. That commit is
//     later than anything an earlier incarnation signed, so it may now vote and answer clients.
package replica
