package main

import "context"

// runUntilCanceled returns when run does or when ctx ends. It is for work that has nothing to clean up and that
// ctx cannot interrupt, such as a read of standard input.
func runUntilCanceled(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
