// Package consensus orders blocks on a certified DAG. It has no I/O, clock, goroutine or private
// key, and it produces the same outputs for the same sequence of calls. Every now parameter is a
// monotonic time. docs/internals/ordering.md describes the protocol, and argues its safety and liveness.
//
// # Invariants
//
// Each author has one slot in each round. A slot moves through these states:
//
//   - held: the core has a block for it. It keeps the first block that the author sends, and
//     that is the only block of the slot that this replica acknowledges.
//   - certified: a quorum has acknowledged one digest. Two quorums share an honest replica, so no
//     other digest can be certified, and more than f honest replicas have stored the block.
//   - accepted: the certified block is held, and its parents above the garbage round are accepted.
//     Only accepted blocks are referenced by own blocks or counted by the commit rule.
//   - delivered: a commit has handed the block to the caller.
//
// The core holds at most one block for each slot, in a bounded range of rounds, and the blocks of
// an author are bounded by a budget of its own. No message of one peer displaces that of another.
// Timeouts only choose when this replica signs, and no commit depends on them.
//
// # Duties of the caller
//
// After any input, and at the time that GetDeadline returns:
//
//  1. Call NextCommit until it returns false, execute each commit, and pass its refunds to AddRefunds.
//  2. Call NextProposal and NextAcknowledgement. Sign each result, pass it to AddBlock or
//     AddAcknowledgement, and return to step 1, until both return nothing. This step may also
//     precede step 1.
//  3. Before each of these steps, call TakeEffects and store what it returns. Send a signed message
//     only after everything that was returned before it is durable.
//
// The core never retransmits. The caller fetches what is missing with BuildSyncRequest, from the
// peers that FindBlockedRound names, and from all peers if no round completes.
package consensus
