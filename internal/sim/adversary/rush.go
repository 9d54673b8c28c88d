package adversary

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// newRusher keeps the rounds at full speed with one empty batch in each, which the ledger ignores.
// Package liar makes it vote at once.
func newRusher(self identity) behavior {
	return behavior{takeItems: repeatItems(self.getConsensusConfig().MinRoundInterval, wrapBatch(&wire.SubmissionBatch{}))}
}

// repeatItems returns a function that returns items once in each interval, and otherwise nil.
func repeatItems(interval time.Duration, items ...*wire.Item) func() []*wire.Item {
	limiter := rate.NewLimiter(rate.Every(interval), 1)
	return func() []*wire.Item {
		if limiter.Allow() {
			return items
		}
		return nil
	}
}

func wrapBatch(batch *wire.SubmissionBatch) *wire.Item {
	return &wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}}
}
