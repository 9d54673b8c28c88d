//go:build race

package client

import "runtime"

// In Go 1.26, all timers of a synctest bubble share one context of the race detector, which can crash
// when two threads fire timers at once. The detector still finds races with one processor, because
// it checks the ordering of accesses and not their timing.
func init() { runtime.GOMAXPROCS(1) }
