package report

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	sampledCommitCount = 2000
	sampledPayoutCents = 1000
)

// newSampledSource has 500 commits on each of four days.
func newSampledSource() *fakeSource {
	source := newFakeSource(1)
	for number := range sampledCommitCount {
		source.appendDecision(newCommit(fmt.Sprint(number), startTime.Add(time.Duration(number)*24*time.Hour/500), sampledPayoutCents))
	}
	return source
}

// appendReview reviews a commit of newSampledSource.
func (s *fakeSource) appendReview(claimID string, payoutCents int64) {
	logIndex := slices.IndexFunc(s.logs[0], func(entry record.Entry) bool { return entry.Decision.ClaimID == claimID })
	s.appendEntry(claimID, record.Entry{Review: &record.Review{
		ClaimID: claimID, DecisionIndex: uint64(logIndex), DecisionTime: s.logs[0][logIndex].GetTime(), Agrees: payoutCents == sampledPayoutCents,
		ReviewAnswer: record.ReviewAnswer{Verdict: claim.Approve, PayoutCents: payoutCents},
	}})
}

func drawSample(t *testing.T, index *Index, query SampleQuery) []SampledClaim {
	page, err := index.DrawSample(t.Context(), query)
	require.NoError(t, err)
	return page.Claims
}

func TestSampleFollowsFromAnExport(t *testing.T) {
	source := newSampledSource()
	source.appendHistories()
	index := openIndex(t, t.TempDir(), source)
	source.appendReview(drawSample(t, index, SampleQuery{Limit: 1})[0].ClaimID, 0)
	var export bytes.Buffer
	require.NoError(t, json.MarshalWrite(&export, verify.ExportLine{Export: &verify.ExportHeader{Version: verify.ExportVersion}}))
	for _, entry := range source.logs[0] {
		require.NoError(t, json.MarshalWrite(&export, verify.ExportLine{Record: record.Encode(entry)}))
	}
	require.NoError(t, json.MarshalWrite(&export, verify.ExportLine{End: &verify.ExportEnd{}}))

	period := client.Period{Since: startTime.Add(12 * time.Hour), Until: startTime.Add(60 * time.Hour)}
	for _, query := range []SampleQuery{{Limit: 9999}, {Limit: 50, SkipsReviewed: true}, {Limit: 9999, Rate: 0.1, Period: period}} {
		expected, err := DrawSampleFromExport(bytes.NewReader(export.Bytes()), query)
		require.NoError(t, err)
		require.Equal(t, expected.Claims, drawSample(t, index, query))
	}
	all := drawSample(t, index, SampleQuery{Limit: 9999})
	require.Len(t, all, sampledCommitCount+2, "of the other histories, only the finalized commit and the retry have taken effect")
	require.InDelta(t, 100, len(drawSample(t, index, SampleQuery{Limit: 9999, Rate: 0.1, Period: period})), 30)

	first, err := index.DrawSample(t.Context(), SampleQuery{Limit: 30})
	require.NoError(t, err)
	require.Equal(t, all[:60], append(first.Claims, drawSample(t, index, SampleQuery{Limit: 30, After: first.Cursor})...))
}

func TestErrorEstimateCannotBeSteered(t *testing.T) {
	source := newSampledSource()
	index := openIndex(t, t.TempDir(), source)
	estimate := func() []ErrorEstimate {
		report, err := index.EstimateErrors(t.Context(), Calendar{})
		require.NoError(t, err)
		return report.Estimates
	}
	require.Equal(t, []ErrorEstimate{{Period: AllPeriods, CommitCount: sampledCommitCount}}, estimate())

	// Of the first 100 commits, 4 are overpaid by 600 cents, 1 is underpaid by 300, and 2 are passed over at first.
	sample := drawSample(t, index, SampleQuery{Limit: 9999})
	reviewCents := slices.Concat([]int64{400, 400, 400, 400, 1300}, slices.Repeat([]int64{sampledPayoutCents}, 95))
	for position := 2; position < 100; position++ {
		source.appendReview(sample[position].ClaimID, reviewCents[position])
	}
	skipping := estimate()[0]
	require.Equal(t, []int{98, 3, 2}, []int{skipping.ReviewedCount, skipping.WrongCount, skipping.SkippedCount})
	for position := range 2 {
		source.appendReview(sample[position].ClaimID, reviewCents[position])
	}
	estimates := estimate()
	total := estimates[0]
	require.Equal(t, []float64{0.05, 48_000, 6000}, []float64{*total.Rate.Estimate, *total.OverpaidCents.Estimate, *total.UnderpaidCents.Estimate})
	require.InDeltaSlice(t, []float64{0.01643, 0.11283}, []float64{*total.Rate.Low, *total.Rate.High}, 1e-5, "the tabulated interval of 5 in 100")
	require.GreaterOrEqual(t, *skipping.Rate.High, *total.Rate.High)
	require.GreaterOrEqual(t, *skipping.OverpaidCents.High, *total.OverpaidCents.High)

	require.Equal(t, []string{"exact", "generous", "2027-03-01"}, []string{estimates[1].Family, estimates[2].Family, estimates[3].Period})
	require.Equal(t, []float64{0, 1, 200_000}, []float64{*estimates[1].Rate.Estimate, *estimates[2].Rate.Estimate, *estimates[2].OverpaidCents.Estimate})
	require.Len(t, estimates, 5*3)
	require.EqualValues(t, 500, estimates[3].CommitCount)
	require.Equal(t, 100, source.compareCount, "the votes of each review are read once")

	// Reviews of hand-picked commits change nothing.
	for position := 300; position < 900; position += 20 {
		source.appendReview(sample[position].ClaimID, 0)
	}
	total.UnusedCount = 30
	require.Equal(t, total, estimate()[0])
}

func TestErrorEstimateOmitsTheFamiliesWhileTheirVotesAreUnread(t *testing.T) {
	source := newSampledSource()
	index := openIndex(t, t.TempDir(), source)
	sample := drawSample(t, index, SampleQuery{Limit: 2})
	requireCounts := func(familyErr error, expectedUnreadCount, expectedFamilyCount int) {
		t.Helper()
		source.modify(func() { source.familyErr = familyErr })
		report, err := index.EstimateErrors(t.Context(), Calendar{ByMonth: true})
		require.NoError(t, err)
		require.Equal(t, expectedUnreadCount, report.UnreadCount)
		require.Len(t, report.Estimates, 2*(1+expectedFamilyCount))
		require.EqualValues(t, 1, *report.Estimates[0].Rate.Estimate)
	}
	source.appendReview(sample[0].ClaimID, 0)
	requireCounts(client.ErrDropped, 0, 0)
	source.appendReview(sample[1].ClaimID, 0)
	requireCounts(client.ErrUnavailable, 1, 0)
	requireCounts(nil, 0, 2)
}

func TestFamilyEstimatesDoNotDependOnWhenTheVotesWereRead(t *testing.T) {
	for _, action := range []string{record.ActionEraseHistory, record.ActionSetRetention} {
		t.Run(action, func(t *testing.T) {
			source := newSampledSource()
			early := openIndex(t, t.TempDir(), source)
			claimID := drawSample(t, early, SampleQuery{Limit: 1})[0].ClaimID
			source.appendReview(claimID, 0)
			countEstimates := func(index *Index) int {
				report, err := index.EstimateErrors(t.Context(), Calendar{ByMonth: true})
				require.NoError(t, err)
				return len(report.Estimates)
			}
			command := record.AdminCommand{Action: action, ClaimID: claimID, Horizon: startTime.AddDate(0, 1, 0)}
			source.appendEntry(claimID, record.Entry{Admin: &record.Admin{Command: command}})
			require.Equal(t, 6, countEstimates(early), "the command was rejected")

			// The nodes may still have the votes, or may have dropped them.
			source.appendEntry(claimID, record.Entry{Admin: &record.Admin{Command: command, Applied: true}})
			require.Equal(t, []int{2, 2}, []int{countEstimates(early), countEstimates(openIndex(t, t.TempDir(), source))})
		})
	}
}

// The payouts are log-normal, and a wrong one should have been denied, which is the most skewed kind of error.
func TestDollarIntervalCoversTheTrueSum(t *testing.T) {
	const commitCount, trialCount, medianCents = 1_000_000, 1000, 300_000
	random := rand.New(rand.NewPCG(3, 4))
	for _, sigma := range []float64{0.5, 1, 1.5} {
		for _, sampleSize := range []int{100, 400, 2000} {
			const errorRate = 0.01
			trueCents, coveredCount, widthSum := commitCount*errorRate*medianCents*math.Exp(sigma*sigma/2), 0, 0.0
			sample := make([]observation, sampleSize)
			for range trialCount {
				for index := range sample {
					cents := int64(medianCents * math.Exp(sigma*random.NormFloat64()))
					sample[index] = observation{payoutCents: cents, claimedCents: cents, isWrong: random.Float64() < errorRate}
				}
				interval := estimateErrors(sample, nil, commitCount).OverpaidCents
				if widthSum += (*interval.High - *interval.Low) / trueCents; *interval.Low <= trueCents && trueCents <= *interval.High {
					coveredCount++
				}
			}
			t.Logf("sigma %v, %d reviews: coverage %.1f%%, mean width %.1f times the true sum", sigma, sampleSize, 100*float64(coveredCount)/trialCount, widthSum/trialCount)
			require.GreaterOrEqual(t, float64(coveredCount)/trialCount, confidence)
		}
	}
}
