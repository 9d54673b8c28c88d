package admission

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// CheckTerms returns a refusal if authority has fixed terms, and facts repeats neither the original claim of
// the history nor the claim of one of its newest records. history is nil before its first record.
func (a *Admitter) CheckTerms(authority claim.Authority, facts *claim.Facts, history *wire.ClaimRow) (*wire.Receipt, error) {
	if !authority.FixedTerms {
		return nil, nil
	}
	if policyDigest, err := a.FindRepeatedPolicy(facts, history); policyDigest != nil || err != nil {
		return nil, err
	}
	return NewAuthorityRefusal("a token that cannot submit must repeat loss_date, claimed_cents and coverage of a claim in the history, " +
		"and also its facts and narrative if the policy declares facts"), nil
}

// FindRepeatedPolicy returns the digest of the policy of the first claim that facts repeats, among those that CheckTerms allows, or nil.
func (a *Admitter) FindRepeatedPolicy(facts *claim.Facts, history *wire.ClaimRow) (*claim.Digest, error) {
	var indexes []uint64
	if history != nil {
		if err := a.rows.CommitBatch(); err != nil {
			return nil, err
		}
		count := min(history.DecidedCount, a.state.GetRules().Histories.RepeatableRecordCount)
		newestIndexes, err := a.index.ListHistory(claim.GetOriginalID(facts.ID), history.DecidedCount-count+1, int(count))
		if err != nil {
			return nil, err
		}
		indexes = append([]uint64{history.Attempts[len(history.Attempts)-1].RecordIndex}, newestIndexes...)
	}
	for _, index := range indexes {
		a.state.ReplayMicroseconds += a.state.GetRules().Ledger.SubmissionMicroseconds
		entry, err := a.log.ReadEntry(index)
		if err != nil {
			return nil, err
		}
		switch isRepeated, err := a.repeatsClaim(*facts, entry); {
		case err != nil:
			return nil, err
		case isRepeated && entry.Decision != nil:
			return &entry.Decision.PolicyDigest, nil
		case isRepeated:
			return &entry.Resolution.PolicyDigest, nil
		}
	}
	return nil, nil
}

// repeatsClaim reports whether facts has the terms and the declared facts of the claim of entry. A record
// commits to declared facts only together with the narrative, because a digest of them alone would
// disclose them to anyone who tries their few possible values.
func (a *Admitter) repeatsClaim(facts claim.Facts, entry record.Entry) (bool, error) {
	var claimDigest, policyDigest claim.Digest
	switch decided, resolved := entry.Decision, entry.Resolution; {
	case decided != nil:
		facts.ID, facts.Attempt, claimDigest, policyDigest = decided.ClaimID, decided.Attempt, decided.ClaimDigest, decided.PolicyDigest
	case entry.HasOwnClaim():
		facts.ID, facts.Attempt, claimDigest, policyDigest = resolved.ClaimID, 1, resolved.ClaimDigest, resolved.PolicyDigest
	default:
		return false, nil
	}
	if isIdentical := facts.ComputeDigest() == claimDigest; isIdentical || facts.DeclaredFacts != "" || facts.GetSummary() != entry.GetTerms() {
		return isIdentical, nil
	}
	policy, err := a.policies.Load(policyDigest)
	return err == nil && len(policy.GetFacts()) == 0, err
}
