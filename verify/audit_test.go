package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
)

func TestAuditReportsLateVotesAndMissingRationales(t *testing.T) {
	f := newFixture(t, 1)
	bundle := f.newAudit()
	bundle.Votes[3].Rationale = nil
	document := encodeJSON(t, bundle)
	require.Contains(t, string(document), `"rationale":"reply of replica 0"`)
	require.Contains(t, string(document), `"rationale_base64":"//4="`)
	description, err := f.verifier.VerifyDocument(document)
	require.NoError(t, err)
	require.Equal(t, "valid audit bundle: claim CLM-1, attempt 1: semantic_commit, approve, payout 432495 cents; recomputed from 11 votes; "+
		"late votes (signed, but not certified): 1; the rationales of replicas [3] are missing", description)
}

func TestAuditAcceptsVotesOfEarlierEpoch(t *testing.T) {
	f := newFixture(t, 1)
	bundle := f.newAudit()
	f.replaceKey(0, 9)
	bundle.Result = f.newResult(bundle.Result.Decision, 9)
	require.NoError(t, f.verifier.VerifyAudit(bundle))
}

func TestAuditRejectsCertifiedDecisionThatVotesDoNotYield(t *testing.T) {
	f := newFixture(t, 1)
	for name, falsify := range map[string]func(*claim.Decision){
		"payout":       func(d *claim.Decision) { d.PayoutCents = new(int64(432500)) },
		"no payout":    func(d *claim.Decision) { d.PayoutCents = nil },
		"verdict":      func(d *claim.Decision) { d.Verdict = claim.Deny },
		"outcome":      func(d *claim.Decision) { d.Outcome = claim.VerdictCommit },
		"reason codes": func(d *claim.Decision) { d.ReasonCodes = nil },
		"abort reason": func(d *claim.Decision) { d.AbortReason = claim.Expired },
		"supporters":   func(d *claim.Decision) { d.Supporters = d.Supporters[1:] },
	} {
		bundle := f.newAudit()
		falsify(&bundle.Result.Decision)
		bundle.Result = f.newResult(bundle.Result.Decision, 9)
		require.ErrorContains(t, f.verifier.VerifyAudit(bundle), "differs from the certified decision", name)
	}
}

func TestAuditRejectsSubstitutedVotes(t *testing.T) {
	f := newFixture(t, 1)
	newVote := func(replica int, subjectMask byte, late bool) AuditVote {
		vote := newApproval(400000)
		vote.Subject[0] ^= subjectMask
		auditVote, err := evidence.NewAuditVote(f.signVote(block.Draft{Author: replica, Round: 10}, vote), late)
		require.NoError(t, err)
		return auditVote
	}
	cases := []struct {
		substitute func(*AuditBundle)
		expected   string
	}{
		{func(b *AuditBundle) { b.Votes[2] = newVote(2, 0, false) }, "certified votes_digest"},
		{func(b *AuditBundle) { b.Votes = append(b.Votes, newVote(12, 0, false)) }, "certified votes_digest"},
		{func(b *AuditBundle) { b.Votes = append(b.Votes, newVote(12, 1, true)) }, "on another claim"},
		{func(b *AuditBundle) { b.Votes = slices.Insert(b.Votes, 3, newVote(2, 0, true)) }, "repeats a replica"},
		{func(b *AuditBundle) { b.Votes[0].Rationale = b.Votes[1].Rationale }, "signed rationale_digest"},
		{func(b *AuditBundle) { b.Votes[10].Rationale = new("text") }, "rationale_base64"},
		{func(b *AuditBundle) { b.Claim = nil }, "claim is missing"},
	}
	for _, testCase := range cases {
		bundle := f.newAudit()
		testCase.substitute(bundle)
		require.ErrorContains(t, f.verifier.VerifyAudit(bundle), testCase.expected)
	}
}
