package report

import (
	"math"

	"gonum.org/v1/gonum/mathext"
)

const (
	confidence      = 0.95
	tailProbability = (1 - confidence) / 2
)

// Interval is an estimate with its confidence interval. A nil member is unknown, because there is no review.
type Interval struct {
	Estimate *float64 `json:"estimate,omitzero"`
	Low      *float64 `json:"low,omitzero"`
	High     *float64 `json:"high,omitzero"`
}

// observation is one sampled answer. The last two fields are zero if it has no review.
type observation struct {
	payoutCents, claimedCents int64
	// isReplaced means that a later commit has set the whole total again, so any error in dollars is that commit's.
	isReplaced  bool
	reviewCents int64
	isWrong     bool
}

// estimateErrors extrapolates a sample to commitCount commits. The lower bounds assume that every skipped commit is
// right, and the upper bounds that each is as wrong as it can be, so no choice of what to skip can narrow an interval.
func estimateErrors(reviewed, skipped []observation, commitCount int64) ErrorEstimate {
	estimate := ErrorEstimate{CommitCount: commitCount, ReviewedCount: len(reviewed), SkippedCount: len(skipped)}
	if len(reviewed) == 0 {
		return estimate
	}
	for _, observed := range reviewed {
		if observed.isWrong {
			estimate.WrongCount++
		}
	}
	estimate.Rate = estimateRate(estimate.WrongCount, len(reviewed), len(skipped))
	estimate.OverpaidCents = estimateSum(reviewed, skipped, commitCount, func(o observation) (actual, possible int64) {
		return o.payoutCents - o.reviewCents, o.payoutCents
	})
	estimate.UnderpaidCents = estimateSum(reviewed, skipped, commitCount, func(o observation) (actual, possible int64) {
		return o.reviewCents - o.payoutCents, o.claimedCents - o.payoutCents
	})
	if int64(len(reviewed)) == commitCount {
		// Every commit is reviewed, so nothing is extrapolated.
		for _, exact := range []*Interval{&estimate.Rate, &estimate.OverpaidCents, &estimate.UnderpaidCents} {
			exact.Low, exact.High = exact.Estimate, exact.Estimate
		}
	}
	return estimate
}

// estimateRate returns the exact binomial interval of Clopper and Pearson.
func estimateRate(wrongCount, reviewedCount, skippedCount int) Interval {
	size, fewest, most := float64(reviewedCount+skippedCount), float64(wrongCount), float64(wrongCount+skippedCount)
	low, high := 0.0, 1.0
	if fewest > 0 {
		low = mathext.InvRegIncBeta(fewest, size-fewest+1, tailProbability)
	}
	if most < size {
		high = mathext.InvRegIncBeta(most+1, size-most, 1-tailProbability)
	}
	return Interval{new(fewest / float64(reviewedCount)), &low, &high}
}

// weightedCount is a sum of rare events with different weights.
type weightedCount struct{ sum, sumOfSquares float64 }

func (c *weightedCount) addEvent(weight float64) {
	c.sum, c.sumOfSquares = c.sum+weight, c.sumOfSquares+weight*weight
}

// computeQuantile uses the gamma distribution that has the mean and the variance of the sum.
func (c weightedCount) computeQuantile(probability float64) float64 {
	if c.sum == 0 {
		return 0
	}
	return mathext.GammaIncRegInv(c.sum*c.sum/c.sumOfSquares, probability) * c.sumOfSquares / c.sum
}

// estimateSum returns the gamma interval of Fay and Feuer for the errors in one direction. measure returns the error of a
// reviewed answer, and the largest one that an answer could have. A normal interval would have no width if the sample holds no error.
// Here the upper bound adds one unseen error, whose size is the mean of the possible errors, weighted by their size.
func estimateSum(reviewed, skipped []observation, commitCount int64, measure func(observation) (actual, possible int64)) Interval {
	var observed, exposure weightedCount
	var largestCents float64
	for _, sampled := range reviewed {
		if sampled.isReplaced {
			continue
		}
		actual, possible := measure(sampled)
		if exposure.addEvent(float64(max(0, possible))); sampled.isWrong && actual > 0 {
			observed.addEvent(float64(actual))
			largestCents = max(largestCents, float64(actual))
		}
	}
	worst := observed
	for _, sampled := range skipped {
		if _, possible := measure(sampled); !sampled.isReplaced {
			worst.addEvent(float64(max(0, possible)))
		}
	}
	if exposure.sum > 0 {
		largestCents = max(largestCents, exposure.sumOfSquares/exposure.sum)
	}
	worst.addEvent(largestCents)
	scale := float64(commitCount) / float64(len(reviewed)+len(skipped))
	return Interval{
		Estimate: new(math.Round(observed.sum * float64(commitCount) / float64(len(reviewed)))),
		Low:      new(math.Round(max(observed.sum, scale*observed.computeQuantile(tailProbability)))),
		High:     new(math.Round(scale * worst.computeQuantile(1-tailProbability))),
	}
}
