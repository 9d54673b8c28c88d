package claim

// Hold is the reason why a commit leaves the total of its history unchanged until a person resolves it.
type Hold string

// If several holds apply to a commit, its record has the first of them.
const (
	// EarlierDissent means that the history has open dissent.
	EarlierDissent Hold = "earlier_dissent"
	// PayoutDecrease means that the commit would lower the total.
	PayoutDecrease Hold = "payout_decrease"
	// FollowsResolution means that the commit would change the total of a history that has a resolution.
	FollowsResolution Hold = "follows_resolution"
	// PayoutLimit means that the commit would raise the total above the submitter's MaxPayoutCents.
	PayoutLimit Hold = "payout_limit"
)

// SupportsHolds reports whether the rules version of d has holds and late dissent.
func (d Decision) SupportsHolds() bool { return d.RulesVersion >= 3 }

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

// Ballots holds the answers that a decision has counted. A later attempt is evaluated together with
// them, and every node has them in the record even if it lacks the archived votes.
type Ballots struct {
	// Caution is the support margin that applied to the decision.
	Caution uint64 `json:"caution,omitzero"`
	// Answers is in replica order, and omits the replicas that abstained or did not vote.
	Answers []ReplicaAnswer `json:"answers"`
}

// ReplicaAnswer holds the forms of one replica's two ballots, of which at least one is set.
type ReplicaAnswer struct {
	Replica int  `json:"replica"`
	First   Form `json:"first,omitzero"`
	Second  Form `json:"second,omitzero"`
	// Abstaining is true if the replica's standing was not active.
	Abstaining bool `json:"abstaining,omitzero"`
}
