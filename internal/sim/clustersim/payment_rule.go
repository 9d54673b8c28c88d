package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// This file restates docs/reference/records.md for simulated ballots, which agree whenever their verdicts do.

// ballotKind is how a ballot bears on one commit.
type ballotKind string

const (
	agreeingBallot   ballotKind = "agrees"
	rivalBallot      ballotKind = "rival"
	abstainingBallot ballotKind = "abstains"
	missingBallot    ballotKind = "missing"
	// unattributedBallot may be the lone rival answer of an abort of version 5. It abstains, and is a rival once it is waived.
	unattributedBallot ballotKind = "unattributed"
)

// ballot is the part of one replica in one attempt, with its family in that attempt.
type ballot struct {
	replica int
	family  string
	kind    ballotKind
}

func classifyVerdict(cast, committed claim.Verdict) ballotKind {
	switch cast {
	case committed:
		return agreeingBallot
	case claim.NoVerdict:
		return abstainingBallot
	default:
		return rivalBallot
	}
}

// paymentRule judges the ballots of one commit.
type paymentRule struct {
	// waived includes waivedWithDissent.
	waived, waivedWithDissent replicaset.Set
	hasTimedOut               bool
	// ignoresAbstentions is the rule of version 5.
	ignoresAbstentions bool
	threshold          int
}

// selectUnwaived returns the ballots of kinds that no waiver but the timeout covers.
func (r paymentRule) selectUnwaived(ballots []ballot, kinds ...ballotKind) []ballot {
	return slices.DeleteFunc(slices.Clone(ballots), func(b ballot) bool {
		return !slices.Contains(kinds, b.kind) || r.waivedWithDissent.Contains(b.replica) || b.kind != rivalBallot && r.waived.Contains(b.replica) ||
			b.kind == abstainingBallot && r.ignoresAbstentions
	})
}

// canContest reports whether the unwaived ballots of kinds are of several families. Two rival answers must also be of different replicas.
func (r paymentRule) canContest(ballots []ballot, kinds ...ballotKind) bool {
	selected := r.selectUnwaived(ballots, kinds...)
	hasOnlyRivals := len(selected) == len(r.selectUnwaived(selected, rivalBallot))
	return slices.ContainsFunc(selected, func(first ballot) bool {
		return slices.ContainsFunc(selected, func(second ballot) bool {
			return first.family != second.family && (first.replica != second.replica || !hasOnlyRivals)
		})
	})
}

// isInconclusive reports whether the missing ballots could contest the commit, and the timeout does not waive them.
func (r paymentRule) isInconclusive(ballots []ballot) bool {
	return r.canContest(ballots, rivalBallot, abstainingBallot, missingBallot) && (!r.hasTimedOut || len(r.selectUnwaived(ballots, rivalBallot, abstainingBallot)) > 0)
}

func (r paymentRule) getWaitingHold() claim.Hold {
	if r.hasTimedOut {
		return claim.MissingBallots
	}
	return claim.AwaitingBallots
}

// findHold returns the hold that follows from the ballots of a commit and from those of the attempts that it repeats.
func (r paymentRule) findHold(own, earlier []ballot) claim.Hold {
	switch {
	case r.canContest(own, rivalBallot):
		return claim.LateDissent
	case r.canContest(own, rivalBallot, abstainingBallot):
		return claim.Abstentions
	case r.isInconclusive(own):
		return r.getWaitingHold()
	}
	return r.findRetryHold(own, earlier)
}

// findRetryHold is findHold for a commit that its own ballots confirm.
func (r paymentRule) findRetryHold(own, earlier []ballot) claim.Hold {
	if len(earlier) == 0 {
		return ""
	}
	ballots := slices.Concat(own, earlier)
	owing, abstainers := collectAuthors(r.selectUnwaived(ballots, missingBallot), missingBallot), collectAuthors(r.selectUnwaived(ballots, abstainingBallot), abstainingBallot)
	supporters := (collectAuthors(ballots, agreeingBallot) | owing) &^ collectAuthors(ballots, rivalBallot)
	switch {
	case r.canContest(ballots, rivalBallot) || supporters.Count() < r.threshold:
		return claim.EarlierDissent
	case r.canContest(ballots, rivalBallot, abstainingBallot) || (supporters&^abstainers).Count() < r.threshold:
		return claim.Abstentions
	case r.isInconclusive(ballots) || (supporters&^abstainers&^owing).Count() < r.threshold:
		return r.getWaitingHold()
	}
	return ""
}

func collectAuthors(ballots []ballot, kind ballotKind) (authors replicaset.Set) {
	for _, b := range ballots {
		if b.kind == kind {
			authors.Add(b.replica)
		}
	}
	return authors
}
