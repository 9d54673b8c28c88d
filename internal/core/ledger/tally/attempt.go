package tally

import (
	"errors"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// Attempt is an admitted attempt with the policy that it pins.
type Attempt struct {
	Subject        claim.Digest
	AdmissionIndex uint64
	Claim          *claim.Claim
	// IsBulk is true if the ballots on live attempts take priority over this one.
	IsBulk bool
	// Facts is set even if Claim is not. It must not be modified.
	Facts  *claim.Facts
	Policy *checker.Policy
	// Ordinal is 1 if the attempt needs a first ballot, and 2 if it needs a second one.
	Ordinal      uint32
	RulesVersion uint32
	// FirstBallotDigest identifies the first ballot that the ledger has counted, if Ordinal is 2.
	FirstBallotDigest []byte
	// IsTrial is true if a learner only scores the answer, so that its rationale is not stored.
	IsTrial bool
	// IsDecided is true if the attempt already has its decision, so that the ballot is a late one.
	IsDecided bool
}

// BuildAttempt returns the request for a first ballot. submitted may be nil.
func (t *Tally) BuildAttempt(submitted *claim.Claim) *Attempt {
	return &Attempt{
		Subject: t.Subject, AdmissionIndex: t.AdmissionIndex, Claim: submitted, Facts: &t.Facts, Policy: t.Policy, IsDecided: t.Input != nil,
		RulesVersion: t.RulesVersion, Ordinal: decision.FirstOrdinal, IsBulk: t.IsBulk,
	}
}

// ReadAttempt returns the request for the next ballot of replica. Its Claim is nil if the node has not back-filled it.
func ReadAttempt(reader *auditlog.ClaimReader, open *Tally, replica int) (*Attempt, error) {
	attempt := open.BuildAttempt(open.Claim)
	if attempt.Claim == nil {
		archived, err := reader.ReadClaim(open.Tally, open.ClaimDigest)
		if err == nil {
			archived.History, attempt.Claim = open.Facts.History, archived
		} else if !errors.Is(err, auditlog.ErrNotStored) {
			return nil, err
		}
	}
	if first := open.FindVote(replica, false); first != nil {
		attempt.Ordinal = decision.SecondOrdinal
		attempt.FirstBallotDigest = slices.Clone(first.ItemDigest[:])
	}
	return attempt, nil
}
