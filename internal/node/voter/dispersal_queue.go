package voter

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/node/rationale"
)

// disperseInOrder stores text. Beyond backpressure.Limits.DispersalLimit, the ballot with the earliest dueTime
// goes first. A slow reply would otherwise queue behind the votes on later claims until its own claim expires.
func (v *Voter) disperseInOrder(ctx context.Context, dueTime time.Time, text []byte) (rationale.Locator, error) {
	v.mutex.Lock()
	request := v.dispersals.requestSlot(0, dueTime.Sub(v.startTime))
	v.mutex.Unlock()
	defer func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.dispersals.withdrawRequest(0, request)
	}()
	if request != nil {
		select {
		case <-request.granted:
		case <-ctx.Done():
			return rationale.Locator{}, ctx.Err()
		}
	}
	return v.config.Disperser.Disperse(rationale.WithDueTime(ctx, dueTime), text)
}
