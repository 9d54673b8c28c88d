package simmodel

import (
	"math"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// codeSet is a bit set over materialCodes.
type codeSet uint16

const (
	belowDeductible codeSet = 1 << iota
	coveredLoss
	depreciationApplied
	excludedPeril
	insufficientDocumentation
	limitApplied
	outsideCoveragePeriod
	partialCoverage
	suspectedFraud
)

// materialCodes holds the default policy's material codes, sorted, in the bit order of codeSet.
var materialCodes = [...]string{
	"BELOW_DEDUCTIBLE", "COVERED_LOSS", "DEPRECIATION_APPLIED", "EXCLUDED_PERIL", "INSUFFICIENT_DOCUMENTATION",
	"LIMIT_APPLIED", "OUTSIDE_COVERAGE_PERIOD", "PARTIAL_COVERAGE", "SUSPECTED_FRAUD",
}

// codeLists maps every codeSet to its sorted codes, so that drawing an answer allocates nothing.
var codeLists = func() (lists [1 << len(materialCodes)][]string) {
	for set := range lists {
		for bit, code := range materialCodes {
			if set&(1<<bit) != 0 {
				lists[set] = slices.Clip(append(lists[set], code))
			}
		}
	}
	return lists
}()

// The codes that the checker cannot confirm or refute from the facts.
var (
	discretionaryDenialCodes   = []codeSet{excludedPeril, insufficientDocumentation, suspectedFraud}
	discretionaryApprovalCodes = []codeSet{depreciationApplied, partialCoverage}
)

const (
	// With the 5% of generated claims that are not payable, 80% are approved.
	discretionaryDenialRate = 0.158
	depreciationRate        = 0.5

	verdictChangeShare = 0.3
	amountChangeShare  = 0.5
	minAmountChange    = 0.05
	maxAmountChange    = 0.40
	// numberedAmountFactor is the ratio between the payouts of consecutive numbered answers.
	numberedAmountFactor = 0.9
)

// judgement is a claim.Form with its codes as a bit set.
type judgement struct {
	verdict     claim.Verdict
	payoutCents int64
	codes       codeSet
}

func (j judgement) toForm() claim.Form {
	return claim.Form{Verdict: j.verdict, PayoutCents: j.payoutCents, ReasonCodes: codeLists[j.codes]}
}

// ComputeMaxPayout returns the highest payout that the default policy admits
// for facts, or 0 if it admits no approval.
func ComputeMaxPayout(facts *claim.Facts) int64 {
	if !isInCoveragePeriod(facts) {
		return 0
	}
	return max(0, min(facts.ClaimedCents, facts.Coverage.LimitCents)-facts.Coverage.DeductibleCents)
}

func isInCoveragePeriod(facts *claim.Facts) bool {
	return facts.Coverage.EffectiveFrom <= facts.LossDate && facts.LossDate <= facts.Coverage.EffectiveTo
}

func drawReference(random stream, facts *claim.Facts) judgement {
	maxPayout := ComputeMaxPayout(facts)
	switch {
	case maxPayout == 0 && isInCoveragePeriod(facts):
		return judgement{verdict: claim.Deny, codes: belowDeductible}
	case maxPayout == 0:
		return judgement{verdict: claim.Deny, codes: outsideCoveragePeriod}
	case random.drawBernoulli(discretionaryDenialRate):
		return drawDenial(&random)
	default:
		return drawApproval(&random, facts, maxPayout)
	}
}

func drawDenial(random *stream) judgement {
	return judgement{verdict: claim.Deny, codes: drawElement(random, discretionaryDenialCodes)}
}

func drawApproval(random *stream, facts *claim.Facts, maxPayout int64) judgement {
	approval := judgement{verdict: claim.Approve, payoutCents: maxPayout, codes: coveredLoss}
	if facts.ClaimedCents > facts.Coverage.LimitCents {
		approval.codes |= limitApplied
	}
	if random.drawBernoulli(depreciationRate) {
		approval.payoutCents = max(1, scaleCents(maxPayout, random.drawUniform(0.5, 0.95)))
		approval.codes |= depreciationApplied
	}
	return approval
}

// drawDivergent returns a judgement that passes the checker and differs in
// meaning from reference. If the drawn kind of change cannot do both, it
// changes a reason code instead.
func drawDivergent(random stream, facts *claim.Facts, reference judgement) judgement {
	maxPayout, kind := ComputeMaxPayout(facts), random.drawFraction()
	switch {
	case kind < verdictChangeShare && reference.verdict == claim.Approve:
		return drawDenial(&random)
	case kind < verdictChangeShare && maxPayout > 0:
		return drawApproval(&random, facts, maxPayout)
	case kind < verdictChangeShare+amountChangeShare && reference.verdict == claim.Approve:
		change := scaleCents(reference.payoutCents, random.drawUniform(minAmountChange, maxAmountChange))
		if change > checker.GetDefaultPolicy().GetWindowWidth(reference.payoutCents) {
			if random.drawBernoulli(0.5) || reference.payoutCents+change > maxPayout {
				change = -change
			}
			reference.payoutCents += change
			return reference
		}
	}
	if reference.verdict == claim.Approve {
		reference.codes ^= drawElement(&random, discretionaryApprovalCodes)
		return reference
	}
	for {
		if denial := drawDenial(&random); denial.codes != reference.codes {
			return denial
		}
	}
}

// drawNumberedAnswer returns the claim's wrong answer with the given number, from 1. The first has the other
// verdict on verdictChangeShare of the claims. The others lower the amount, or give other reasons for a denial.
func drawNumberedAnswer(random stream, facts *claim.Facts, reference judgement, number int) judgement {
	maxPayout := ComputeMaxPayout(facts)
	switch changesVerdict := random.drawBernoulli(verdictChangeShare) && number == 1; {
	case changesVerdict && reference.verdict == claim.Approve:
		return drawDenial(&random)
	case changesVerdict && maxPayout > 0:
		return drawApproval(&random, facts, maxPayout)
	case reference.verdict == claim.Approve:
		reference.payoutCents = max(1, scaleCents(reference.payoutCents, math.Pow(numberedAmountFactor, float64(number))))
		return reference
	}
	otherCodes := []codeSet{0}
	for _, code := range discretionaryDenialCodes {
		for _, codes := range otherCodes {
			otherCodes = append(otherCodes, codes|code)
		}
	}
	otherCodes = slices.DeleteFunc(otherCodes[1:], func(codes codeSet) bool { return codes == reference.codes })
	return judgement{verdict: claim.Deny, codes: otherCodes[(number-1)%len(otherCodes)]}
}

// addJitter multiplies an approved payout by a normal variate with mean 1 and
// the given standard deviation, and clamps it to the range of the checker.
func addJitter(random stream, facts *claim.Facts, reference judgement, deviation float64) judgement {
	if reference.verdict == claim.Approve {
		payoutCents := scaleCents(reference.payoutCents, 1+deviation*random.drawNormal())
		reference.payoutCents = min(max(payoutCents, 1), ComputeMaxPayout(facts))
	}
	return reference
}

func scaleCents(cents int64, factor float64) int64 { return int64(math.Round(float64(cents) * factor)) }
