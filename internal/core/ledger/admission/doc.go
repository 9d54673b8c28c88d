// Package admission decides whether a claim starts an attempt, waits in the admission queue, or is refused.
//
// A claim starts only once a quorum reports capacity for it. No later execution of a batch admits a claim that the queue has rejected.
package admission
