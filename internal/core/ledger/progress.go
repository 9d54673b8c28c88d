package ledger

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// CountMissingSupporters returns how many supporters the leading form among the first ballots on
// subject lacks for the threshold, and how many reachable replicas still owe a first ballot. Both
// are 0 unless the attempt is undecided. A node uses them to aim its hedges; no rule depends on them.
func (l *Ledger) CountMissingSupporters(subject claim.Digest) (missingCount, outstandingCount int) {
	open := l.talliesBySubject[subject]
	if open == nil || open.Input != nil {
		return 0, 0
	}
	ballots := make([]decision.Ballot, l.membership.GetSize())
	var answered replicaset.Set
	for index := range open.votes {
		if vote := &open.votes[index]; !vote.isSecond && hasReplica(open.getCastMask(), int(vote.replica)) {
			ballots[vote.replica].Form = vote.getForm()
			answered.SetMember(int(vote.replica), ballots[vote.replica].Form.Verdict != claim.NoVerdict)
		}
	}
	var grouping decision.Grouping
	grouping.Build(ballots, answered, open.policy)
	return max(0, l.rule.GetThreshold()-grouping.FindLargestWindow().Count()), bits.OnesCount64(open.getMissingMask() & l.conditions.reachableMask)
}
