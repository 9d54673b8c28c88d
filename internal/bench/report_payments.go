package bench

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/record"
)

// addRefusals counts a claim ID as refused if every submission of it was.
func (report *Report) addRefusals(submissions []*history.Submission) {
	isAcceptedByID := map[string]bool{}
	for _, submission := range submissions {
		if !submission.IsBulk {
			isAcceptedByID[submission.Facts.ID] = isAcceptedByID[submission.Facts.ID] || submission.Refusal == nil
		}
		if submission.Refusal != nil {
			report.Refused[submission.Refusal.Code]++
		}
	}
	for _, isAccepted := range isAcceptedByID {
		if !isAccepted {
			report.RefusedClaims++
		}
	}
	report.Claims = len(isAcceptedByID)
	report.RefusedFraction = float64(report.RefusedClaims) / float64(max(report.Claims, 1))
}

// ComputeShare divides count by the number of attempts, in which each refused claim counts as one.
func (report *Report) ComputeShare(count int) float64 {
	return float64(count) / float64(max(report.Submitted+report.RefusedClaims, 1))
}

// addPayments requires addRefusals.
func (report *Report) addPayments(decided []*history.Attempt, lateDissents map[string][]*record.LateDissent) {
	arrivals := map[string]time.Duration{}
	for _, attempt := range decided {
		if attempt.Facts.Attempt == 1 {
			arrivals[attempt.Facts.ID] = attempt.ScheduledAt
		}
	}
	var latencies []time.Duration
	for _, attempt := range decided {
		commit := attempt.Decision
		if commit.Hold == claim.AwaitingBallots {
			report.AwaitedBallots++
		}
		isContested := func(dissent *record.LateDissent) bool { return dissent.ContestedSequence == commit.Sequence }
		switch hold := commit.GetEffect().Hold; {
		case hold == claim.AwaitingBallots:
			report.WaitingClaims++
		case hold != "":
			report.HeldCommits++
			report.Holds[hold]++
		case slices.ContainsFunc(lateDissents[claim.GetOriginalID(commit.ClaimID)], isContested):
			report.LateDissents++
		case commit.HasSetTotal():
			paidAt := attempt.DecidedAt
			if finalized := commit.GetLastFinalization(); finalized != nil {
				paidAt = max(paidAt, finalized.ObservedAt)
			}
			latencies = append(latencies, paidAt-arrivals[commit.ClaimID])
		}
	}
	report.AwaitedFraction = report.ComputeShare(report.AwaitedBallots)
	report.PayableFraction = float64(len(latencies)) / float64(max(report.Claims, 1))
	report.PaymentLatency = computePercentiles(latencies)
}
