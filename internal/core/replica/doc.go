// Package replica is one committee member as three deterministic state machines, its stages. They have
// no clock or socket, so the node process and the cluster simulation run the same code.
//
//   - The orderer runs consensus. It owns the DAG, the mempool and the block log.
//   - The executor owns the ledger, its snapshots, the certifier and the replica's ballots.
//   - The server reads snapshots, records and the archive for peers that catch up, and syncs new snapshots.
//
// The host feeds each Stage, calls its Advance after any input, at Output.Deadline and on Config.Wake, and
// carries out the Output. Submit and GetQueuedBatchBytes belong to the orderer, and Decode and GetMembership
// are goroutine-safe. The other methods of a Replica belong to the executor.
//
// Two bounded queues join the orderer and the executor (handoff.go). Commits go forward; votes, reports,
// refunds, exclusions and checkpoint signatures go back. Neither stage ever waits for the other.
//
// # Invariants
//
//   - Nothing that the replica has signed is visible, to peers or to the executor, before it is on disk.
//     The orderer sends every signature, after one fsync of the block log.
//   - The ledger's store is synced for an epoch or a halt before the orderer learns of it, and for a snapshot
//     before the blocks that lead to it are pruned.
//   - A stored record never changes. A replay that would change one fails with a *Conflict.
//   - The replica signs only while package forkdetection allows it.
//
// # Components
//
// A stage only coordinates. Each of its components owns one part of the state and the rows that persist it,
// takes the time as an argument, and returns its messages and other effects. The orderer has the packages:
//
//   - dag, the consensus core of the current epoch, and blockstore;
//   - recovery, which decides from which round the replica may sign, and when it is ready;
//   - blocksync, which fetches missing rounds and serves them;
//   - mempool, from which the proposer builds blocks (proposer.go). Conflicting blocks become accusations (accuse.go).
//
// The executor has:
//
//   - forkdetection, which compares the log with signed checkpoints and runs the cold start;
//   - certifier, which gathers the signatures on checkpoints, and epochstore;
//   - statesync, which fetches a certified snapshot and the commits that it skips;
//   - the refunds of ordering budgets (refunds.go), and the pruning of snapshots and blocks (snapshots.go).
//
// All stages share peering, the state of the peers, and replicastore, the rows.
//
// # Start
//
// A replica cannot detect every rollback of its disk, and therefore always starts in four steps. In each of
// them it catches up by fetching rounds (blocksync) or a certified snapshot (statesync).
//
//  1. In the cold start it learns its peers' checkpoints and reaches them (forkdetection).
//  2. In the recovery it reaches the rounds that its peers report (recovery).
//  3. It then signs blocks, acknowledgements and checkpoints.
//  4. It is ready once it has executed a commit that holds a block of this incarnation. That commit is
//     later than anything an earlier incarnation signed, so it may now vote and answer clients.
package replica
