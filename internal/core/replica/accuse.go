package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// accusationInterval keeps a replica that equivocates in every round from filling honest blocks.
const accusationInterval = 5 * time.Second

// handleConflict accuses the author of two blocks of one round, unless they come from different
// incarnations, which an honest replica with a rolled-back disk can also produce.
func (r *Replica) handleConflict(conflict consensus.Conflict) {
	if conflict.First.Incarnation != conflict.Second.Incarnation {
		r.counters.IncarnationConflicts++
		return
	}
	author := int(conflict.First.Author)
	if last, found := r.accusedAt[author]; r.ledger.IsExcluded(author) || found && r.now-last < accusationInterval {
		return
	}
	r.accusedAt[author] = r.now
	accusation := evidence.NewBlockEquivocation(conflict.First, conflict.Second)
	r.queueAccusation(accusation.Encode())
}

func (r *Replica) queueAccusation(evidence []byte) {
	r.mempool.urgent.pushItem(wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: evidence}}))
}
