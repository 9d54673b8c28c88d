package simmodel

import (
	"fmt"
	"math"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	lapsedCoverageRate  = 0.03
	belowDeductibleRate = 0.02
	medianExcessCents   = 300_000
	maxExcessCents      = 100_000_000
)

var (
	coverageTypes   = []string{"auto", "home", "renters", "commercial"}
	limitsCents     = []int64{1_000_000, 2_500_000, 5_000_000, 10_000_000, 30_000_000}
	deductibleCents = []int64{25_000, 50_000, 100_000, 250_000}
	firstLossDate   = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// GenerateClaim returns claim number index of the sequence that seed
// determines. Its narrative has exactly narrativeBytes bytes, and its ID is
// unique to (seed, index).
func GenerateClaim(seed, index uint64, narrativeBytes int) *claim.Claim {
	random := stream(labelClaim).deriveStream(seed).deriveStream(index)
	lossDate := firstLossDate.AddDate(0, 0, random.drawIndex(365))
	effectiveFrom := lossDate.AddDate(0, 0, -random.drawIndex(360))
	if random.drawBernoulli(lapsedCoverageRate) {
		effectiveFrom = lossDate.AddDate(-1, 0, -1-random.drawIndex(90))
	}
	coverage := claim.Coverage{
		Type:            drawElement(&random, coverageTypes),
		LimitCents:      drawElement(&random, limitsCents),
		DeductibleCents: drawElement(&random, deductibleCents),
		EffectiveFrom:   effectiveFrom.Format(time.DateOnly),
		EffectiveTo:     effectiveFrom.AddDate(1, 0, -1).Format(time.DateOnly),
	}
	// The amount above the deductible is log-normal.
	claimedCents := coverage.DeductibleCents + min(scaleCents(medianExcessCents, math.Exp(random.drawNormal())), maxExcessCents)
	if random.drawBernoulli(belowDeductibleRate) {
		claimedCents = scaleCents(coverage.DeductibleCents, random.drawUniform(0.3, 1))
	}
	return &claim.Claim{
		Terms: claim.Terms{
			ID: fmt.Sprintf("CLM-%d-%07d", seed, index), Attempt: 1,
			LossDate: lossDate.Format(time.DateOnly), ClaimedCents: claimedCents, Coverage: coverage,
		},
		Narrative: string(appendProse(nil, random, narrativeBytes)),
	}
}
