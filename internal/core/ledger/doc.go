// Package ledger is the replicated state machine: it turns the ordered blocks into admissions,
// tallies, decisions, exclusions and a Merkle log of records.
//
// It maintains these invariants:
//
//   - The replicated state is a function of the commit sequence alone. The package reads no clock,
//     iterates over no map where order matters, and puts no local library's error text into a record.
//   - A large commit checks its votes and batches, evaluates its tallies and encodes its snapshot on
//     several goroutines (package tasks). Their results are applied in commit order, and all of them have
//     finished when the method returns.
//   - The claim, sequence, queue, open commit and policy rows follow from the records alone; see package recordwriter.
//     Execution depends on those rows and on records, but never on the audit log, which can have gaps.
//   - The time of the records never decreases.
//   - Rows that never change (records, tree nodes, the audit log) are written by each Execute, and a
//     replay writes the same rows again. All other state reaches the store only together with a
//     snapshot, so Open returns the state of the last snapshot and the caller replays from there.
//
// Ledger is not safe for concurrent use, except for the methods that say so. It owns the state and its snapshots,
// and Execute passes each commit through one subpackage for each job:
//
//   - Items: batches (then admission or resolution), counting, exclusion and admin.
//   - After the items: admission advances its queue, finalization reviews the open commits, and settlement decides the tallies.
//   - State: replicated, tally, histories, policystore and recordwriter.
//   - Storage: recordlog, claimindex, auditlog and rowstore.
//   - Reads: attempts for the replica's voter, and query for everything that runs concurrently with execution.
//   - Earlier rules versions: legacy.
package ledger
