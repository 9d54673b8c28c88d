package clustersim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const answerWindow = 8500 * time.Millisecond

var verdictsByName = map[string]claim.Verdict{"approve": claim.Approve, "deny": claim.Deny}

// ballotPair holds one replica's first and second verdict. An absent ballot equals an abstention.
type ballotPair [2]claim.Verdict

func (p ballotPair) String() string { return fmt.Sprintf("%c%c", "-AD"[p[0]], "-AD"[p[1]]) }

// compareWithOracle describes each decision that would differ if it had counted every honest ballot
// that a model gave, or would have given, within the answer window. Byzantine ballots count as the
// audit bundle shows them, since their authors choose whether they are in time. It also sets
// submission.mayExpire and submission.hasExpired.
func (r *timedRun) compareWithOracle() (mismatches []string) {
	sources := r.listMachines(func(m *machine) bool {
		return isHonestMember(m) && isRunning(m) && m.process.GetLedger().NextArchiveRequest() == nil
	})
	source := slices.MaxFunc(sources, func(left, right *machine) int {
		return cmp.Compare(left.process.observed.logSize, right.process.observed.logSize)
	}).process
	for index, entry := range r.log.entries[:source.observed.logSize] {
		if entry.Decision == nil {
			continue
		}
		bundle := verify.NewAuditBundle(requireValue(source.GetLedger().GetView().ReadAudit(uint64(index))))
		counted := make([]ballotPair, r.parameters.replicaCount)
		for ballot, votes := range [][]verify.AuditVote{bundle.Votes, bundle.SecondVotes} {
			for _, vote := range votes {
				if !vote.Late {
					counted[vote.Replica][ballot] = verdictsByName[vote.Answer.Verdict]
				}
			}
		}
		decided := r.client.submissions[entry.Decision.ClaimDigest]
		complete := r.addTimelyBallots(slices.Clone(counted), decided)
		decided.hasExpired = bundle.Inputs.Expired
		decided.mayExpire = r.lacksTimelyQuorum(complete, decided) && r.hasLateHonestBallot(decided)
		if expected := r.computeCommittedVerdict(complete, bundle.Inputs); expected != entry.Decision.Verdict || entry.Decision.Outcome == claim.VerdictCommit {
			mismatches = append(mismatches, fmt.Sprintf("%s: %s %s on the ballots %v, although the ballots were %v",
				entry.Decision.ClaimID, entry.Decision.Outcome, entry.Decision.AbortReason, counted, complete))
		}
	}
	return mismatches
}

func (r *timedRun) addTimelyBallots(ballots []ballotPair, decided *submission) []ballotPair {
	timely := allReplicas &^ r.byzantine &^ r.impaired
	for replica := range timely.All() {
		if first := decided.replies[replica][0]; first.Latency <= answerWindow {
			ballots[replica][0] = first.Verdict
		}
	}
	return ballots
}

// hasLateHonestBallot reports whether an honest model was still working on a ballot at the end of the
// window.
func (r *timedRun) hasLateHonestBallot(decided *submission) bool {
	finishedCount := 0
	for replica := range (allReplicas &^ r.byzantine &^ r.impaired).All() {
		first, second, times := decided.replies[replica][0], decided.replies[replica][1], decided.requestTimes[replica]
		if first.Latency <= answerWindow && (times[1] == 0 || times[1]+second.Latency <= times[0]+answerWindow) {
			finishedCount++
		}
	}
	return finishedCount < r.getQuorum()
}

// lacksTimelyQuorum reports whether some honest replica has no answer within the window, so that the
// honest answers alone are no quorum.
func (r *timedRun) lacksTimelyQuorum(ballots []ballotPair, decided *submission) bool {
	answerCount := 0
	for replica := range (allReplicas &^ r.byzantine).All() {
		first, second, times := decided.replies[replica][0], decided.replies[replica][1], decided.requestTimes[replica]
		if ballots[replica][0] != claim.NoVerdict && first.Latency <= answerWindow ||
			ballots[replica][1] != claim.NoVerdict && times[1]+second.Latency <= times[0]+answerWindow {
			answerCount++
		}
	}
	return answerCount < r.getQuorum()
}

// computeCommittedVerdict returns claim.NoVerdict for an abort. It restates the decision rule for
// the simulated ballots, which agree in meaning whenever they agree on the verdict.
func (s *simulation) computeCommittedVerdict(ballots []ballotPair, inputs verify.AuditInputs) claim.Verdict {
	for candidate, rival := range map[claim.Verdict]claim.Verdict{claim.Approve: claim.Deny, claim.Deny: claim.Approve} {
		var supporterCount, settlingCount int
		var rivals []int
		isContested := false
		for replica, pair := range ballots {
			standing := inputs.Standings[replica]
			if standing != record.Excluded && cmp.Or(pair[1], pair[0]) == candidate {
				supporterCount++
			}
			if standing == record.Active && slices.Contains(pair[:], rival) {
				isContested = isContested || slices.ContainsFunc(rivals, func(other int) bool {
					return other%familyCount != replica%familyCount && !slices.Contains(inputs.CorrelatedPairs, [2]int{other, replica})
				})
				rivals = append(rivals, replica)
			} else if standing == record.Active && pair[0] == candidate {
				settlingCount++
			}
		}
		if supporterCount >= s.getQuorum() && (!isContested || settlingCount > s.getQuorum()+int(inputs.Caution)) {
			return candidate
		}
	}
	return claim.NoVerdict
}
