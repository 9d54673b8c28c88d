package clustersim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/record"
)

// attemptTally follows the ballots that the canonical log states for one decision, from rules version 5. Each is checked against the signed votes.
type attemptTally struct {
	*submission
	recordIndex  uint64
	decisionTime time.Time
	// excluded holds the replicas that were excluded at the decision, and voters omits them.
	voters, excluded replicaset.Set
	// missing and verdicts are known only if hasBallots is set. A voter in neither has abstained.
	hasBallots bool
	missing    replicaset.Set
	verdicts   [cluster.MaxReplicaCount]claim.Verdict
	// opensDissent is set for an abort.
	opensDissent bool
	// mayHaveEarlierDissent is set if, at the newest record of a commit, the attempts that it repeats could give that hold.
	mayHaveEarlierDissent bool
}

func (s *simulation) addTally(decided *submission, decisionTime time.Time) {
	decision, voters := decided.decision, s.getVoters(decided.decision.MembershipEpoch)
	tally := &attemptTally{
		submission: decided, recordIndex: s.getLastRecordIndex(), decisionTime: decisionTime,
		voters: voters &^ s.log.waivers.excluded, excluded: s.findExcluded(decision),
		hasBallots: decision.Ballots != nil && (decision.IsCommit() || decision.RulesVersion >= 6),
	}
	decided.tally, s.log.tallies[tally.recordIndex] = tally, tally
	ballots := cmp.Or(decision.Ballots, &claim.Ballots{})
	for _, answer := range ballots.Answers {
		tally.verdicts[answer.Replica] = answer.First.Verdict
	}
	switch {
	case tally.hasBallots:
		tally.missing = replicaset.New(ballots.Missing...)
		s.checkEmbeddedBallots(tally)
	case decision.RulesVersion >= 6 && !decision.IsCommit():
		s.failCheck(CheckPayment, "the abort of %s embeds no ballots", decision.ClaimID)
	}
	if !decision.IsCommit() {
		tally.opensDissent = len(ballots.Answers)+len(ballots.Missing) >= 2
		s.countReached(map[CoveragePoint]bool{CoverageLoneAnswer: len(ballots.Answers) == 1})
		return
	}
	s.countReached(map[CoveragePoint]bool{
		CoverageRetryAcrossVersions: slices.ContainsFunc(listRepeatedAborts(decided), func(aborted *submission) bool { return aborted.decision.RulesVersion < decision.RulesVersion }),
	})
	if tally.hasBallots {
		s.log.openCommits = append(s.log.openCommits, tally)
	}
	s.checkPayment(tally, decision.Waived, decision.RulesVersion, decisionTime)
}

func (s *simulation) getLastRecordIndex() uint64 { return uint64(len(s.log.records) - 1) }

// checkEmbeddedBallots fails if a record invents a ballot, or omits the timely vote of an honest replica.
func (s *simulation) checkEmbeddedBallots(tally *attemptTally) {
	if tally.missing&^tally.voters != 0 {
		s.failCheck(CheckPayment, "%s lacks the ballots %b, but has the voters %b", tally.claim.ID, tally.missing, tally.voters)
	}
	for replica := range tally.voters.All() {
		if !tally.missing.Contains(replica) {
			s.checkSignedBallot(tally, replica)
		} else if vote, isCast := s.findTimelyHonestVote(tally, replica); isCast {
			s.failCheck(CheckPayment, "%s omits the vote %+v", tally.claim.ID, vote)
		}
	}
}

// checkSignedBallot fails unless replica has signed the ballot that tally has for it. A Byzantine vote that fails the checker counts as an abstention.
func (s *simulation) checkSignedBallot(tally *attemptTally, replica int) {
	votes, verdict := s.listVotes(tally.submission, replica, s.getLastRecordIndex()), tally.verdicts[replica]
	if !hasVerdict(votes, verdict) && (verdict != claim.NoVerdict || !s.isByzantine(replica) || len(votes) == 0) {
		s.failCheck(CheckPayment, "%s has the verdict %v of replica %d, which has signed %+v", tally.claim.ID, verdict, replica, votes)
	}
	if sent := tally.replies[replica][0].Verdict; !s.isByzantine(replica) && verdict != sent && verdict != claim.NoVerdict {
		s.failCheck(CheckPayment, "%s has the verdict %v of replica %d, whose model gives %v", tally.claim.ID, verdict, replica, sent)
	}
}

// findTimelyHonestVote returns a vote that the decision of tally must have counted.
func (s *simulation) findTimelyHonestVote(tally *attemptTally, replica int) (orderedVote, bool) {
	for _, vote := range s.listVotes(tally.submission, replica, tally.recordIndex) {
		if !vote.isLate && !s.isByzantine(replica) {
			return vote, true
		}
	}
	return orderedVote{}, false
}

func (s *simulation) checkLateBallots(late *record.LateBallots) {
	for _, ballot := range late.Ballots {
		tally := s.log.tallies[ballot.DecisionIndex]
		if tally == nil || !tally.missing.Contains(ballot.Replica) || tally.decision.IsCommit() && !slices.Contains(s.log.openCommits, tally) {
			s.failCheck(CheckPayment, "%+v names no open decision that lacks this ballot", ballot)
		}
		if ballot.Answer.Verdict != claim.NoVerdict {
			if err := s.admin.policies[tally.decision.PolicyDigest].Check(new(tally.claim.GetFacts()), ballot.Answer); err != nil {
				s.failCheck(CheckPayment, "the late ballot of replica %d on %s fails the checker: %v", ballot.Replica, tally.claim.ID, err)
			}
		}
		tally.missing.Remove(ballot.Replica)
		tally.verdicts[ballot.Replica] = ballot.Answer.Verdict
		s.checkSignedBallot(tally, ballot.Replica)
		isAnswerAfterAbort := !tally.decision.IsCommit() && ballot.Answer.Verdict != claim.NoVerdict
		s.countReached(map[CoveragePoint]bool{
			CoverageLateBallot: true, CoverageByzantineLateBallot: s.isByzantine(ballot.Replica), CoverageAnswerAfterAbort: isAnswerAfterAbort,
			CoverageAnswerAfterExpiry: isAnswerAfterAbort && !s.isByzantine(ballot.Replica) && tally.replies[ballot.Replica][0].Latency > s.parameters.expiry,
		})
	}
}

// listRepeatedAborts returns the directly preceding attempts that have the claim and the policy of retry.
func listRepeatedAborts(retry *submission) (aborts []*submission) {
	for _, earlier := range slices.Backward(retry.history.submissions[:retry.order]) {
		if earlier.decision == nil {
			continue
		}
		if earlier.claim.ID != retry.claim.ID || earlier.claim.Narrative != retry.claim.Narrative || earlier.decision.PolicyDigest != retry.decision.PolicyDigest {
			break
		}
		aborts = append(aborts, earlier)
	}
	return aborts
}

// ballotSource returns how the ballot of replica in attempt bears on a commit of verdict.
type ballotSource func(attempt *attemptTally, replica int, verdict claim.Verdict) ballotKind

// listBallots returns the ballots of commit, and those of the attempts that it repeats. A replica that commit excludes has none.
func (s *simulation) listBallots(commit *attemptTally, getKind ballotSource) (own, earlier []ballot) {
	listAttempt := func(attempt *attemptTally) (ballots []ballot) {
		voters := attempt.voters &^ commit.excluded
		if timing := attempt.decision.Timing; !attempt.hasBallots && !attempt.decision.IsCommit() && timing != nil && timing.Trigger == claim.Expiry {
			// Before version 6, a retry fills in the ballots that an abort lacked at its expiry.
			voters &^= replicaset.New(attempt.decision.ListMissingReplicas()...)
		}
		for replica := range voters.All() {
			family := s.log.memberships[attempt.decision.MembershipEpoch].Replicas[replica].Family
			ballots = append(ballots, ballot{replica, family, getKind(attempt, replica, commit.decision.Verdict)})
		}
		return ballots
	}
	for _, aborted := range listRepeatedAborts(commit.submission) {
		earlier = append(earlier, listAttempt(aborted.tally)...)
	}
	return listAttempt(commit), earlier
}

// getSignedKind is the ballotSource for a release. A replica agrees only if it has signed that verdict and, if it is honest, its model
// has sent it. The log can only make a ballot less favorable, by showing which of a Byzantine replica's votes has counted, or that a late one has.
func (s *simulation) getSignedKind(attempt *attemptTally, replica int, verdict claim.Verdict) ballotKind {
	timely, isTimely := s.findTimelyHonestVote(attempt, replica)
	switch {
	case isTimely && timely.verdict != verdict:
		return classifyVerdict(timely.verdict, verdict)
	case attempt.hasBallots && !attempt.missing.Contains(replica) && attempt.verdicts[replica] != verdict:
		return classifyVerdict(attempt.verdicts[replica], verdict)
	}
	votes := s.listVotes(attempt.submission, replica, s.getLastRecordIndex())
	switch {
	case hasVerdict(votes, verdict) && (s.isByzantine(replica) || attempt.replies[replica][0].Verdict == verdict):
		return agreeingBallot
	case attempt.decision.RulesVersion == 5 && !attempt.hasBallots && s.isByzantine(replica) && hasVerdict(votes, claim.NoVerdict):
		return abstainingBallot
	case !attempt.hasBallots && s.isByzantine(replica) && attempt.hasCountedRival(replica, verdict, s.listVotes(attempt.submission, replica, attempt.recordIndex)):
		return rivalBallot
	}
	return missingBallot
}

// hasCountedRival reports whether replica has signed a rival of verdict among votes, and a decision that lacks the full ballots shows
// that it has counted. A commit shows that by its timing, unless it names a waiver of replica, which may be for an abstention.
func (t *attemptTally) hasCountedRival(replica int, verdict claim.Verdict, votes []orderedVote) bool {
	isCounted := classifyVerdict(t.verdicts[replica], verdict) == rivalBallot
	if t.decision.IsCommit() {
		isCounted = !slices.Contains(t.decision.ListMissingReplicas(), replica) &&
			!slices.ContainsFunc(t.decision.Waived, func(waiver claim.Waiver) bool { return waiver.Replica == replica })
	}
	return isCounted && slices.ContainsFunc(votes, func(vote orderedVote) bool { return classifyVerdict(vote.verdict, verdict) == rivalBallot })
}

// getLoggedKind is the ballotSource for a hold, which may rest on a signed vote that has not counted yet. For a commit
// that embeds no ballots, it takes each ballot outside the supporters for a rival unless the replica is honest.
func (s *simulation) getLoggedKind(attempt *attemptTally, replica int, verdict claim.Verdict) ballotKind {
	timely, isTimely := s.findTimelyHonestVote(attempt, replica)
	switch {
	case attempt.missing.Contains(replica):
		return missingBallot
	case attempt.mayHaveLoneRival(replica, verdict):
		return unattributedBallot
	case attempt.hasBallots || !attempt.decision.IsCommit():
		return classifyVerdict(attempt.verdicts[replica], verdict)
	case isTimely:
		return classifyVerdict(timely.verdict, verdict)
	case slices.Contains(attempt.decision.Supporters, replica):
		return agreeingBallot
	case s.isByzantine(replica) && len(s.listVotes(attempt.submission, replica, attempt.recordIndex)) > 0:
		return rivalBallot
	}
	return missingBallot
}

// mayHaveLoneRival reports whether t is an abort of version 5 that has counted replica, and whose only answer is a rival of verdict.
func (t *attemptTally) mayHaveLoneRival(replica int, verdict claim.Verdict) bool {
	if t.hasBallots || t.decision.IsCommit() || slices.Contains(t.decision.ListMissingReplicas(), replica) {
		return false
	}
	explanation := t.decision.Explanation
	return explanation.Approvals+explanation.Denials == 1 && (explanation.Denials == 1) == (verdict == claim.Approve)
}

// findRivals returns the replicas whose logged answer has the other verdict.
func (t *attemptTally) findRivals() (rivals replicaset.Set) {
	for replica := range t.voters.All() {
		rivals.SetMember(replica, classifyVerdict(t.verdicts[replica], t.decision.Verdict) == rivalBallot)
	}
	return rivals
}
