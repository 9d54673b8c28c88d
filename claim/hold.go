package claim

import "slices"

// Hold is the reason why a commit leaves the total of its history unchanged.
type Hold string

// If several holds apply to a commit, its record has the first of them.
const (
	// AwaitingBallots means that missing ballots could still dispute or complete the commit, or that an earlier
	// commit of its history waits for that reason. It is the only hold that needs no person: a finalization ends it.
	AwaitingBallots Hold = "awaiting_ballots"
	// MissingBallots means that the release timeout has passed, and that the commit has a rival answer or an abstention, or needs the support of a missing ballot.
	MissingBallots Hold = "missing_ballots"
	// LateDissent means that ballots which arrived after the commit contest it.
	LateDissent Hold = "late_dissent"
	// DiscountedDissent means that the commit is contested, but only with the help of a marked replica or pair.
	DiscountedDissent Hold = "discounted_dissent"
	// Abstentions means that the commit would be contested if replicas that abstained had dissented.
	Abstentions Hold = "abstentions"
	// EarlierDissent means that the history has open dissent.
	EarlierDissent Hold = "earlier_dissent"
	// PayoutDecrease means that the commit would lower the total.
	PayoutDecrease Hold = "payout_decrease"
	// FollowsResolution means that the commit would change the total of a history that has a resolution.
	FollowsResolution Hold = "follows_resolution"
	// PayoutLimit means that the commit would raise the total above the submitter's MaxPayoutCents.
	PayoutLimit Hold = "payout_limit"
)

// AllBallotsRulesVersion is the first rules version for which Decision.KeepsAllBallots holds.
const AllBallotsRulesVersion = 6

// SupportsHolds reports whether the rules version of d has holds and late dissent.
func (d Decision) SupportsHolds() bool { return d.RulesVersion >= 3 }

// SupportsFinalization reports whether the rules version of d has open commits, waivers and finalizations.
func (d Decision) SupportsFinalization() bool { return d.RulesVersion >= 5 }

// KeepsAllBallots reports whether the rules version of d treats an abstention as a possible dissent, and judges a retry
// by every ballot of the attempts that it repeats.
func (d Decision) KeepsAllBallots() bool { return d.RulesVersion >= AllBallotsRulesVersion }

// IsOpen reports whether d is a commit that late ballots or waivers can finalize.
func (d Decision) IsOpen() bool { return d.IsCommit() && d.Ballots != nil }

// AcceptsLateBallots reports whether late_ballots records can name d: it is an open commit, or an abort whose missing ballots stay owed.
func (d Decision) AcceptsLateBallots() bool {
	return d.IsOpen() || d.Ballots != nil && len(d.Ballots.Missing) > 0
}

// OpensDissent reports whether d is an abort that has, or can still get, the two answers that a contest needs.
func (d Decision) OpensDissent() bool {
	return d.Outcome == Abort && (d.IsDisagreement() || d.Ballots != nil && len(d.Ballots.Answers)+len(d.Ballots.Missing) >= 2)
}

// GetForm returns the committed answer. That of a verdict commit has only the verdict.
func (d Decision) GetForm() Form {
	form := Form{Verdict: d.Verdict, ReasonCodes: d.ReasonCodes}
	if d.PayoutCents != nil {
		form.PayoutCents = *d.PayoutCents
	}
	return form
}

// GetProposedCents returns the total that d sets unless it is held. For an abort and for an approving
// verdict commit, isSet is false.
func (d Decision) GetProposedCents() (cents int64, isSet bool) {
	switch {
	case d.IsCommit() && d.Verdict == Deny:
		return 0, true
	case d.IsCommit() && d.PayoutCents != nil:
		return *d.PayoutCents, true
	}
	return 0, false
}

// Ballots holds the answers that a decision has counted. Late ballots and later attempts are evaluated together with
// them, and every node has them in the record even if it lacks the archived votes.
type Ballots struct {
	// Caution is the support margin that applied to the decision.
	Caution uint64 `json:"caution,omitzero"`
	// Answers is in replica order, and omits the replicas that abstained or did not vote.
	Answers []ReplicaAnswer `json:"answers"`

	// The remaining members are set only on an open commit and, from rules version 6, on an abort.

	// Missing lists the replicas that had not voted, and were not excluded.
	Missing []int `json:"missing,omitempty"`
	// Dissenters lists the replicas whose contest holds the commit, or keeps it from having an amount.
	Dissenters []int `json:"dissenters,omitempty"`
	// Abstainers lists the replicas whose abstentions hold the commit.
	Abstainers []int `json:"abstainers,omitempty"`
	// MissingEarlier lists the replicas whose ballots on the repeated attempts were still owed.
	MissingEarlier []int `json:"missing_earlier,omitempty"`
	// Marked and MarkedPairs list the replicas and the pairs whose contests are discounted.
	Marked      []int    `json:"marked,omitempty"`
	MarkedPairs [][2]int `json:"marked_pairs,omitempty"`
	// Subject is the digest that every ballot of the attempt signs.
	Subject Digest `json:"subject,omitzero"`
	// RepeatedAttempts is the number of directly preceding attempts that have the same claim and policy.
	RepeatedAttempts int `json:"repeated_attempts,omitzero"`
	// FollowsLastingDissent is true if the history has dissent that only a resolution can close. OpenPredecessorIndex is the log
	// index of the history's previous commit, unless that had closed. The two summarize all earlier records for later reviews.
	FollowsLastingDissent bool    `json:"follows_lasting_dissent,omitzero"`
	OpenPredecessorIndex  *uint64 `json:"open_predecessor_index,omitzero"`
	// ReleaseDeadlineMilliseconds is the committee's ordering time at which the release timeout passes, or 0 if it never does.
	ReleaseDeadlineMilliseconds int64 `json:"release_deadline_ms,omitzero"`
}

// ListOwedReplicas returns, in ascending order, the replicas of Missing and of MissingEarlier.
func (b *Ballots) ListOwedReplicas() []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.Missing, b.MissingEarlier))))
}

// ReplicaAnswer holds the forms of one replica's two ballots, of which at least one is set.
type ReplicaAnswer struct {
	Replica int  `json:"replica"`
	First   Form `json:"first,omitzero"`
	Second  Form `json:"second,omitzero"`
	// Abstaining is true if the replica's status was not active.
	Abstaining bool `json:"abstaining,omitzero"`
}
