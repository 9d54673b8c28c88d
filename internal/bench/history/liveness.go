package history

import "time"

const (
	// DecisionDeadline is the time within which promise 5 requires a decision.
	DecisionDeadline = 30 * time.Second
	maxLateFraction  = 0.01
)

// Outage is a period in which promise 5 does not apply: more than f replicas of a committee are
// Byzantine or stopped, or the network is partitioned.
type Outage struct {
	// End is Never if the outage lasts to the end of the run.
	Start, End time.Duration
}

// Timeline describes the faults of a run.
type Timeline struct {
	// Outages is sorted, and its periods do not overlap.
	Outages []Outage
	// End is when the clients stopped waiting.
	End time.Duration
	// ExpiryIncrease is the time by which the expiry of the nodes exceeds its default. It extends DecisionDeadline.
	ExpiryIncrease time.Duration
}

// ComputeDeadline returns the end of the first 30 s without an outage after sentAt, or Never.
func (t Timeline) ComputeDeadline(sentAt time.Duration) time.Duration {
	deadline := sentAt + DecisionDeadline + t.ExpiryIncrease
	for _, outage := range t.Outages {
		if outage.Start < deadline && outage.End > sentAt {
			if outage.End == Never {
				return Never
			}
			deadline = outage.End + DecisionDeadline + t.ExpiryIncrease
		}
	}
	return deadline
}

func (r *Recorder) checkLiveness(timeline Timeline) {
	var coveredCount, lateCount int
	for _, attempt := range r.attempts {
		startTime := attempt.SentAt
		if attempt.IsBulk {
			startTime = attempt.AdmittedAt // Its wait for capacity has no bound.
		}
		if startTime == Never {
			continue
		}
		deadline := timeline.ComputeDeadline(startTime)
		if deadline == Never || attempt.DecidedAt == Never && deadline > timeline.End {
			continue
		}
		coveredCount++
		if attempt.DecidedAt > deadline {
			lateCount++
		}
	}
	if float64(lateCount) > maxLateFraction*float64(coveredCount) {
		r.addViolation(5, "late_decisions", "%d of %d attempts had no decision after %s without an outage", lateCount, coveredCount, DecisionDeadline+timeline.ExpiryIncrease)
	}
}
