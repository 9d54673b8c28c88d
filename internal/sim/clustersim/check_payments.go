package clustersim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/record"
)

// This file restates when a commit may be owed, for simulated ballots, which agree whenever their verdicts do.

// commitTally follows the ballots of one commit through the canonical log.
type commitTally struct {
	*submission
	recordIndex  uint64
	decisionTime time.Time
	// A commit that embeds no ballots has its rivals in missing.
	missing, rivals replicaset.Set
	isOpen          bool
	// abstainers and verdicts cover the ballots that the log has.
	abstainers replicaset.Set
	verdicts   [cluster.MaxReplicaCount]claim.Verdict
}

// waiverState holds the waivers that the canonical log has put in force.
type waiverState struct {
	byAdmin, withDissent, excluded replicaset.Set
}

func (s *submission) isWaiting() bool { return s.effective.Hold == claim.AwaitingBallots }

// isOwed reports whether the commit has set the total of its history, which a denial does too.
func (s *submission) isOwed() bool {
	_, isSet := s.effective.GetProposedCents()
	return isSet && s.effective.Hold == ""
}

func (s *submission) followsWaitingCommit() bool {
	return slices.ContainsFunc(s.history.submissions[:s.order], (*submission).isWaiting)
}

// findHonestRivals returns the honest replicas whose models give the other verdict than decided has, whether or not they have voted.
func (s *simulation) findHonestRivals(decided *submission) (rivals replicaset.Set) {
	for index := range s.getVoters(decided.decision.MembershipEpoch).All() {
		replies := decided.replies[index]
		rivals.SetMember(index, !s.isByzantine(index) && replies[0].Verdict != claim.NoVerdict && replies[0].Verdict != decided.decision.Verdict)
	}
	return rivals
}

func (s *simulation) addCommitTally(decided *submission, decisionTime time.Time) {
	added := &commitTally{submission: decided, recordIndex: uint64(len(s.log.records) - 1), decisionTime: decisionTime, isOpen: decided.decision.IsOpen()}
	if added.isOpen {
		s.countRecordedBallots(added)
		s.log.openCommits = append(s.log.openCommits, added)
	} else {
		committee := s.getVoters(decided.decision.MembershipEpoch)
		added.missing = committee &^ replicaset.New(decided.decision.Supporters...) &^ s.signed.abstainers[decided.subject]
	}
	s.checkPayment(added, decided.decision.Waived, decisionTime)
}

func (s *simulation) addAbortTally(decided *submission) {
	added := &commitTally{submission: decided, recordIndex: uint64(len(s.log.records) - 1)}
	s.countRecordedBallots(added)
	s.log.aborts = append(s.log.aborts, added)
}

func (s *simulation) countRecordedBallots(tally *commitTally) {
	ballots := cmp.Or(tally.decision.Ballots, &claim.Ballots{})
	tally.missing = replicaset.New(ballots.Missing...)
	tally.abstainers = s.getVoters(tally.decision.MembershipEpoch) &^ tally.missing
	for _, waiver := range tally.decision.Waived {
		tally.abstainers.SetMember(waiver.Replica, tally.abstainers.Contains(waiver.Replica) && waiver.Cause != claim.WaivedByExclusion)
	}
	for _, answer := range ballots.Answers {
		s.countBallot(tally, answer.Replica, answer.First.Verdict)
	}
}

// mergeAborts returns the replicas that owe a ballot, have abstained or have given the other verdict in an earlier attempt of retry.
func (s *simulation) mergeAborts(retry *submission) (missing, abstainers, rivals replicaset.Set) {
	for _, aborted := range s.log.aborts {
		if aborted.claim.ID == retry.claim.ID {
			missing, abstainers = missing|aborted.missing, abstainers|aborted.abstainers
			for replica, verdict := range aborted.verdicts {
				rivals.SetMember(replica, rivals.Contains(replica) || verdict != claim.NoVerdict && verdict != retry.decision.Verdict)
			}
		}
	}
	return missing, abstainers, rivals
}

func (s *simulation) countBallot(tally *commitTally, replica int, verdict claim.Verdict) {
	if !s.isByzantine(replica) && verdict != tally.replies[replica][0].Verdict &&
		(verdict != claim.NoVerdict || !s.signed.abstainers[tally.subject].Contains(replica)) {
		s.failCheck(CheckPayment, "%s has the verdict %v of replica %d, whose model gives %v", tally.claim.ID, verdict, replica, tally.replies[replica][0].Verdict)
	}
	tally.missing.Remove(replica)
	tally.abstainers.SetMember(replica, verdict == claim.NoVerdict)
	tally.verdicts[replica] = verdict
	tally.rivals.SetMember(replica, verdict != claim.NoVerdict && verdict != tally.decision.Verdict)
}

func (s *simulation) findOpenCommit(matches func(*commitTally) bool, source any) *commitTally {
	candidates := slices.Concat(s.log.openCommits, s.log.aborts)
	index := slices.IndexFunc(candidates, matches)
	if index < 0 {
		s.failCheck(CheckPayment, "%+v names no open commit", source)
	}
	return candidates[index]
}

func (s *simulation) checkLateBallots(late *record.LateBallots) {
	for _, ballot := range late.Ballots {
		tally := s.findOpenCommit(func(t *commitTally) bool { return t.recordIndex == ballot.DecisionIndex }, ballot)
		if !tally.missing.Contains(ballot.Replica) {
			s.failCheck(CheckPayment, "%s gets a late ballot of replica %d, which is not missing", tally.claim.ID, ballot.Replica)
		}
		if ballot.Answer.Verdict != claim.NoVerdict {
			if err := s.admin.policies[tally.decision.PolicyDigest].Check(new(tally.claim.GetFacts()), ballot.Answer); err != nil {
				s.failCheck(CheckPayment, "the late ballot of replica %d on %s fails the checker: %v", ballot.Replica, tally.claim.ID, err)
			}
		}
		s.countBallot(tally, ballot.Replica, ballot.Answer.Verdict)
		s.countReached(map[CoveragePoint]bool{CoverageLateBallot: true, CoverageByzantineLateBallot: s.isByzantine(ballot.Replica)})
	}
}

func (s *simulation) checkFinalization(finalized *record.Finalization, recordTime time.Time) {
	tally := s.findOpenCommit(func(t *commitTally) bool {
		return t.claim.ID == finalized.ClaimID && t.decision.Sequence == finalized.DecisionSequence
	}, *finalized)
	if tally.history.decidedCount++; finalized.Sequence != tally.history.decidedCount {
		s.failCheck(CheckOrder, "the finalization of %s has sequence %d; expected %d", finalized.ClaimID, finalized.Sequence, tally.history.decidedCount)
	}
	s.countReached(map[CoveragePoint]bool{CoverageFinalization: true, CoverageQueuedFinalization: !tally.isWaiting()})
	tally.effective = finalized.ApplyTo(*tally.decision)
	certified, final := tally.decision.GetForm(), tally.effective.GetForm()
	if tally.isWaiting() || final.Verdict != certified.Verdict || tally.decision.PayoutCents != nil && final.PayoutCents != certified.PayoutCents {
		s.failCheck(CheckPayment, "the finalization of %s has %+v and the hold %q; the commit has %+v", finalized.ClaimID, final, finalized.Hold, certified)
	}
	if !finalized.Open {
		s.log.openCommits = slices.DeleteFunc(s.log.openCommits, func(t *commitTally) bool { return t == tally })
	}
	s.checkPayment(tally, finalized.Waived, recordTime)
	s.checkHold(tally.submission)
}

// checkPayment judges the hold that a decision or finalization with waivers has given tally at recordTime.
func (s *simulation) checkPayment(tally *commitTally, waivers []claim.Waiver, recordTime time.Time) {
	timeout, inForce, epoch := s.parameters.releaseTimeout, s.log.waivers, tally.decision.MembershipEpoch
	hasTimedOut := timeout != 0 && recordTime.Sub(tally.decisionTime) >= timeout
	var waived, waivedDissenters replicaset.Set
	for _, waiver := range waivers {
		if !map[claim.WaiverCause]bool{
			claim.WaivedByAdmin: inForce.byAdmin.Contains(waiver.Replica), claim.WaivedWithDissent: inForce.withDissent.Contains(waiver.Replica),
			claim.WaivedByExclusion: s.log.everExcluded.Contains(waiver.Replica), claim.WaivedByTimeout: hasTimedOut,
			claim.WaivedByRemoval: s.getMembership().Replicas[waiver.Replica].Role == cluster.Removed,
		}[waiver.Cause] {
			s.failCheck(CheckPayment, "%s names the waiver %+v, which is not in force", tally.claim.ID, waiver)
		}
		waived.SetMember(waiver.Replica, waiver.Cause != claim.WaivedByTimeout || tally.rivals&^inForce.withDissent == 0)
		waivedDissenters.SetMember(waiver.Replica, waiver.Cause == claim.WaivedWithDissent)
	}
	rivals, outstanding := tally.rivals&^waivedDissenters, tally.missing&^waived
	// The tally of a retry also has the rivals of its aborts.
	missingEarlier, abstainedEarlier, _ := s.mergeAborts(tally.submission)
	mayBeDisputed := s.spansFamilies(epoch, rivals|outstanding|tally.abstainers&^waived) || tally.claim.Attempt > 1 && tally.missing|missingEarlier != 0
	isJustified, hasOwnHold := map[claim.Hold]bool{
		claim.AwaitingBallots: tally.isOpen && (mayBeDisputed || tally.followsWaitingCommit()),
		claim.MissingBallots:  (mayBeDisputed || tally.missing != 0 && tally.abstainers != 0) && hasTimedOut,
		claim.Abstentions: tally.abstainers&^waived != 0 && s.spansFamilies(epoch, rivals|tally.abstainers&^waived) || abstainedEarlier != 0 ||
			tally.claim.Attempt > 1 && tally.abstainers != 0,
		claim.LateDissent:       s.spansFamilies(epoch, rivals),
		claim.DiscountedDissent: s.spansFamilies(epoch, rivals),
	}[tally.effective.Hold]
	switch {
	case hasOwnHold && !isJustified:
		s.failCheck(CheckPayment, "%s has the hold %q with the rivals %b and the outstanding ballots %b", tally.claim.ID, tally.effective.Hold, rivals, outstanding)
	case !tally.isWaiting() && tally.followsWaitingCommit():
		s.failCheck(CheckPayment, "%s does not wait for an earlier commit of its history", tally.claim.ID)
	case hasOwnHold:
		s.countCoverage(CoveragePoint(tally.effective.Hold), 1)
	case s.spansFamilies(epoch, rivals|outstanding):
		s.failCheck(CheckPayment, "%s is released with the rivals %b and the outstanding ballots %b", tally.claim.ID, rivals, outstanding)
	case s.spansFamilies(epoch, s.findHonestRivals(tally.submission)&^waived&^s.signed.abstainers[tally.subject]):
		s.failCheck(CheckPayment, "%s is released although the honest replicas %b dispute it", tally.claim.ID, s.findHonestRivals(tally.submission))
	case tally.isOpen && s.spansFamilies(epoch, tally.rivals|tally.missing):
		for _, waiver := range waivers {
			s.countCoverage(releasePrefix+CoveragePoint(waiver.Cause), 1)
		}
	}
}

func (w *waiverState) applyCommand(command record.AdminCommand) {
	switch action := command.Action; action {
	case record.ActionAddWaiver, record.ActionAddDissentWaiver, record.ActionRemoveWaiver:
		w.byAdmin.SetMember(command.Replica, action == record.ActionAddWaiver)
		w.withDissent.SetMember(command.Replica, action == record.ActionAddDissentWaiver)
	case record.ActionReinstateReplica, record.ActionReplaceReplica:
		w.excluded.Remove(command.Replica)
	default:
	}
}

// findWaitingDefect describes an open commit that lacks the ballot of one of voters, or that waits without
// a cause. It returns "" if there is none.
func (s *simulation) findWaitingDefect(voters []*machine) string {
	inForce, removed := s.log.waivers, s.getMembership().GetRemoved()
	for _, tally := range s.log.openCommits {
		epoch := tally.decision.MembershipEpoch
		for _, m := range voters {
			if tally.missing.Contains(m.index) && tally.replies[m.index][0].Latency != infiniteLatency {
				return fmt.Sprintf("the open commit of %s lacks the ballot of %v", tally.claim.ID, m)
			}
		}
		missingEarlier, _, _ := s.mergeAborts(tally.submission)
		waived := inForce.byAdmin | inForce.withDissent | inForce.excluded | removed
		outstanding := (tally.missing | missingEarlier) &^ waived
		mayBeDisputed := outstanding != 0 && (tally.claim.Attempt > 1 || s.spansFamilies(epoch, tally.rivals&^inForce.withDissent|outstanding|tally.abstainers&^waived))
		if tally.isWaiting() && !tally.followsWaitingCommit() && (!mayBeDisputed || s.parameters.releaseTimeout != 0) {
			return fmt.Sprintf("%s still waits with the rivals %b and the outstanding ballots %b", tally.claim.ID, tally.rivals, outstanding)
		}
	}
	return ""
}
