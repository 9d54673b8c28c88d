package blocksync

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// An honest peer asks for a certificate or block again only if it has lost the first copy.
	repeatedBytesPerSecond, repeatedBurstBytes = 256 << 10, 4 << 20
	// servedRoundCount exceeds the rounds of a DAG.
	servedRoundCount = 256
)

// servedSlots records which certificates and blocks one peer has been sent, and limits repetitions.
// What the peer's sync requests cost is thus bounded by the growth of the DAG.
type servedSlots struct {
	// rounds is indexed by the round modulo servedRoundCount.
	rounds       [servedRoundCount]servedRound
	repeatBudget *rate.Limiter
	// answeredOwnRound is the round of the last own block before the last sync response to the peer. The
	// peer may have sent its next request before a later block arrived, so that block is not repeated.
	answeredOwnRound uint64
}

type servedRound struct {
	round                block.EpochRound
	certificates, blocks replicaset.Set
}

func newServedSlots() *servedSlots {
	return &servedSlots{repeatBudget: rate.NewLimiter(repeatedBytesPerSecond, repeatedBurstBytes)}
}

// getRound returns the record of round. All slots of a round that a later one has displaced count as sent.
func (s *servedSlots) getRound(round block.EpochRound) *servedRound {
	record := &s.rounds[round.Round%servedRoundCount]
	if round.IsBefore(record.round) {
		return &servedRound{certificates: ^replicaset.Set(0), blocks: ^replicaset.Set(0)}
	}
	if record.round != round {
		*record = servedRound{round: round}
	}
	return record
}

// admitMessage adds authors to sent, and reports whether a message of byteCount bytes for their slots
// is new or within the budget for repetitions.
func (s *servedSlots) admitMessage(now time.Duration, sent *replicaset.Set, authors replicaset.Set, byteCount int) bool {
	isNew := authors&^*sent != 0
	*sent |= authors
	return isNew || s.repeatBudget.AllowN(peering.ToLimiterTime(now), byteCount)
}
