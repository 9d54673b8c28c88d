// Package evaluation tests a candidate policy or model on the claims of an export, before it decides
// any claim. It contacts no node, and nothing that it reports is certified.
package evaluation

import (
	"errors"
	"io"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/verify"
)

var errNoClaims = errors.New(`the export holds no claim with its votes; write it with "quorate export --claims"`)

var errNoReviews = errors.New("the export holds no review of its claims; it must reach from their decisions to their reviews")

var errNoSampledReviews = errors.New(`no review is in the random sample; give --since and --until of the "quorate review sample" that was reviewed`)

// visitAudits calls visit for each decision whose claim and votes are in export, and then applies each
// record to histories unless that is nil. It returns the number of the other decisions.
func visitAudits(export io.Reader, histories historyStates, visit func(audit *verify.AuditBundle, families []string) error) (skippedCount int, err error) {
	err = errNoClaims
	for exported, readErr := range verify.ReadExport(export) {
		audit := exported.Audit
		switch {
		case readErr != nil:
			return 0, readErr
		case audit != nil:
			if !isWellFormed(audit, len(exported.Families)) {
				return 0, errors.New(`an audit bundle is malformed; "quorate verify" names the cause`)
			}
			audit.Claim.History = audit.History
			if err = visit(audit, exported.Families); err != nil {
				return 0, err
			}
			exported.Entry.Decision = new(audit.Result.GetEffectiveDecision())
		case exported.Entry.Decision != nil:
			skippedCount++
		}
		histories.applyEntry(exported.Entry)
	}
	return skippedCount, err
}

func isWellFormed(audit *verify.AuditBundle, replicaCount int) bool {
	return audit.Claim != nil && len(audit.Inputs.Standings) == replicaCount && len(audit.Inputs.Awaited) == replicaCount &&
		(audit.Result.Finalization == nil || audit.Result.Finalization.Record.Finalization != nil) &&
		!slices.ContainsFunc(audit.ListBallots(), func(vote *verify.AuditVote) bool { return vote.Replica < 0 || vote.Replica >= replicaCount })
}

// getVoteForm returns the zero form for an abstention.
func getVoteForm(vote *verify.AuditVote) claim.Form {
	form := claim.Form{PayoutCents: vote.Answer.PayoutCents, ReasonCodes: vote.Answer.ReasonCodes}
	if form.Verdict.UnmarshalText([]byte(vote.Answer.Verdict)) != nil {
		return claim.Form{}
	}
	return form
}

// recordedPolicies holds the compiled policies of an export.
type recordedPolicies map[claim.Digest]*checker.Policy

func (p recordedPolicies) loadPolicy(audit *verify.AuditBundle) (_ *checker.Policy, err error) {
	digest := audit.Result.Decision.PolicyDigest
	if p[digest] == nil {
		p[digest], err = checker.ParseAdoptedPolicy(audit.Policy)
	}
	return p[digest], err
}
