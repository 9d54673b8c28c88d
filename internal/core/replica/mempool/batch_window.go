package mempool

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
)

const (
	// targetRoundDelay is half of the time between two rounds from which the voting timers stop.
	targetRoundDelay = time.Second
	// minBatchWindowBytes lets each entry node order the peak load in rounds of targetRoundDelay.
	minBatchWindowBytes = 16 << 10
)

// batchWindow limits the client batches of a block to the bytes that recently took targetRoundDelay to order.
// A block otherwise holds all that arrived during the previous round, so on a link that is slower than the
// load each round lasts a multiple of the one before. The zero value has no limit.
type batchWindow struct {
	byteLimit int
	// usedBytes is the size of the batches in the newest block.
	usedBytes int
}

func (w *batchWindow) isFull() bool { return w.byteLimit > 0 && w.usedBytes >= w.byteLimit }

// StartBlock takes the time from the proposal of the previous block to the quorum of its round. That
// roundDelay is not positive if the round was already complete.
func (w *batchWindow) startBlock(roundDelay time.Duration) {
	if roundDelay > 0 {
		provenBytes := int(min(time.Duration(w.usedBytes)*targetRoundDelay/roundDelay, block.MaxPayloadBytes))
		if roundDelay > targetRoundDelay/2 {
			w.byteLimit = max(minBatchWindowBytes, provenBytes)
		} else if w.byteLimit > 0 {
			w.byteLimit = max(w.byteLimit, provenBytes)
		}
	}
	w.usedBytes = 0
}
