package transport

import (
	"cmp"
	"context"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	messagesFieldNumber, framesFieldNumber = 1, 2
	// maxPartCost ends a part of an envelope, which bounds what is decoded ahead of the budget.
	maxPartCost = 4 << 20
)

// ComputeMessageCost returns what a message of byteCount bytes uses of its sender's PeerCostPerSecond.
func ComputeMessageCost(byteCount int, usage wire.Usage) int {
	return messageCost + byteCount + computeUsageCost(usage)
}

// decodeEnvelope passes the content of encoded to deliver in parts, each once budget covers it. That slows
// the stream of one peer alone. A message outside its bounds is charged, counted and dropped, and the stream continues,
// so a later release can add a kind of message.
func decodeEnvelope(ctx context.Context, budget *costBudget, encoded []byte, countInvalid func(), deliver func(part *wire.Envelope) error) error {
	for {
		part, cost := &wire.Envelope{}, 0
		for len(encoded) > 0 && cost < maxPartCost {
			number, _, content, rest, err := wire.ConsumeField(encoded)
			if err != nil {
				cost += len(encoded)
			}
			var usage wire.Usage
			baseCost := messageCost
			switch number {
			case messagesFieldNumber:
				part.Messages, usage = appendDecoded(part.Messages, &wire.PeerMessage{}, content, countInvalid)
			case framesFieldNumber:
				part.Frames, usage = appendDecoded(part.Frames, &wire.RelayFrame{}, content, countInvalid)
				baseCost = frameCost
			}
			encoded, cost = rest, cost+baseCost+len(content)+computeUsageCost(usage)
		}
		if !delay.Sleep(ctx, budget.chargeCost(cmp.Or(cost, messageCost))) {
			return ctx.Err()
		}
		if err := deliver(part); err != nil || len(encoded) == 0 {
			return err
		}
	}
}

func appendDecoded[Message wire.Message](messages []Message, message Message, encoded []byte, countInvalid func()) ([]Message, wire.Usage) {
	usage, err := wire.Decode(encoded, message)
	if err != nil {
		countInvalid()
		return messages, usage
	}
	return append(messages, message), usage
}
