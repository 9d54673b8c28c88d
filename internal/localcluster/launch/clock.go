package launch

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/sim/simmodel"
)

const loadStartPollInterval = 20 * time.Millisecond

// NewClock returns the time since the start of the load. With an empty path the load starts
// now. Otherwise the clock reads 0 until WriteLoadStart has written path.
func NewClock(ctx context.Context, path string) simmodel.Clock {
	var start atomic.Pointer[time.Time]
	readStart := func() bool {
		content, _ := os.ReadFile(path)
		parsed, err := time.Parse(time.RFC3339Nano, strings.TrimSpace(string(content)))
		if err == nil {
			start.Store(&parsed)
		}
		return err == nil
	}
	if path == "" {
		start.Store(new(time.Now()))
	} else if !readStart() {
		go func() {
			for ctx.Err() == nil && !readStart() {
				time.Sleep(loadStartPollInterval)
			}
		}()
	}
	return func() time.Duration {
		if loadStart := start.Load(); loadStart != nil {
			return max(time.Since(*loadStart), 0)
		}
		return 0
	}
}

// WriteLoadStart starts the clocks that wait for path.
func WriteLoadStart(path string, start time.Time) error {
	return os.WriteFile(path, []byte(start.Format(time.RFC3339Nano)), 0o600)
}
