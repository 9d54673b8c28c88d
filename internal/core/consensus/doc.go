// Package consensus orders blocks with the Mysticeti-C commit rule on an uncertified DAG. It has
// no I/O, clock or goroutine, treats payloads as opaque, and produces the same outputs for the
// same sequence of calls. Every now parameter is a monotonic time.
//
// # Duties of the caller
//
// After any input (AddBlock, SetConnected, new payload, or the time from GetDeadline):
//
//  1. Call NextCommit until it returns false, and execute each commit.
//  2. Call NextProposal. Sign exactly the proposal, pass the block to AddBlock, and return to
//     step 1, until NextProposal returns false.
//  3. Call TakeEffects. Store the accepted blocks and send the fetches.
//  4. Send an own block only after it and every block accepted before it are durable.
//
// The core drops blocks that exceed a bound and never retransmits. The caller repairs gaps that
// no buffered block references, by comparing rounds with its peers.
//
// # Commit rule
//
// Every author has a slot in every round. A block of round r+1 supports the blocks of round r that
// it references, and a block of round r+2 certifies a block if it references a quorum of its
// supporters. A valid block has at most one parent per author and round, and every count is over
// distinct authors, so at most one block of a slot is ever certified, however many its author signs.
//
// A quorum of certifiers commits a slot, and a quorum of blocks that support none of it skips it.
// Any other slot of round r is decided by the anchor: the first leader slot from round r+3 that is
// not skipped. The leader of round r is replica r mod n. A round is one commit, once all its slots
// and all earlier rounds are decided.
//
// Timeouts and pacing only choose when this node proposes: no commit depends on them.
package consensus
