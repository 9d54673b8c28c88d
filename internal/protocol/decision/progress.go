package decision

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Progress says how far a tally is from its decision. A node uses it to aim its hedges, and no
// outcome depends on it.
type Progress struct {
	// Of the ReplicaCount replicas, VoterCount have cast a ballot or are awaited.
	ReplicaCount, VoterCount int
	// Of the AwaitedCount ballots, the leading form can do without any SpareCount.
	AwaitedCount, SpareCount int
	// LeadingForm is zero before the first answer. Its reason codes must not be modified.
	LeadingForm claim.Form
	// HasEnoughFirstBallots is true if the awaited first ballots can give the leading form so much support that its commit awaits no second ballot.
	HasEnoughFirstBallots bool
	// IsDisputed is true if an active replica has answered against the leading form in a cautious committee that can
	// spare a ballot. One more dissent can then prevent the commit.
	IsDisputed bool
}

// MeasureProgress counts toward the supporters that settle a contest, because fewer commit only after
// almost every awaited ballot.
func (r *Rule) MeasureProgress(input Input, policy *checker.Policy) Progress {
	votes := newTally(input)
	var grouping Grouping
	grouping.Build(input.Ballots, votes.getAnswered(), policy)
	supporters := grouping.FindLargestWindow()
	progress := Progress{
		ReplicaCount: len(input.Ballots), AwaitedCount: votes.awaited.Count(),
		SpareCount: max(0, (supporters|votes.awaited).Count()-r.threshold-1-int(votes.supportMargin)),
	}
	var voters replicaset.Set
	for replica := range input.Ballots {
		if ballot := &input.Ballots[replica]; (ballot.Cast || ballot.Awaited) && ballot.Standing != Excluded {
			voters.Add(replica)
		}
	}
	progress.VoterCount = voters.Count()
	if supporters != 0 {
		progress.LeadingForm = *input.Ballots[grouping.FindMedian(supporters)].GetLastForm()
	}
	potential, payoutCents := supporters|votes.awaited, progress.LeadingForm.PayoutCents
	progress.HasEnoughFirstBallots = potential.Count() >= r.getSupportWithoutRevote(policy, payoutCents) ||
		potential.Count() >= r.getRequiredSupport(policy, payoutCents) && !r.families.canContest(input.Ballots, voters&votes.active&^potential)
	progress.IsDisputed = votes.supportMargin > 0 && progress.VoterCount > r.threshold && votes.getAnswered()&votes.active&^supporters != 0
	return progress
}
