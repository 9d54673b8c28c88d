// Package delay provides a sleep that a context can cancel.
package delay

import (
	"context"
	"time"
)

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
