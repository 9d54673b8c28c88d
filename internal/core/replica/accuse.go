package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// accusationInterval keeps a replica that equivocates in every round from filling honest blocks.
const accusationInterval = 5 * time.Second

// accuser turns conflicting blocks into accusations.
type accuser struct {
	// accusationTimes holds the time of the last accusation of each replica.
	accusationTimes map[int]time.Duration
}

// buildAccusations returns the evidence against the authors of two blocks of one round. It only counts
// the blocks from different incarnations, which an honest replica with a rolled-back disk can also produce.
func (a *accuser) buildAccusations(now time.Duration, conflicts []consensus.Conflict, excluded replicaset.Set) (accusations [][]byte, incarnationConflictCount uint64) {
	for _, conflict := range conflicts {
		if conflict.First.Incarnation != conflict.Second.Incarnation {
			incarnationConflictCount++
			continue
		}
		author := int(conflict.First.Author)
		if last, found := a.accusationTimes[author]; excluded.Contains(author) || found && now-last < accusationInterval {
			continue
		}
		a.accusationTimes[author] = now
		accusation := evidence.NewBlockEquivocation(conflict.First, conflict.Second)
		accusations = append(accusations, accusation.Encode())
	}
	return accusations, incarnationConflictCount
}
