package processors

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setCoarseTimers lets the sleeps of all threads end up to a millisecond late, or restores Linux's default. The
// runtime's monitor thread otherwise wakes every 70 µs during each burst of work and each fsync. The call has
// no effect in a build with cgo.
func setCoarseTimers(isCoarse bool) {
	slack := 50 * time.Microsecond
	if isCoarse {
		slack = time.Millisecond
	}
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
