package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// One unit of cost is a byte in either direction. A client key can thus make 10,000 calls a second to
// one node, which take about half a core.
const (
	callerCostPerSecond = 160 << 20
	callerBurstCost     = 32 << 20
	callCost            = 16 << 10
	handshakeCost       = 256 << 10
)

// callerBudgets bounds the CPU time that each client key causes over all its connections.
type callerBudgets struct {
	// limiters maps each authorized key that has connected to a *rate.Limiter.
	limiters sync.Map
}

func (b *callerBudgets) getBudget(key ed25519.PublicKey) callerBudget {
	limiter, exists := b.limiters.Load(string(key))
	if !exists {
		limiter, _ = b.limiters.LoadOrStore(string(key), rate.NewLimiter(callerCostPerSecond, callerBurstCost))
	}
	return callerBudget{limiter.(*rate.Limiter)}
}

type callerBudget struct{ limiter *rate.Limiter }

// chargeCost returns the time after which the budget has no debt.
func (b callerBudget) chargeCost(cost int) time.Duration {
	return b.limiter.ReserveN(time.Now(), cost).Delay()
}

// budgetedConnection is read only while its key has no debt. A refusal of the surplus calls would
// cost nearly as much as serving them.
type budgetedConnection struct {
	net.Conn
	budget callerBudget
	// ctx ends when the connection is closed.
	ctx context.Context
}

func (b callerBudget) wrapConnection(connection net.Conn) net.Conn {
	b.chargeCost(handshakeCost)
	ctx, cancel := context.WithCancel(context.Background())
	return countedConnection{budgetedConnection{connection, b, ctx}, cancel}
}

func (c budgetedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	delay.Sleep(c.ctx, c.budget.chargeCost(byteCount))
	return byteCount, err
}

func (c budgetedConnection) Write(data []byte) (int, error) {
	c.budget.chargeCost(len(data))
	return c.Conn.Write(data)
}
