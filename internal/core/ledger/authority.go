package ledger

import (
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// parseSubmitter returns a *claim.FieldError if the active rules do not accept token.
func (l *Ledger) parseSubmitter(clientKey []byte, token string) (submitter claim.Submitter, err error) {
	if token != "" && !l.GetRules().Histories.HasHolds {
		return claim.Submitter{ClientKey: clientKey, TokenName: token}, claim.ValidateTokenName(token)
	}
	submitter.ClientKey = clientKey
	submitter.TokenName, submitter.Authority, err = claim.ParseToken(token)
	return submitter, err
}

// getSubmitter requires a tally that has no record yet.
func (t *tally) getSubmitter() claim.Submitter {
	tokenName, authority, _ := claim.ParseToken(t.TokenName) // The admission has validated it.
	return claim.Submitter{ClientKey: t.ClientKey, TokenName: tokenName, Authority: authority}
}

func newAuthorityRefusal(format string, values ...any) *wire.Receipt {
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_FORBIDDEN, Detail: fmt.Sprintf(format, values...)}
}

// checkTerms returns a refusal if authority has fixed terms, and facts repeats neither the original claim of
// the history nor the claim of one of its newest records. history is nil before its first record.
func (l *Ledger) checkTerms(authority claim.Authority, facts *claim.Facts, history *wire.ClaimRow) (*wire.Receipt, error) {
	if !authority.FixedTerms {
		return nil, nil
	}
	var indexes []uint64
	if history != nil {
		if err := l.rows.CommitBatch(); err != nil {
			return nil, err
		}
		count := min(history.DecidedCount, l.GetRules().Histories.RepeatableRecordCount)
		newestIndexes, err := l.index.ListHistory(claim.GetOriginalID(facts.ID), history.DecidedCount-count+1, int(count))
		if err != nil {
			return nil, err
		}
		indexes = append([]uint64{history.Attempts[len(history.Attempts)-1].RecordIndex}, newestIndexes...)
	}
	for _, index := range indexes {
		l.state.ReplayMicroseconds += l.GetRules().Ledger.SubmissionMicroseconds
		entry, err := l.log.ReadEntry(index)
		if err != nil {
			return nil, err
		}
		if isRepeated, err := l.repeatsClaim(*facts, entry); isRepeated || err != nil {
			return nil, err
		}
	}
	return newAuthorityRefusal("a token that cannot submit must repeat loss_date, claimed_cents and coverage of a claim in the history, " +
		"and also its facts and narrative if the policy declares facts"), nil
}

// repeatsClaim reports whether facts has the terms and the declared facts of the claim of entry. A record
// commits to declared facts only together with the narrative, because a digest of them alone would
// disclose them to anyone who tries their few possible values.
func (l *Ledger) repeatsClaim(facts claim.Facts, entry record.Entry) (bool, error) {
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
	policy, err := l.loadPolicy(policyDigest)
	return err == nil && len(policy.GetFacts()) == 0, err
}
