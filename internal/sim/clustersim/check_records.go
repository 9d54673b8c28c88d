package clustersim

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func (s *simulation) checkDecision(decision *claim.Decision, recordTime time.Time) {
	decided := s.client.submissions[decision.ClaimDigest]
	switch {
	case decided == nil || decided.claim.ID != decision.ClaimID || decided.claim.Attempt != decision.Attempt:
		s.failCheck(CheckDecision, "%s, attempt %d, was never submitted", decision.ClaimID, decision.Attempt)
	case decided.decision != nil || s.log.committedIDs[decision.ClaimID]:
		s.failCheck(CheckDecision, "%s, attempt %d, is decided again", decision.ClaimID, decision.Attempt)
	}
	h := decided.history
	if h.lastDecided != nil && h.lastDecided.order > decided.order {
		s.failCheck(CheckOrder, "%s is decided after %s, which was signed later", decision.ClaimID, h.lastDecided.claim.ID)
	}
	if h.decidedCount++; decision.Sequence != h.decidedCount {
		s.failCheck(CheckOrder, "%s has sequence %d; expected %d", decision.ClaimID, decision.Sequence, h.decidedCount)
	}
	decided.decision, decided.effective, h.lastDecided, s.log.histories[h.originalID] = decision, *decision, decided, h
	if decision.IsCommit() {
		s.log.committedIDs[decision.ClaimID] = true
		s.checkCommitValidity(decided, decision)
	}
	if decision.SupportsFinalization() {
		s.addTally(decided, recordTime)
	}
	s.checkHold(decided)
	s.countReached(map[CoveragePoint]bool{
		CoverageCommit:         decision.IsCommit(),
		CoverageAbort:          !decision.IsCommit(),
		CoverageExpiry:         decision.AbortReason == claim.Expired,
		CoverageAmendment:      decision.ClaimID != h.originalID,
		CoverageRetriedAttempt: decision.Attempt > 1,
	})
}

func (s *simulation) checkCommitValidity(decided *submission, decision *claim.Decision) {
	facts, policy := decided.claim.GetFacts(), s.admin.policies[decision.PolicyDigest]
	err := policy.CheckVerdict(&facts, decision.Verdict)
	if decision.Outcome == claim.SemanticCommit {
		err = policy.Check(&facts, claim.Form{Verdict: decision.Verdict, PayoutCents: *decision.PayoutCents, ReasonCodes: decision.ReasonCodes})
	}
	if err != nil {
		s.failCheck(CheckValidity, "the commit of %s fails the checker: %v", decision.ClaimID, err)
	}
	var honestCount, agreeingCount int
	s.checkSupporters(decision)
	for index := range s.getVoters(decision.MembershipEpoch).All() {
		if replies := decided.replies[index]; !s.isByzantine(index) {
			honestCount++
			if replies[0].Verdict == decision.Verdict || decided.requestTimes[index][1] != 0 && replies[1].Verdict == decision.Verdict {
				agreeingCount++
			}
		}
	}
	if 2*agreeingCount <= honestCount {
		s.failCheck(CheckValidity, "%s commits %v, the verdict of %d of %d honest replicas", decision.ClaimID, decision.Verdict, agreeingCount, honestCount)
	}
}

func (s *simulation) checkExclusion(exclusion *record.Exclusion) {
	s.traceEvent("replica %d is excluded for %s", exclusion.Replica, exclusion.Evidence.Kind)
	s.countCoverage(CoverageExclusion, 1)
	// The exclusion of a key that the same commit replaces ends before the decisions and finalizations of that commit.
	s.log.waivers.excluded.SetMember(exclusion.Replica, !s.log.waivers.replaced.Contains(exclusion.Replica))
	membership := s.log.memberships[exclusion.Evidence.GetEpoch()]
	if _, err := verify.CheckEvidence(&exclusion.Evidence, membership); err != nil {
		s.failCheck(CheckExclusion, "the evidence against replica %d is invalid: %v", exclusion.Replica, err)
	}
	if !slices.ContainsFunc(s.machines, func(m *machine) bool {
		return m.adversary != nil && signing.GetPublicKey(m.key).Equal(membership.Keys[exclusion.Replica])
	}) {
		s.failCheck(CheckExclusion, "honest replica %d is excluded for %s", exclusion.Replica, exclusion.Evidence.Kind)
	}
}
