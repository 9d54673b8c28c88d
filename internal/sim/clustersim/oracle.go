package clustersim

import (
	"fmt"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const answerWindow = 8500 * time.Millisecond

// findTimelyVoters returns the honest, unimpaired replicas whose models reply on decided within maxModelLatency.
func (r *timedRun) findTimelyVoters(decided *submission) (voters replicaset.Set) {
	for replica := range (allReplicas &^ r.byzantine &^ r.impaired).All() {
		voters.SetMember(replica, decided.replies[replica][0].Latency <= maxModelLatency)
	}
	return voters
}

// compareWithOracle describes each abort that would be a commit with the ballots of all timely voters.
// Byzantine ballots count as the record shows them, since their authors choose whether they are in time.
func (r *timedRun) compareWithOracle() (mismatches []string) {
	for _, entry := range r.log.entries {
		if entry.Decision == nil || entry.Decision.IsCommit() {
			continue
		}
		voters, decided := map[claim.Verdict]replicaset.Set{}, r.client.submissions[entry.Decision.ClaimDigest]
		if ballots := entry.Decision.Ballots; ballots != nil {
			for _, answer := range ballots.Answers {
				voters[answer.First.Verdict] |= 1 << answer.Replica
			}
		}
		countedCount := (voters[claim.Approve] | voters[claim.Deny]).Count()
		for replica := range r.findTimelyVoters(decided).All() {
			voters[decided.replies[replica][0].Verdict] |= 1 << replica
		}
		if approvers, deniers := voters[claim.Approve], voters[claim.Deny]; approvers.Count() >= r.getQuorum() && !r.spansFamilies(0, deniers) ||
			deniers.Count() >= r.getQuorum() && !r.spansFamilies(0, approvers) {
			mismatches = append(mismatches, fmt.Sprintf("%s: %s on %d answers, although %b approve and %b deny in time",
				entry.Decision.ClaimID, entry.Decision.AbortReason, countedCount, approvers, deniers))
		}
	}
	return mismatches
}
