package client

import (
	"context"
	"time"
)

type elapsedTimeKey struct{}

// WithElapsedTime returns a context whose reads have already used elapsed of Options.ReadTimeout.
func WithElapsedTime(ctx context.Context, elapsed time.Duration) context.Context {
	return context.WithValue(ctx, elapsedTimeKey{}, elapsed)
}

// limitRead returns a context that ends with the remaining read timeout.
func (c *Client) limitRead(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.getReadTimeout(ctx))
}

func (c *Client) getReadTimeout(ctx context.Context) time.Duration {
	elapsed, _ := ctx.Value(elapsedTimeKey{}).(time.Duration)
	return c.options.ReadTimeout - elapsed
}
