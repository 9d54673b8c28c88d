package clustersim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var verdictsByName = map[string]claim.Verdict{"approve": claim.Approve, "deny": claim.Deny}

// compareWithOracle describes each decision that would differ if it had counted every honest ballot
// that a model gave, or would have given, within the answer window. Byzantine ballots count as the
// audit bundle shows them, since their authors choose whether they are in time.
func (r *timedRun) compareWithOracle() (mismatches []string) {
	source := slices.MaxFunc(r.listMachines(func(m *machine) bool { return isHonestMember(m) && isRunning(m) }), func(left, right *machine) int {
		return cmp.Compare(left.process.observed.logSize, right.process.observed.logSize)
	})
	for index, entry := range r.log.entries[:source.process.observed.logSize] {
		if entry.Decision == nil {
			continue
		}
		bundle := requireValue(source.process.GetLedger().BuildAudit(uint64(index)))
		counted := make([]claim.Verdict, r.parameters.replicaCount)
		for _, vote := range bundle.Votes {
			if !vote.Late {
				counted[vote.Replica] = verdictsByName[vote.Answer.Verdict]
			}
		}
		complete := slices.Clone(counted)
		for replica, replies := range r.client.submissions[entry.Decision.ClaimDigest].replies {
			if !(r.byzantine | r.impaired).Contains(replica) && replies[0].Latency <= maxModelLatency {
				complete[replica] = replies[0].Verdict
			}
		}
		if expected := r.computeCommittedVerdict(complete, bundle.Inputs); expected != entry.Decision.Verdict {
			mismatches = append(mismatches, fmt.Sprintf("%s: %s %s on the ballots %v, although the ballots were %v",
				entry.Decision.ClaimID, entry.Decision.Outcome, entry.Decision.AbortReason, counted, complete))
		}
	}
	return mismatches
}

// computeCommittedVerdict returns claim.NoVerdict for an abort. It restates the decision rule for
// the simulated ballots, which agree in meaning whenever they agree on the verdict.
func (s *simulation) computeCommittedVerdict(ballots []claim.Verdict, inputs verify.AuditInputs) claim.Verdict {
	for _, candidate := range []claim.Verdict{claim.Approve, claim.Deny} {
		var supporterCount, activeCount int
		rivalFamilies := map[int]bool{}
		for replica, verdict := range ballots {
			switch standing := inputs.Standings[replica]; {
			case standing == record.Excluded || verdict == claim.NoVerdict:
			case verdict == candidate && standing == record.Active:
				supporterCount, activeCount = supporterCount+1, activeCount+1
			case verdict == candidate:
				supporterCount++
			case standing == record.Active:
				rivalFamilies[replica%familyCount] = true
			}
		}
		if supporterCount >= s.getQuorum() && (len(rivalFamilies) < 2 || activeCount > s.getQuorum()+int(inputs.Caution)) {
			return candidate
		}
	}
	return claim.NoVerdict
}
