// Package delay provides a sleep that a context can cancel, and aligns periodic timers.
package delay

import (
	"context"
	"time"
)

// GetTimeToMultiple returns the time until the wall clock next reads a multiple of period.
// Periodic work that is scheduled this way shares one wakeup of the process, which costs more than the work.
func GetTimeToMultiple(period time.Duration) time.Duration {
	now := time.Now()
	return now.Truncate(period).Add(period).Sub(now)
}

// Sleep returns after duration or when ctx ends. It reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Repeat calls action now and then every interval, or as soon as a longer call returns, until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, action func(context.Context)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		action(ctx)
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}
