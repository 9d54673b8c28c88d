// Package forkdetection keeps a committee on one log, whichever disks the operator has restored. A Detector
// tells the executor whether the replica may sign, which peers it may fetch from, and why it is halted.
//
// # Invariants
//
//   - The replica signs nothing until its cold start has ruled out newer data at its peers and clients (cold_start.go).
//   - It signs a checkpoint only while its log includes the last checkpoint that it has signed and the
//     largest certified one that anyone has shown to it (log_guard.go).
//   - Until then it fetches rounds only from peers on its own side of any fork (peer_logs.go).
//   - If its log contradicts a certified checkpoint, or stays short of one, the replica halts: it signs
//     nothing and is not ready (conflict.go). Only the missing records or a loss acceptance that the
//     admin has signed release it (generation.go).
//   - After it has endorsed a loss acceptance, it signs nothing more in an earlier generation (endorsement.go).
package forkdetection
