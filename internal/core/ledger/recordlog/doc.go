// Package recordlog stores the certified records and their RFC 6962 Merkle tree.
//
// It maintains these invariants:
//
//   - The log is append-only, and a read returns a record exactly as it is hashed.
//   - A pack replaces the rows of its records atomically, and only those that no replay writes again.
//   - A record and its tree nodes are written in the same batch.
//   - A replay writes the same rows again. ProtectRecords fails one that would change a record.
//   - A Reader proves no range beyond the size that the log had at its creation.
package recordlog
