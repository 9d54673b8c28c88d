package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// One unit of cost is a byte, which takes about 2 ns to decrypt, copy and hash.
const (
	// PeerCostPerSecond is about a fifth of a core, and more than a replica ever sends to one peer's mesh.
	PeerCostPerSecond = 96 << 20
	// callerCostPerSecond allows a key 10,000 calls a second to one node, which take about half a core.
	callerCostPerSecond = 160 << 20
	// replyCostPerSecond bounds what one server sends to one client.
	replyCostPerSecond  = 64 << 20
	connectionBurstCost = 32 << 20

	handshakeCost = 256 << 10
	callCost      = 16 << 10
	replyCost     = 4 << 10
	// messageCost covers one signature check.
	messageCost = 20 << 10
	// frameCost covers the receipt of a relay frame. Its path in a frameInbox pays for the rest.
	frameCost = 2 << 10
	// elementCost covers an allocation, or the two hashes that an item of a block needs.
	elementCost = 128
	// documentCost covers the signature checks that a JSON document can cause before it proves invalid.
	documentCost     = 256 << 10
	documentByteCost = 8
)

// computeUsageCost charges signatures for two documents: a loss acceptance, and the first invalid certificate of a list.
func computeUsageCost(usage wire.Usage) int {
	return usage.ElementCount*elementCost + min(usage.DocumentCount, 2)*documentCost + usage.DocumentBytes*documentByteCost
}

// costBudget bounds the CPU time that one sender uses.
type costBudget struct{ limiter *rate.Limiter }

func newCostBudget(costPerSecond rate.Limit, burstCost int) *costBudget {
	return &costBudget{rate.NewLimiter(costPerSecond, burstCost)}
}

// chargeCost returns the time after which the budget has no debt.
func (b *costBudget) chargeCost(cost int) time.Duration {
	now := time.Now()
	for ; cost > b.limiter.Burst(); cost -= b.limiter.Burst() {
		b.limiter.ReserveN(now, b.limiter.Burst())
	}
	return b.limiter.ReserveN(now, cost).DelayFrom(now)
}

// callerBudgets holds the budget of each key over all its connections.
type callerBudgets struct {
	// budgets maps each authorized key that has connected to a *costBudget.
	budgets sync.Map
}

func (b *callerBudgets) getBudget(key ed25519.PublicKey) *costBudget {
	budget, exists := b.budgets.Load(string(key))
	if !exists {
		budget, _ = b.budgets.LoadOrStore(string(key), newCostBudget(callerCostPerSecond, connectionBurstCost))
	}
	return budget.(*costBudget)
}

// budgetedReader is read only while its budget has no debt. A refusal of the surplus messages would
// cost nearly as much as serving them.
type budgetedReader struct {
	net.Conn
	budget *costBudget
	// ctx ends when the connection is closed.
	ctx context.Context
}

func (b *costBudget) wrapConnection(connection net.Conn) net.Conn {
	b.chargeCost(handshakeCost)
	ctx, cancel := context.WithCancel(context.Background())
	return countedConnection{budgetedReader{connection, b, ctx}, cancel}
}

func (c budgetedReader) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	delay.Sleep(c.ctx, c.budget.chargeCost(byteCount))
	return byteCount, err
}

// chargedWriter charges what is written to the budget of the receiver, which has asked for it.
type chargedWriter struct {
	net.Conn
	budget *costBudget
}

func (c chargedWriter) Write(data []byte) (int, error) {
	c.budget.chargeCost(len(data))
	return c.Conn.Write(data)
}
