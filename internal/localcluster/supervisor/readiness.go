package supervisor

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	probeInterval = 20 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

// WaitUntilReady polls /readyz at address until it answers 200 or ctx ends.
func WaitUntilReady(ctx context.Context, address string) error {
	return waitUntilReady(ctx, address, address, nil)
}

// waitUntilReady also fails when one of children exits.
func waitUntilReady(ctx context.Context, address, name string, children []*process) error {
	for !IsReady(ctx, address) {
		for _, child := range children {
			if child != nil && !child.isRunning() {
				return child.describeExit()
			}
		}
		if !delay.Sleep(ctx, probeInterval) {
			return fmt.Errorf("%s is not ready: %w", name, context.Cause(ctx))
		}
	}
	return nil
}

// IsReady reports whether /readyz at address answers 200.
func IsReady(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/readyz", nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
