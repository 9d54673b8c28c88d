// Package mempool holds the items that wait for one replica's next blocks, and selects the payload of each block.
//
// # Invariants
//
//   - Votes on tallies go first, with a few late ones, or with a share of them if the budget is scarce. Admin commands,
//     client batches, the other late votes and accusations follow, and may not use the last part of the budget.
//   - A report never overtakes a vote on a tally that was added before it.
//   - The client keys that have queued batches get equal shares of the budget and of the queue.
//   - Only the known fields of a client's item reach a block, because the replica signs that block.
package mempool
