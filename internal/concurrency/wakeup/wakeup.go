// Package wakeup signals a goroutine that waits on a channel of capacity 1.
package wakeup

// Send leaves one element in channel and never blocks, so signals that are not yet received coalesce.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
