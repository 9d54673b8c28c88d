package report

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
)

const (
	// AllPeriods is the ErrorEstimate.Period of the whole calendar.
	AllPeriods = "all"
	// The votes of each reviewed commit are fetched once. A report omits those that it lacks after familyFetchTimeout.
	familyFetchTimeout       = 15 * time.Second
	maxConcurrentFamilyFetch = 8
)

// ErrorEstimate extrapolates the reviews of one period to all of its commits.
type ErrorEstimate struct {
	// Period is AllPeriods, or as in PaymentSum.
	Period string `json:"period"`
	// Family is empty for the commits themselves. Otherwise the estimate is of the errors that this family would have made alone.
	Family string `json:"family,omitzero"`
	// CommitCount is the number of commits that have taken effect without a person.
	CommitCount int64 `json:"commits"`
	// The sample consists of ReviewedCount commits, of which WrongCount differ from their review, and of SkippedCount
	// commits without a review. UnusedCount further reviews are of commits outside the sample.
	ReviewedCount int `json:"reviewed"`
	WrongCount    int `json:"wrong"`
	SkippedCount  int `json:"skipped"`
	UnusedCount   int `json:"unused"`
	// Rate is the fraction of wrong commits. The next two are the sums by which those are above and below their reviews,
	// without the commits whose totals a later commit has replaced.
	Rate           Interval `json:"rate"`
	OverpaidCents  Interval `json:"overpaid_cents"`
	UnderpaidCents Interval `json:"underpaid_cents"`
}

// ErrorReport starts with the estimates of AllPeriods, and omits the other periods that have no review.
type ErrorReport struct {
	// Confidence is the probability with which each interval covers its true value.
	Confidence float64         `json:"confidence"`
	Estimates  []ErrorEstimate `json:"estimates"`
	// UnreadCount is the number of reviewed commits whose votes could not be read in time. The estimates of the families
	// omit them, and the next report tries again.
	UnreadCount int `json:"unread,omitzero"`
	// Simulated marks a cluster of simulated models, on which nothing is owed.
	Simulated bool `json:"simulated,omitzero"`
}

// EstimateErrors compares the commits of each period of calendar with their reviews.
func (x *Index) EstimateErrors(ctx context.Context, calendar Calendar) (ErrorReport, error) {
	return runQuery(ctx, x, func(ctx context.Context, current view) (ErrorReport, error) {
		groups, err := calendar.sumCounters(ctx, current, prefixMinute, minuteCounterCount)
		if err != nil {
			return ErrorReport{}, err
		}
		total := &counterGroup{groupKey: groupKey{label: AllPeriods}, sums: make(counters, minuteCounterCount)}
		total.firstMilliseconds, total.endMilliseconds = convertPeriod(calendar.Period)
		for _, group := range groups {
			total.sums.addEncoded(group.sums.encode())
		}
		groups = slices.DeleteFunc(groups, func(group *counterGroup) bool { return group.sums[reviewCounter] == 0 })
		report := ErrorReport{Confidence: confidence, Simulated: x.source.IsSimulated()}
		var unreadIDs sync.Map
		fetchDeadline := time.Now().Add(familyFetchTimeout)
		for _, group := range append([]*counterGroup{total}, groups...) {
			sample, err := readReviewedSample(ctx, current, group)
			if err != nil {
				return ErrorReport{}, err
			}
			answers, err := x.loadFamilyAnswers(ctx, current, sample, fetchDeadline, &unreadIDs)
			if err != nil {
				return ErrorReport{}, err
			}
			report.Estimates = append(report.Estimates, estimateGroup(group, sample, answers)...)
		}
		for range unreadIDs.Range {
			report.UnreadCount++
		}
		return report, ctx.Err()
	})
}

// readReviewedSample returns the rows of the reviewedPrefix of group.
func readReviewedSample(ctx context.Context, current view, group *counterGroup) ([]*claimRow, error) {
	var rows []*claimRow
	prefix := reviewedPrefix{remainingReviewCount: int(group.sums[reviewCounter])}
	err := visitDraws(ctx, current, group.firstMilliseconds, group.endMilliseconds, 0, func(_ record.Draw, row *claimRow) bool {
		rows = append(rows, row)
		prefix.addCommit(row.Review != "")
		return prefix.canGrow()
	})
	return rows[:prefix.length], err
}

// loadFamilyAnswers returns the answers to each commit of sample. They are nil if it has no review, or if its votes have been dropped.
// They are also nil for the claim IDs in unreadIDs, to which it adds those whose votes it cannot read.
func (x *Index) loadFamilyAnswers(ctx context.Context, current view, sample []*claimRow, deadline time.Time, unreadIDs *sync.Map) ([][]client.FamilyAnswer, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	answers := make([][]client.FamilyAnswer, len(sample))
	var fetches errgroup.Group
	fetches.SetLimit(maxConcurrentFamilyFetch)
	for index, row := range sample {
		if _, isUnread := unreadIDs.Load(row.ClaimID); isUnread || row.Review == "" {
			continue
		}
		fetches.Go(func() error {
			if isDropped, err := hasDroppedVotes(current, row); isDropped || err != nil {
				return err
			}
			key := row.getID().buildKey(prefixFamilies)
			if stored, err := readValue(current.database, key); err != nil {
				return err
			} else if stored != nil {
				return json.Unmarshal(stored, &answers[index])
			}
			var err error
			if answers[index], err = x.source.CompareFamilies(ctx, row.ClaimID, row.ReviewAnswer); err != nil && !errors.Is(err, client.ErrDropped) {
				unreadIDs.Store(row.ClaimID, nil)
				return nil //nolint:nilerr // The estimate of the commits needs no votes.
			}
			encoded, err := json.Marshal(answers[index])
			return errors.Join(err, current.database.Set(key, encoded, pebble.NoSync))
		})
	}
	return answers, fetches.Wait()
}

// hasDroppedVotes follows from the log alone, so an index that has stored the answers in time reports the same as a new one.
func hasDroppedVotes(current view, row *claimRow) (isDropped bool, _ error) {
	erased, err := readValue(current, append([]byte{prefixErased}, claim.GetOriginalID(row.ClaimID)...))
	if erased != nil || err != nil {
		return erased != nil, err
	}
	err = scanRows(current, buildKey(prefixHorizon, convertTime(row.Time)+1), []byte{prefixHorizon + 1}, func(_, _ []byte) error {
		isDropped = true
		return nil
	})
	return isDropped, err
}

// estimateGroup returns the estimate of the commits, and then those of the families by name.
func estimateGroup(group *counterGroup, sample []*claimRow, answers [][]client.FamilyAnswer) (estimates []ErrorEstimate) {
	var skipped []observation
	reviewedByFamily := map[string][]observation{"": nil}
	for index, row := range sample {
		committed := observation{
			payoutCents: *row.PayoutCents, claimedCents: row.ClaimedCents, isReplaced: row.IsReplaced, reviewCents: row.ReviewAnswer.PayoutCents, isWrong: row.Review == ReviewDiffers,
		}
		if row.Review == "" {
			skipped = append(skipped, committed)
			continue
		}
		reviewedByFamily[""] = append(reviewedByFamily[""], committed)
		for _, answer := range answers[index] {
			own := committed
			own.payoutCents, own.isWrong = answer.PayoutCents, !answer.Agrees
			reviewedByFamily[answer.Family] = append(reviewedByFamily[answer.Family], own)
		}
	}
	for _, family := range slices.Sorted(maps.Keys(reviewedByFamily)) {
		estimate := estimateErrors(reviewedByFamily[family], skipped, group.sums[commitCounter])
		estimate.Period, estimate.Family, estimate.UnusedCount = group.label, family, int(group.sums[reviewCounter])-len(reviewedByFamily[""])
		estimates = append(estimates, estimate)
	}
	return estimates
}
