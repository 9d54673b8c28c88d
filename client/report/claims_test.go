package report

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
)

func TestFiltersMatchANaiveScan(t *testing.T) {
	random, source := rand.New(rand.NewPCG(1, 2)), newFakeSource(3)
	var decisions []*claim.Decision
	for number := range 1500 {
		decided := newCommit(fmt.Sprint("C", number), startTime.Add(time.Duration(number)*time.Second), random.Int64N(1000))
		decided.Hold = claim.Hold([]string{"", "", "payout_limit", "late_dissent"}[random.IntN(4)])
		if random.IntN(5) == 0 {
			decided.Outcome, decided.Verdict, decided.PayoutCents, decided.Hold = claim.Abort, claim.NoVerdict, nil, ""
		}
		decided.Timing = &claim.Timing{BallotMilliseconds: []int64{5, 5, 5, 5, claim.NoVoter}}
		decided.Timing.BallotMilliseconds[random.IntN(4)] = claim.NoBallot
		source.appendDecision(decided)
		decisions = append(decisions, decided)
	}
	index := openIndex(t, t.TempDir(), source)
	period := client.Period{Since: startTime.Add(100*time.Second + time.Microsecond), Until: startTime.Add(900 * time.Second)}
	for name, example := range map[string]struct {
		filter     Filter
		isSelected func(*claim.Decision) bool
	}{
		"all":     {Filter{}, func(*claim.Decision) bool { return true }},
		"period":  {Filter{Period: period}, func(d *claim.Decision) bool { return !d.Time.Before(period.Since) && d.Time.Before(period.Until) }},
		"outcome": {Filter{Outcomes: []string{"abort"}}, func(d *claim.Decision) bool { return d.Outcome == claim.Abort }},
		"hold":    {Filter{Holds: []string{None, "payout_limit"}}, func(d *claim.Decision) bool { return d.Hold != claim.LateDissent }},
		"payout":  {Filter{MaxPayoutCents: new(int64(40))}, func(d *claim.Decision) bool { return d.PayoutCents != nil && *d.PayoutCents <= 40 }},
		"claimed": {Filter{MinClaimedCents: new(int64(1900))}, func(d *claim.Decision) bool { return d.Terms.ClaimedCents >= 1900 }},
		"missing": {Filter{MissingReplicas: []int{1, 4}, MinPayoutCents: new(int64(0))}, func(d *claim.Decision) bool {
			return d.Timing.BallotMilliseconds[1] == claim.NoBallot && d.PayoutCents != nil
		}},
	} {
		var expectedIDs []string
		for _, decided := range decisions {
			if example.isSelected(decided) {
				expectedIDs = append(expectedIDs, decided.ClaimID)
			}
		}
		require.NotEmpty(t, expectedIDs, name)
		require.Equal(t, expectedIDs, listClaimIDs(listAllClaims(t, index, example.filter, 71)), name)
	}

	for _, cursor := range []string{"x", "c1.1-1", "c1.1-1.2-2.3-3x", "v2.0.1.1"} {
		_, err := index.ListClaims(t.Context(), Filter{}, cursor, 1)
		require.ErrorIs(t, err, client.ErrInvalidCursor, cursor)
	}
	_, err := index.ListClaims(t.Context(), Filter{Holds: []string{"held"}}, "", 1)
	require.ErrorContains(t, err, `hold: "held" is not one of`)
}

func TestEveryHoldHasAFilterValue(t *testing.T) {
	otherCauses := []string{"verdict_commit", "split_verdict", "contested", "insufficient_votes", "expired"}
	require.Subset(t, slices.Concat(ListHolds(), otherCauses), record.ListQueueCauses())
}

// A filterRow stores indexes in these lists. If one of them moves, formatVersion must rise.
func TestStoredFilterValuesBelongToTheFormatVersion(t *testing.T) {
	require.Equal(t, "4 [semantic_commit verdict_commit abort resolution] "+
		"[none awaiting_ballots missing_ballots late_dissent discounted_dissent abstentions earlier_dissent payout_decrease follows_resolution payout_limit] [none agrees differs]",
		fmt.Sprint(formatVersion, ListOutcomes(), ListHolds(), ListReviewResults()))
}

func TestCursorKeepsTheRowsOfASlowerCommittee(t *testing.T) {
	source := newFakeSource(2)
	require.NotEqual(t, source.FindCommittee("A"), source.FindCommittee("B"))
	source.appendDecision(newCommit("A", startTime.Add(time.Second), 1))
	index := openIndex(t, t.TempDir(), source)
	first, err := index.ListClaims(t.Context(), Filter{}, "", 10)
	require.NoError(t, err)
	source.appendDecision(newCommit("B", startTime, 1))
	second, err := index.ListClaims(t.Context(), Filter{}, first.Cursor, 10)
	require.NoError(t, err)
	require.Equal(t, []string{"B"}, listClaimIDs(second.Claims))
}

// appendHistories appends a commit that waits until the next day, an abort with a retry, and a held amendment whose resolution lowers the total.
func (s *fakeSource) appendHistories() {
	waiting, aborted, retried := newCommit("W", startTime, 700), newCommit("R", startTime, 0), newCommit("R", startTime.Add(time.Hour), 200)
	waiting.Hold, aborted.Outcome, aborted.PayoutCents, aborted.Verdict = claim.AwaitingBallots, claim.Abort, nil, claim.NoVerdict
	retried.Attempt, retried.Sequence = 2, 2
	held := newCommit("R~1", startTime.Add(2*time.Hour), 50)
	held.Sequence, held.Hold = 3, claim.PayoutDecrease
	for _, decided := range []*claim.Decision{waiting, aborted, retried, held} {
		s.appendDecision(decided)
	}
	nextDay := startTime.Add(25 * time.Hour)
	s.appendEntry("W", record.Entry{Time: nextDay, Finalization: &record.Finalization{ClaimID: "W", Sequence: 2, DecisionSequence: 1, Verdict: claim.Approve, PayoutCents: waiting.PayoutCents}})
	s.appendEntry("R", record.Entry{Time: nextDay, Resolution: &record.Resolution{ClaimID: "R~1", Sequence: 4, Verdict: claim.Approve, PayoutCents: 50}})
}

func TestLaterRecordsUpdateRowsAndSums(t *testing.T) {
	source := newFakeSource(1)
	source.appendHistories()
	for _, start := range []time.Time{startTime, startTime.Add(time.Minute), startTime.Add(24 * time.Hour)} {
		source.appendEntry("", record.Entry{Usage: &record.Usage{Start: start, Replicas: []record.ReplicaUsage{
			{Family: "p", BallotCount: 1, PromptTokens: 10, CompletionTokens: 2}, {Replica: 1, Family: "p", BallotCount: 1, PromptTokens: 20}, {Replica: 2, Family: "q", BallotCount: 1, PromptTokens: 5},
		}}})
	}
	index := openIndex(t, t.TempDir(), source)
	var rows []string
	for _, listed := range listAllClaims(t, index, Filter{}, 10) {
		rows = append(rows, fmt.Sprintf("%s %s hold=%s followed=%s effect=%s payment=%s", listed.ClaimID, listed.Outcome, listed.Hold, listed.FollowedBy,
			formatTime(listed.EffectTime, time.UTC), formatOptional(listed.PaymentCents, formatDollars)))
	}
	require.Equal(t, []string{
		"W semantic_commit hold= followed= effect=2027-03-02T01:00:00.000Z payment=7.00",
		"R abort hold= followed=retry effect= payment=",
		"R semantic_commit hold= followed= effect=2027-03-01T01:00:00.000Z payment=2.00",
		"R~1 semantic_commit hold=payout_decrease followed=resolution effect= payment=",
		"R~1 resolution hold= followed= effect=2027-03-02T01:00:00.000Z payment=-1.50",
	}, rows)
	require.Empty(t, listAllClaims(t, index, Filter{Holds: []string{"awaiting_ballots"}}, 10))

	payments, err := index.SumPayments(t.Context(), Calendar{})
	require.NoError(t, err)
	require.Equal(t, []PaymentSum{
		{Period: "2027-03-01", DecisionCount: 4, IncreaseCount: 1, IncreaseCents: 200, NetCents: 200},
		{Period: "2027-03-02", IncreaseCount: 1, IncreaseCents: 700, DecreaseCount: 1, DecreaseCents: 150, NetCents: 550},
	}, payments.Periods)
	payments, err = index.SumPayments(t.Context(), Calendar{Location: time.FixedZone("", -90*60), ByMonth: true})
	require.NoError(t, err)
	require.Equal(t, []string{"2027-02 200", "2027-03 550"},
		[]string{fmt.Sprint(payments.Periods[0].Period, " ", payments.Periods[0].NetCents), fmt.Sprint(payments.Periods[1].Period, " ", payments.Periods[1].NetCents)})
	_, err = index.SumPayments(t.Context(), Calendar{Period: client.Period{Since: startTime.Add(time.Second)}})
	require.ErrorContains(t, err, "is not a whole minute")

	tokens, err := index.SumTokens(t.Context(), Calendar{Period: client.Period{Until: startTime.Add(24 * time.Hour)}})
	require.NoError(t, err)
	require.Equal(t, []TokenSum{{"2027-03-01", "p", 4, 60, 4}, {"2027-03-01", "q", 2, 10, 0}}, tokens.Periods)
}

func TestIndexReturnsAnErrorInsteadOfAShortList(t *testing.T) {
	source := newFakeSource(1)
	source.appendDecision(newCommit("A", startTime, 1))
	index := openIndex(t, t.TempDir(), source)
	require.Len(t, listAllClaims(t, index, Filter{}, 10), 1)
	source.modify(func() { source.feedErr = client.ErrUnavailable })
	source.appendDecision(newCommit("B", startTime, 1))
	_, err := index.ListClaims(t.Context(), Filter{}, "", 10)
	require.ErrorIs(t, err, client.ErrUnavailable)
	source.modify(func() { source.feedErr = nil })
	require.Len(t, listAllClaims(t, index, Filter{}, 10), 2)
}

func TestIndexIsRebuiltAfterALossOrDamage(t *testing.T) {
	source, directory := newFakeSource(1), t.TempDir()
	source.appendHistories()
	index := openIndex(t, directory, source)
	requireNetCents := func(index *Index, expectedCents int64) {
		t.Helper()
		payments, err := index.SumPayments(t.Context(), Calendar{ByMonth: true})
		require.NoError(t, err)
		require.Equal(t, expectedCents, payments.Periods[0].NetCents)
	}
	requireNetCents(index, 750)
	sharing := openIndex(t, directory, source)
	requireNetCents(sharing, 750)
	sharing.Close()
	index.Close()
	_, err := index.SumPayments(t.Context(), Calendar{})
	require.ErrorIs(t, err, client.ErrUnavailable)

	index = openIndex(t, directory, source)
	requireNetCents(index, 750)
	source.modify(func() { source.logs[0], source.generation = source.logs[0][:3], 1 })
	requireNetCents(index, 200)
	require.Equal(t, []string{"W", "R", "R"}, listClaimIDs(listAllClaims(t, index, Filter{}, 10)))

	index.Close()
	tables, err := filepath.Glob(filepath.Join(directory, "0", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	for _, table := range tables {
		require.NoError(t, os.Remove(table))
	}
	requireNetCents(openIndex(t, directory, source), 200)
}
