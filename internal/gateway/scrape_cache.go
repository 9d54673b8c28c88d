package gateway

import (
	"context"
	"sync"
	"time"
)

const (
	scrapeMaxAge  = time.Second
	scrapeTimeout = 2 * time.Second
)

// scrapeCache keeps scrapes, which need no token, from loading the nodes.
type scrapeCache[Value any] struct {
	mutex    sync.Mutex
	value    Value
	readTime time.Time
}

func (c *scrapeCache[Value]) getValue(read func(context.Context) Value) Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.readTime) >= scrapeMaxAge {
		ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
		defer cancel()
		c.value, c.readTime = read(ctx), time.Now()
	}
	return c.value
}
