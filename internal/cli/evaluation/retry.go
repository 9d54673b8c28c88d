package evaluation

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/verify"
)

// abortedBallots holds the ballots of an abort as one policy accepts them. Those of lateVoters were late.
type abortedBallots struct {
	decision.AbortedAttempt
	lateVoters replicaset.Set
}

// abortSeries holds the attempts of a claim ID from its first, while all are aborts that keep their late ballots and
// have one claim, policy and set of families.
type abortSeries struct {
	subject  claim.Digest
	families []string
	// hasPriorDissent is true if the history had open dissent before the first attempt. No retry closes that.
	hasPriorDissent     bool
	candidate, recorded []abortedBallots
}

// abortSeriesByID is indexed by claim ID.
type abortSeriesByID map[string]*abortSeries

// takeSeries removes and returns the aborts that the attempt of audit repeats. It returns nil unless the export has them all.
func (s abortSeriesByID) takeSeries(audit *verify.AuditBundle, facts claim.Facts, families []string, hasPriorDissent bool) *abortSeries {
	decided := &audit.Result.Decision
	series := s[decided.ClaimID]
	delete(s, decided.ClaimID)
	facts.Attempt = 1
	switch subject := facts.ComputeSubject(decided.PolicyDigest); {
	case !decided.KeepsAllBallots():
	case decided.Attempt == 1:
		return &abortSeries{subject: subject, families: families, hasPriorDissent: hasPriorDissent}
	case series != nil && len(series.recorded) == decided.Attempt-1 && series.subject == subject && slices.Equal(series.families, families):
		return series
	}
	return nil
}

// appendAbort returns the aborts of a, followed by its own attempt.
func (a attemptReplay) appendAbort(familyIndexes []int) []abortedBallots {
	aborted := abortedBallots{AbortedAttempt: decision.AbortedAttempt{Ballots: buildInput(a.audit, a.forms, true).Ballots, FamilyIndexes: familyIndexes}}
	for _, vote := range a.audit.ListBallots() {
		aborted.lateVoters.SetMember(vote.Replica, vote.Late)
	}
	return append(a.aborts, aborted)
}

// listAborts returns the value of decision.Input.Aborts. Without includesLateVotes, it omits the ballots that were owed at the decision.
func (a attemptReplay) listAborts(includesLateVotes bool) (aborts []decision.AbortedAttempt) {
	var owed []int
	if ballots := a.audit.Result.Decision.Ballots; ballots != nil && !includesLateVotes {
		owed = ballots.MissingEarlier
	}
	for _, aborted := range a.aborts {
		aborted.Ballots = slices.Clone(aborted.Ballots)
		for replica := range aborted.lateVoters.All() {
			if slices.Contains(owed, replica) {
				aborted.Ballots[replica].Cast, aborted.Ballots[replica].Form = false, claim.Form{}
			}
		}
		aborts = append(aborts, aborted.AbortedAttempt)
	}
	return aborts
}

// getReviewHold returns the hold of review, including the one that the ballots of earlier attempts cause.
func getReviewHold(review decision.Review) claim.Hold {
	if review.IsDisputedEarlier {
		return claim.EarlierDissent
	}
	return review.Hold
}
