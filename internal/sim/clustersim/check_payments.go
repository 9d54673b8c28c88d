package clustersim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/record"
)

// waiverState holds the waivers that the canonical log has put in force.
type waiverState struct {
	byAdmin, withDissent, excluded, removed replicaset.Set
	// replaced holds the replicas whose keys the current commit replaces.
	replaced replicaset.Set
	// removedBeforeVersion6 holds the replicas whose removal has ended their exclusion, if they had one.
	removedBeforeVersion6 replicaset.Set
}

// applyEndedEpoch follows the last record. A removal takes effect after its commit.
func (s *simulation) applyEndedEpoch() {
	if w := &s.log.waivers; s.log.commitStarts[uint64(len(s.log.records))] {
		w.replaced, w.removed = 0, s.getMembership().GetRemoved()
		if s.log.rulesVersion < 6 {
			w.removedBeforeVersion6 = w.removed
		}
	}
}

// findExcluded returns the replicas whose ballots decision omits in all attempts. Only under version 6 does an exclusion outlast a removal.
func (s *simulation) findExcluded(decision *claim.Decision) replicaset.Set {
	ended := s.log.waivers.removedBeforeVersion6
	if decision.RulesVersion < 6 {
		ended = s.log.waivers.removed
	}
	return s.log.waivers.excluded &^ (ended &^ s.getVoters(decision.MembershipEpoch))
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

func (s *simulation) checkFinalization(finalized *record.Finalization, recordTime time.Time) {
	index := slices.IndexFunc(s.log.openCommits, func(t *attemptTally) bool {
		return t.claim.ID == finalized.ClaimID && t.decision.Sequence == finalized.DecisionSequence
	})
	if index < 0 {
		s.failCheck(CheckPayment, "%+v names no open commit", *finalized)
	}
	tally := s.log.openCommits[index]
	if tally.history.decidedCount++; finalized.Sequence != tally.history.decidedCount {
		s.failCheck(CheckOrder, "the finalization of %s has sequence %d; expected %d", finalized.ClaimID, finalized.Sequence, tally.history.decidedCount)
	}
	s.countReached(map[CoveragePoint]bool{
		CoverageFinalization: true, CoverageQueuedFinalization: !tally.isWaiting(),
		CoverageFinalizationAcrossVersions: finalized.RulesVersion > tally.decision.RulesVersion,
	})
	tally.effective = finalized.ApplyTo(*tally.decision)
	certified, final := tally.decision.GetForm(), tally.effective.GetForm()
	if tally.isWaiting() || final.Verdict != certified.Verdict || tally.decision.PayoutCents != nil && final.PayoutCents != certified.PayoutCents {
		s.failCheck(CheckPayment, "the finalization of %s has %+v and the hold %q; the commit has %+v", finalized.ClaimID, final, finalized.Hold, certified)
	}
	if !finalized.Open {
		s.log.openCommits = slices.Delete(s.log.openCommits, index, index+1)
	}
	s.checkPayment(tally, finalized.Waived, finalized.RulesVersion, recordTime)
	s.checkHold(tally.submission)
}

// buildRuleInForce returns the rule for tally with every waiver that the canonical log has put in force, and without the timeout.
func (s *simulation) buildRuleInForce(tally *attemptTally, rulesVersion uint32) paymentRule {
	inForce := s.log.waivers
	return paymentRule{
		waived:            inForce.byAdmin | inForce.withDissent | inForce.excluded | inForce.removed,
		waivedWithDissent: inForce.withDissent, ignoresAbstentions: rulesVersion < 6, threshold: s.computeThreshold(tally.decision.MembershipEpoch),
	}
}

// buildNamedRule returns the rule for tally with only the waivers that its record names, each of which must be in force.
func (s *simulation) buildNamedRule(tally *attemptTally, waivers []claim.Waiver, rulesVersion uint32, mayHaveTimedOut bool) paymentRule {
	rule, inForce := s.buildRuleInForce(tally, rulesVersion), s.log.waivers
	rule.waived, rule.waivedWithDissent = 0, 0
	for _, waiver := range waivers {
		if !map[claim.WaiverCause]bool{
			claim.WaivedByAdmin: inForce.byAdmin.Contains(waiver.Replica), claim.WaivedWithDissent: inForce.withDissent.Contains(waiver.Replica),
			claim.WaivedByExclusion: (inForce.excluded | tally.excluded).Contains(waiver.Replica), claim.WaivedByTimeout: mayHaveTimedOut,
			claim.WaivedByRemoval: inForce.removed.Contains(waiver.Replica),
		}[waiver.Cause] {
			s.failCheck(CheckPayment, "%s names the waiver %+v, which is not in force", tally.claim.ID, waiver)
		}
		rule.waived.SetMember(waiver.Replica, waiver.Cause != claim.WaivedByTimeout)
		rule.waivedWithDissent.SetMember(waiver.Replica, waiver.Cause == claim.WaivedWithDissent)
		rule.hasTimedOut = rule.hasTimedOut || waiver.Cause == claim.WaivedByTimeout
	}
	return rule
}

// checkPayment judges the hold that a decision or finalization of rulesVersion, with waivers, has given tally at recordTime.
func (s *simulation) checkPayment(tally *attemptTally, waivers []claim.Waiver, rulesVersion uint32, recordTime time.Time) {
	// The timeout counts no more than the record time does.
	mayHaveTimedOut := s.parameters.releaseTimeout != 0 && recordTime.Sub(tally.decisionTime) >= s.parameters.releaseTimeout
	named := s.buildNamedRule(tally, waivers, rulesVersion, mayHaveTimedOut)
	justifiedHolds := s.listJustifiedHolds(tally, s.buildRuleInForce(tally, rulesVersion), mayHaveTimedOut)
	tally.mayHaveEarlierDissent = slices.Contains(justifiedHolds, claim.EarlierDissent)
	switch hold := tally.effective.Hold; {
	case tally.followsWaitingCommit() && !tally.isWaiting():
		s.failCheck(CheckPayment, "%s does not wait for an earlier commit of its history", tally.claim.ID)
	case tally.followsWaitingCommit():
	case slices.Contains(ballotHolds, hold):
		if own, earlier := s.listBallots(tally, s.getLoggedKind); !tally.hasBallots || !slices.Contains(justifiedHolds, hold) {
			s.failCheck(CheckPayment, "%s has the hold %q, expected one of %q for the ballots %v after %v", tally.claim.ID, hold, justifiedHolds, own, earlier)
		}
		s.countCoverage(CoveragePoint(hold), 1)
	default:
		s.checkRelease(tally, named, waivers)
	}
}

// ballotHolds follow from the ballots alone.
var ballotHolds = []claim.Hold{claim.AwaitingBallots, claim.MissingBallots, claim.LateDissent, claim.DiscountedDissent, claim.Abstentions}

// listJustifiedHolds returns the holds that the logged ballots of tally can have.
func (s *simulation) listJustifiedHolds(tally *attemptTally, rule paymentRule, mayHaveTimedOut bool) (holds []claim.Hold) {
	own, earlier := s.listBallots(tally, s.getLoggedKind)
	for index, logged := range earlier {
		if logged.kind == unattributedBallot && rule.waived.Contains(logged.replica) {
			earlier[index].kind = rivalBallot
		} else if logged.kind == unattributedBallot {
			earlier[index].kind = abstainingBallot
		}
	}
	for _, rule.hasTimedOut = range []bool{false, mayHaveTimedOut} {
		switch {
		case rule.ignoresAbstentions && len(earlier) > 0:
			holds = append(holds, rule.findHold(own, nil), claim.EarlierDissent, rule.getWaitingHold())
		case tally.hasBallots:
			holds = append(holds, rule.findHold(own, earlier))
		default:
			// own is only an estimate, which may take abstentions for rivals. checkRelease tests whether those ballots confirm the commit.
			holds = append(holds, rule.findRetryHold(own, earlier))
		}
	}
	if slices.Contains(holds, claim.LateDissent) {
		holds = append(holds, claim.DiscountedDissent)
	}
	return holds
}

// checkRelease fails unless the signed votes, the models' replies and the waivers of rule allow tally the hold of its history, or none.
func (s *simulation) checkRelease(tally *attemptTally, rule paymentRule, waivers []claim.Waiver) {
	own, earlier := s.listBallots(tally, s.getSignedKind)
	if tally.effective.Hold == claim.EarlierDissent {
		s.countRetryCoverage(tally, earlier)
		earlier = nil
	}
	if rule.ignoresAbstentions {
		// Version 5 only tests the answers of each abort, and its records name no waiver of a former voter.
		rule.waivedWithDissent |= s.log.waivers.withDissent &^ s.getVoters(tally.decision.MembershipEpoch)
		for _, aborted := range listRepeatedAborts(tally.submission) {
			if ballots, _ := s.listBallots(aborted.tally, func(attempt *attemptTally, replica int, _ claim.Verdict) ballotKind {
				if tally.excluded.Contains(replica) {
					return missingBallot
				}
				return s.getSignedKind(attempt, replica, tally.decision.Verdict)
			}); earlier != nil && rule.canContest(ballots, rivalBallot) {
				s.failCheck(CheckPayment, "%s is released after an abort with the ballots %v", tally.claim.ID, ballots)
			}
		}
		earlier = nil
	}
	if hold := rule.findHold(own, earlier); hold != "" {
		s.failCheck(CheckPayment, "%s is released, expected the hold %q for the signed ballots %v after %v and the waivers %v", tally.claim.ID, hold, own, earlier, waivers)
	}
	s.countReached(map[CoveragePoint]bool{CoverageReleasedRetry: earlier != nil})
	if unwaived := (paymentRule{threshold: rule.threshold}); tally.hasBallots && unwaived.findHold(own, earlier) != "" {
		for _, waiver := range waivers {
			s.countCoverage(releasePrefix+CoveragePoint(waiver.Cause), 1)
		}
	}
}

// countRetryCoverage takes a commit that is held for earlier dissent, with the ballots of the attempts that it repeats.
func (s *simulation) countRetryCoverage(tally *attemptTally, earlier []ballot) {
	aborts := listRepeatedAborts(tally.submission)
	s.countReached(map[CoveragePoint]bool{
		CoverageDisputedRetry:        tally.mayHaveEarlierDissent,
		CoverageRetryOfSeveralAborts: tally.mayHaveEarlierDissent && len(aborts) > 1,
		CoverageRemovedDissenter:     collectAuthors(earlier, rivalBallot)&s.getMembership().GetRemoved() != 0,
	})
}

func (w *waiverState) applyCommand(command record.AdminCommand) {
	switch action := command.Action; action {
	case record.ActionAddWaiver, record.ActionAddDissentWaiver, record.ActionRemoveWaiver:
		w.byAdmin.SetMember(command.Replica, action == record.ActionAddWaiver)
		w.withDissent.SetMember(command.Replica, action == record.ActionAddDissentWaiver)
	case record.ActionReplaceReplica:
		w.excluded.Remove(command.Replica)
		w.replaced.Add(command.Replica)
	case record.ActionReinstateReplica:
		w.excluded.Remove(command.Replica)
	default:
	}
}

// findWaitingDefect describes an open commit that lacks the ballot of one of voters, or that waits without
// a cause. It returns "" if there is none.
func (s *simulation) findWaitingDefect(voters []*machine) string {
	s.applyEndedEpoch()
	for _, tally := range s.log.openCommits {
		for _, attempt := range append(listRepeatedAborts(tally.submission), tally.submission) {
			for _, m := range voters {
				if attempt.tally.missing.Contains(m.index) && attempt.replies[m.index][0].Latency != infiniteLatency {
					return fmt.Sprintf("attempt %d of the open commit of %s lacks the ballot of %v", attempt.claim.Attempt, tally.claim.ID, m)
				}
			}
		}
		holds := s.listJustifiedHolds(tally, s.buildRuleInForce(tally, s.log.rulesVersion), false)
		if tally.isWaiting() && !tally.followsWaitingCommit() && (s.parameters.releaseTimeout != 0 || !slices.Contains(holds, claim.AwaitingBallots)) {
			own, earlier := s.listBallots(tally, s.getLoggedKind)
			return fmt.Sprintf("%s still waits with the ballots %v after %v", tally.claim.ID, own, earlier)
		}
	}
	return ""
}
