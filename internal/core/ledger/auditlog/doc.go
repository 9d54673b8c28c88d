// Package auditlog is a node's hash chain of the blocks, closed tallies and late votes that audits need.
//
// It maintains these invariants:
//
//   - The head of the chain is replicated state. Which entries a node stores is not, and affects no record.
//   - An entry from a peer is stored only if it continues the chain backward from a trusted digest.
//   - A block keeps only the items that had an effect, and the hashes that prove them.
//   - From rules version 5, the chain covers a submission's text only through its digest, so an erasure leaves the chain intact.
//   - An imported entry holds no text of an erased history.
//   - Retention deletes only a prefix, and keeps the claim of every open tally, open overturn and waiting commit.
//   - Eviction deletes only a prefix, and keeps the entries of every record that is not verified in the archive.
//   - Eviction keeps the tally and the vote that locate each remaining rationale of an honest replica.
//   - A read of an entry in a gap fails with ErrNotStored, and one of a deleted entry with ErrDropped.
package auditlog
