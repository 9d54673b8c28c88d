package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

// MembershipEffect describes a membership change that is not yet executed.
type MembershipEffect struct {
	// Status precedes the change.
	Status *record.Status
	// Next.Previous is the current membership.
	Next                         *cluster.Membership
	PreviousThreshold, Threshold int
	// MaxTierSupporters is the support that the most demanding tier of the policy requires, or 0.
	MaxTierSupporters int
}

// WriteMembershipEffect writes the limits of the committee before and after the change.
func WriteMembershipEffect(output io.Writer, effect MembershipEffect) error {
	previous, next := effect.Next.Previous, effect.Next
	table := newTable(output)
	fmt.Fprintf(table, "committee %d\tnow\tfrom epoch %d\n", effect.Status.Committee, next.Epoch)
	fmt.Fprintf(table, "voters\t%d\t%d\n", previous.GetVoterCount(), next.GetVoterCount())
	fmt.Fprintf(table, "learners\t%d\t%d\n", previous.GetLearners().Count(), next.GetLearners().Count())
	fmt.Fprintf(table, "fault limit\t%d\t%d\n", previous.GetFaultLimit(), next.GetFaultLimit())
	fmt.Fprintf(table, "quorum\t%d\t%d\n", previous.GetQuorum(), next.GetQuorum())
	fmt.Fprintf(table, "support threshold\t%d\t%d\n", effect.PreviousThreshold, effect.Threshold)
	previousSizes, nextSizes := countVotersByFamily(previous), countVotersByFamily(next)
	for _, family := range slices.Compact(slices.Sorted(slices.Values(append(previous.GetFamilyNames(), next.GetFamilyNames()...)))) {
		fmt.Fprintf(table, "family %s\t%d\t%d\n", escapeText(family), previousSizes[family], nextSizes[family])
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for index := range (previous.GetVoters() &^ next.GetVoters()).All() {
		if awaited := effect.Status.Replicas[index].Awaited; awaited.Count > 0 {
			fmt.Fprintf(output, "replica %d is awaited by %s, which will be finalized without its ballots\n", index, formatTotal(awaited))
		}
	}
	if effect.MaxTierSupporters > next.GetVoterCount() {
		fmt.Fprintf(output, "a tier of the policy needs %d supporters, so no payout in that tier can commit; change the policy\n", effect.MaxTierSupporters)
	}
	return nil
}

func countVotersByFamily(membership *cluster.Membership) map[string]int {
	counts := map[string]int{}
	for index := range membership.GetVoters().All() {
		counts[membership.Replicas[index].Family]++
	}
	return counts
}

// addLearnerRows adds nothing if the committee has no learner.
func addLearnerRows(table io.Writer, status *record.Status) {
	header := "\nLEARNER\tFAMILY\tSTATE\tANSWERS\tABSTAINED\tMISSED\tMEDIAN\tP99\tDIVERGENCE\tSCORED\tERRORS SHARED WITH\n"
	for _, replica := range status.Replicas {
		learner := replica.Learner
		if learner == nil {
			continue
		}
		var shared []string
		for _, family := range slices.Sorted(maps.Keys(learner.SharedErrorCounts)) {
			shared = append(shared, fmt.Sprintf("%s %d", escapeText(family), learner.SharedErrorCounts[family]))
		}
		fmt.Fprintf(table, "%s%d\t%s\t%s\t%d\t%d\t%d\t%.1f s\t%.1f s\t%.1f%%\t%d\t%s\n", header, replica.Index, escapeText(replica.Family), describeLearnerState(replica),
			learner.AnswerCount, learner.AbstentionCount, learner.MissedCount, float64(learner.MedianLatencyMilliseconds)/1000, float64(learner.P99LatencyMilliseconds)/1000,
			100*replica.Divergence, replica.ScoredCount, strings.Join(shared, ", "))
		header = ""
	}
}

func describeLearnerState(replica record.ReplicaStatus) string {
	switch {
	case !replica.Responsive:
		return "unreachable"
	case !replica.Learner.CaughtUp && replica.Learner.LagRecords == 0:
		return "joining"
	case !replica.Learner.CaughtUp:
		return fmt.Sprintf("%d records behind", replica.Learner.LagRecords)
	case !replica.ModelAvailable:
		return "caught up, without a model"
	}
	return "caught up"
}
