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
//   - The replica signs a checkpoint only while its log includes the last checkpoint that it has
//     signed and the largest certified one that anyone has shown to it (log_guard.go).
//   - If its log contradicts a certified checkpoint, or stays short of one, the replica halts: it signs
//     nothing and is not ready (conflict.go). Only the missing records or a loss acceptance that the
//     admin has signed release it (generation.go).
//   - After it has endorsed a loss acceptance, it signs nothing more in an earlier generation (endorsement.go).
//
// # Components
//
// A stage only coordinates. Each of its components owns one part of the state and the rows that persist it,
// takes the time as an argument, and returns its messages and other effects. The orderer has:
//
//   - dag, the consensus core of the current epoch (dagState), and blockStore;
//   - recovery, which decides from which round the replica may sign, and when it is ready (recoveryState);
//   - catchUp, which fetches missing rounds (catchUpState), and syncServer, which serves them;
//   - proposer, which builds blocks from the mempool, and accuser, which builds evidence from conflicting blocks.
//
// The executor has:
//
//   - forkDetector, which compares the log with signed checkpoints and runs the cold start (coldStartState);
//   - certifier, which gathers the signatures on checkpoints (signatureState), and epochStore;
//   - transfer, which fetches a certified snapshot (transferState), and archiveBackfill for the commits that it skips;
//   - refundPolicy, which computes what each commit adds to the ordering budgets of its authors;
//   - snapshotRetention, which selects the snapshots and blocks to prune.
//
// # Start
//
// A replica cannot detect every rollback of its disk, and therefore always starts in four steps. In each of
// them it catches up by fetching rounds (catchup.go) or a certified snapshot (transfer.go).
//
//  1. In the cold start it learns its peers' checkpoints and reaches them (cold_start.go).
//  2. In the recovery it reaches the rounds that its peers report (recovery.go).
//  3. It then signs blocks, acknowledgements and checkpoints (proposer.go, certifier.go).
//  4. It is ready once it has executed a commit that holds a block of this incarnation. That commit is
//     later than anything an earlier incarnation signed, so it may now vote and answer clients.
package replica
