package tally

import (
	"container/list"
	"math/bits"
	"sync/atomic"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Tally is an open attempt. It is undecided while Input is nil, then pending until its history
// has emitted the earlier decisions, and then takes late votes until it closes.
type Tally struct {
	// Tally and CountedVotes are the replicated part; all other fields follow from them. Tally.Votes is nil.
	*wire.Tally
	CountedVotes []Vote
	// The masks include the discarded votes. ApprovingMask and DenyingMask cover both ballots.
	VotedMask, RevotedMask, ApprovingMask, DenyingMask uint64
	// CheckedMask holds the authors whose vote a preparation has checked. It affects no result.
	CheckedMask atomic.Uint64
	// element is nil once the tally has closed.
	element   *list.Element
	isTouched bool
	// IsFirstInHistory saves a read, and lets the record be built concurrently.
	IsFirstInHistory bool
	// Claim saves reading a whole archived block for a second ballot. It is nil after the decision, and
	// after a restart. The host shares it, so it is immutable.
	Claim *claim.Claim
	// Record is set from the decision of a tally that is first in its history until its emission, in the same commit.
	Record *Record

	Policy        *checker.Policy
	Facts         claim.Facts
	ClaimDigest   claim.Digest
	Subject       claim.Digest
	nextInHistory *Tally
	Published     *Published
}

// New returns a tally that pins policy and the history context of facts.
func New(stored *wire.Tally, facts claim.Facts, policy *checker.Policy) *Tally {
	created := &Tally{Tally: stored, Facts: facts, ClaimDigest: facts.ComputeDigest()}
	created.PinContext(policy, facts.History)
	// A tally that was open at the migration from format 1 continues under the initial version.
	stored.RulesVersion = max(stored.RulesVersion, rules.InitialVersion)
	return created
}

// PinContext sets the policy and the history context, and the subject that follows from them.
func (t *Tally) PinContext(policy *checker.Policy, history claim.HistoryContext) {
	t.Policy, t.Facts.History, t.HistoryContext = policy, history, EncodeHistoryContext(history)
	t.Subject = history.ExtendSubject(claim.ComputeSubject(t.ClaimDigest, t.Facts.Attempt, policy.GetDigest()))
}

// GetOriginalID returns the claim ID that names the tally's history.
func (t *Tally) GetOriginalID() string { return claim.GetOriginalID(t.Facts.ID) }

// GetCastMask returns the replicas whose votes count.
func (t *Tally) GetCastMask() uint64 { return t.VotedMask &^ t.DiscardedMask }

// GetMissingMask returns the replicas that could still vote. Bits beyond the committee are set.
func (t *Tally) GetMissingMask() uint64 { return ^(t.VotedMask | t.DiscardedMask) }

// GetAcceptedMask returns the replicas whose first ballots the tally still takes. Under rules version 4, a
// replica that the decision did not allow for counts as crashed.
func (t *Tally) GetAcceptedMask() uint64 {
	if t.Input != nil && t.AwaitsAllBallots() {
		return t.GetMissingMask() & t.Input.AwaitedMask
	}
	return t.GetMissingMask()
}

// GetOutstandingMask returns the replicas that owe a first or a second ballot.
func (t *Tally) GetOutstandingMask() uint64 {
	return t.GetMissingMask() | t.PendingRevoteMask&^t.DiscardedMask
}

// GetNeededOrdinal returns the ordinal of the ballot that the tally takes from replica, or 0. After
// the decision it takes only first ballots, which calibration needs.
func (t *Tally) GetNeededOrdinal(replica int) uint32 {
	switch {
	case replicaset.Set(t.GetAcceptedMask()).Contains(replica):
		return decision.FirstOrdinal
	case replicaset.Set(t.GetOutstandingMask()).Contains(replica) && t.Input == nil:
		return decision.SecondOrdinal
	}
	return 0
}

// GetSubmitter requires a tally that has no record yet.
func (t *Tally) GetSubmitter() claim.Submitter {
	tokenName, authority, _ := claim.ParseToken(t.TokenName) // The admission has validated it.
	return claim.Submitter{ClientKey: t.ClientKey, TokenName: tokenName, Authority: authority}
}

// Record is a decision with its encoding in the log.
type Record struct {
	Entry   record.Entry
	Encoded []byte
}

// CountMaxSupporters returns an upper bound on the supporters of any form, which ends most evaluations without reading the votes.
func (t *Tally) CountMaxSupporters() int {
	return max(bits.OnesCount64(t.ApprovingMask&^t.DiscardedMask), bits.OnesCount64(t.DenyingMask&^t.DiscardedMask))
}

// AwaitsAllBallots reports whether the tally pins rules version 4.
func (t *Tally) AwaitsAllBallots() bool {
	return rules.GetNearestDefinition(t.RulesVersion).Voting.AwaitsAllBallots
}

// HasFinalization reports whether the tally pins rules version 5 or later.
func (t *Tally) HasFinalization() bool {
	return rules.GetNearestDefinition(t.RulesVersion).Histories.HasFinalization
}

// KeepsAllBallots reports whether the tally pins rules version 6 or later.
func (t *Tally) KeepsAllBallots() bool {
	return rules.GetNearestDefinition(t.RulesVersion).Histories.KeepsAllBallots
}

// HasHolds reports whether the tally pins rules version 3 or later.
func (t *Tally) HasHolds() bool { return rules.GetNearestDefinition(t.RulesVersion).Histories.HasHolds }

// IsClosed reports whether the tally has left its Set, or has not entered one yet.
func (t *Tally) IsClosed() bool { return t.element == nil }
