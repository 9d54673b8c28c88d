// Package archivesim tests the archive as a whole. Production nodes, clients, archivers, admin commands and restores run
// on the virtual clock of testing/synctest, with a network and buckets in memory, and a model judges what stays readable.
//
// A seed fixes the operations and their arguments, but not the schedule of the goroutines or the keys. Every check
// therefore holds under any schedule, and every timeout is in virtual time. The clock stops while a goroutine waits for a
// sync.Mutex, so the product must use ticketlock.Mutex for one that it holds across a request to a node or a sleep.
package archivesim
