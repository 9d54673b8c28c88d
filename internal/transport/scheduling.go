package transport

import "runtime"

// messageHopCount is the number of goroutines that a message passes from its sender to its receiver.
const messageHopCount = 4

// waitForRunQueue returns at once unless the process lacks CPU time. It then takes as long as a message
// needs to pass through this process. The scheduler can run a goroutine whose timer has expired seconds
// before one whose data has arrived, so a timeout alone would mistake an overload for silence.
func waitForRunQueue() {
	for range messageHopCount {
		runtime.Gosched()
	}
}
