package transport

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// One unit of cost is a byte, which takes about 2 ns to decrypt, copy and hash. A peer can thus use
// about a fifth of a core, and that is more than a replica ever sends to one peer.
const (
	inboundCostPerSecond = 96 << 20
	// messageCost covers one signature check.
	messageCost = 16 << 10
	// itemCost covers the two hashes that each item of a block needs.
	itemCost = 64
	// smallItemCount is the number of small items that messageCost includes.
	smallItemCount = 64
)

// inboundBudget bounds the CPU time that one peer's messages use before the replica judges them.
type inboundBudget struct{ limiter *rate.Limiter }

func newInboundBudget() inboundBudget {
	return inboundBudget{rate.NewLimiter(inboundCostPerSecond, inboundCostPerSecond)}
}

// waitForEnvelope blocks until the budget covers envelope, which slows that peer's stream alone.
func (b inboundBudget) waitForEnvelope(ctx context.Context, envelope *wire.Envelope) error {
	cost := (1+len(envelope.GetFrames()))*messageCost + envelope.SizeVT()
	for _, message := range envelope.GetMessages() {
		cost += messageCost
		// An empty item has 2 bytes, so a block of small items is charged as if all were empty.
		if encoded := message.GetBlock(); !wire.HasAtMostFields(encoded, smallItemCount+2*len(encoded)/itemCost) {
			cost += len(encoded) / 2 * itemCost
		}
	}
	for ; cost > 0; cost -= inboundCostPerSecond {
		if err := b.limiter.WaitN(ctx, min(cost, inboundCostPerSecond)); err != nil {
			return err
		}
	}
	return nil
}

// chargeHeartbeat returns the time after which the budget has covered heartbeat.
func (b inboundBudget) chargeHeartbeat(heartbeat *wire.Heartbeat) time.Duration {
	return b.limiter.ReserveN(time.Now(), messageCost+heartbeat.SizeVT()).Delay()
}
