package claim

import "time"

// Trigger is the event that ended the wait for an attempt's decision.
type Trigger string

const (
	// AllBallots means that every replica that is not excluded had voted.
	AllBallots Trigger = "all_ballots"
	// ConclusiveTally means that no value of the missing ballots could change the commit.
	ConclusiveTally Trigger = "conclusive_tally"
	// ExpectedBallots means that every replica that was reachable and not behind had voted.
	ExpectedBallots Trigger = "expected_ballots"
	// AnswerWindow means that the policy's answer window had ended.
	AnswerWindow Trigger = "answer_window"
	// Expiry means that the attempt had expired.
	Expiry Trigger = "expiry"
)

// In Timing.BallotMilliseconds, NoBallot marks a voter whose ballot the decision has not counted, and NoVoter a
// learner or a removed replica.
const (
	NoBallot = -1
	NoVoter  = -2
)

// Timing holds the certified times of an attempt before its decision.
type Timing struct {
	AdmissionTime time.Time `json:"admission_time"`
	// LineMilliseconds is the time that the attempt spent in the admission queue before its admission.
	LineMilliseconds int64 `json:"line_ms,omitzero"`
	// BallotMilliseconds is indexed by replica. It holds the time from the admission until the ballot was ordered.
	BallotMilliseconds []int64 `json:"ballot_ms"`
	Trigger            Trigger `json:"trigger"`
}

// ListMissingReplicas returns the replicas whose ballots d has not counted. It is empty before rules version 5.
func (d Decision) ListMissingReplicas() (replicas []int) {
	if d.Timing == nil {
		return nil
	}
	for replica, milliseconds := range d.Timing.BallotMilliseconds {
		if milliseconds == NoBallot {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}
