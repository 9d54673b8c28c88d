// Package ledger is the replicated state machine: it turns the ordered blocks into admissions,
// tallies, decisions, exclusions and a Merkle log of records.
//
// It maintains these invariants:
//
//   - The replicated state is a function of the commit sequence alone. The package reads no clock,
//     iterates over no map where order matters, and puts no local library's error text into a record.
//   - A large commit checks its votes and batches, evaluates its tallies and encodes its snapshot on
//     several goroutines (runTasks). Their results are applied in commit order, and all of them have
//     finished when the method returns.
//   - A decision stops waiting for a replica's ballot only on that replica's own report that it is behind, or on
//     the reports of a quorum: that the answer window has passed, that the attempt has expired, or that the replica is
//     unreachable. It never counts rounds for that purpose, because Byzantine replicas influence them.
//   - A commit changes a total only if no missing ballot that lacks a waiver could contest it. Otherwise it stays
//     open, and takes late ballots until a finalization or a resolution closes it.
//   - The decisions of one history reach the log in admission order. A resolution is appended only
//     while its history has no pending attempt, and it changes no decision.
//   - The claim, sequence, queue, open commit and policy rows follow from the records alone; see indexRecord.
//     Execution depends on those rows and on records, but never on the audit log, which can have gaps.
//   - The time of the records never decreases.
//   - A replica is excluded only with evidence that an offline verifier accepts.
//   - Rows that never change (records, tree nodes, the audit log) are written by each Execute, and a
//     replay writes the same rows again. All other state reaches the store only together with a
//     snapshot, so Open returns the state of the last snapshot and the caller replays from there.
//
// It has three parts. Ledger is the state machine, and is not safe for concurrent use except for the methods
// that say so. Its audit log keeps what audits need. A View answers all queries, concurrently with execution.
package ledger
