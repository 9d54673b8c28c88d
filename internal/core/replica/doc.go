// Package replica is one committee member as a deterministic state machine: consensus, ledger,
// checkpoints and recovery over a kv.Store. It has no clock, socket or goroutine, so the
// node process and the cluster simulation run the same code.
//
// The host feeds it with Receive, Submit, AddVote and SetConnected, calls Advance after any
// input and at Output.Deadline, and carries out the Output. Only Decode is goroutine-safe; the
// host serializes all other calls.
//
// The host has one durability duty: when Output.Sync is set, it must complete Store.Sync before
// it sends Output.Messages and before it calls Advance again. Every message leaves through an
// Output, so nothing that the replica signed is visible before it is on disk.
//
// A replica cannot detect a rolled-back disk, and therefore always starts in three stages:
//
//   - recovering: it signs nothing until it has reached the rounds that a quorum reports
//     (recovery.go), by fetching rounds (catchup.go) or a certified snapshot (transfer.go);
//   - recovered: it signs blocks and checkpoints;
//   - ready: it has executed a commit that holds a block of this incarnation. That commit is
//     later than anything an earlier incarnation signed, so it may now vote and answer clients.
package replica
