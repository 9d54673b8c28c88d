package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

func TestResolutionDoesNotCancelAWaitingRetry(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideWithoutTally("A", ".AAA.AA.AA.A.")
	f.decideWithoutTally("A", nineApprove)
	f.requireHistory("A", 0, "expired")
	f.requireWaitingCount(1)
	for _, request := range []record.ResolutionRequest{newAnswer("A", lowerApproval), newAnswer("A", denial), {ClaimID: "A", Action: record.KeepTotal}} {
		f.requireResolution("PAYOUT_DECREASE", request)
		request.AllowDecrease = true
		f.requireAuthorizedResolution("FORBIDDEN", request, nil, claim.Authority{MaxPayoutCents: new(int64(399_999))})
	}
	f.requireWaitingCount(1)
	f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A", Action: record.AcceptDecision})
	f.requireHistory("A", 400_000, "")
}

func TestWaitingCommitCanBeOverturned(t *testing.T) {
	f := newFixture(t, Options{})
	index := f.decideWithoutTally("A", ".DDD.DD.DD.DD")
	f.requireAuthorizedResolution("ADMITTED", newAnswer("A~1", approval), newClaim("A~1", 1), claim.Authority{FixedTerms: true})
	f.requireWaitingCount(0)
	f.castLateBallots(index, "D...D..D..D..")
	f.requireHistory("A", 400_000, "")

	f.decideWithoutTally("B", nineApprove)
	overturn := newAnswer("B~1", denial)
	f.requireAuthorizedResolution("PAYOUT_DECREASE", overturn, newClaim("B~1", 1), claim.Authority{})
	overturn.AllowDecrease = true
	f.requireAuthorizedResolution("FORBIDDEN", overturn, newClaim("B~1", 1), claim.Authority{MaxPayoutCents: new(int64(399_999))})
	f.requireAuthorizedResolution("ADMITTED", overturn, newClaim("B~1", 1), claim.Authority{})
	f.requireHistory("B", 0, "")

	f.decideWithoutTally("C", evenSplit)
	f.requireAuthorizedResolution("INVALID_RESOLUTION", newAnswer("C~1", approval), newClaim("C~1", 1), claim.Authority{})
}

func TestCommitFromBeforeARequiredFactCanBeOverturned(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideClaim("A", 1, denial)
	earlierPolicy := f.getLastEntry().Decision.PolicyDigest
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"currency","type":"string","required":true}],"tiers":`)})

	changed := newClaim("A~1", 1)
	changed.ClaimedCents++
	f.requireAuthorizedResolution("INVALID_CLAIM", newAnswer("A~1", approval), changed, claim.Authority{})
	f.requireAuthorizedResolution("ADMITTED", newAnswer("A~1", approval), newClaim("A~1", 1), claim.Authority{FixedTerms: true})
	require.Equal(t, earlierPolicy, f.getLastEntry().Resolution.PolicyDigest)
	f.requireHistory("A", 400_000, "")

	current := newClaim("A~2", 1)
	current.DeclaredFacts = `{"currency":"EUR"}`
	f.requireAuthorizedResolution("FORBIDDEN", newAnswer("A~2", approval), current, claim.Authority{FixedTerms: true})
	f.requireAuthorizedResolution("ADMITTED", newAnswer("A~2", approval), current, claim.Authority{})
	require.NotEqual(t, earlierPolicy, f.getLastEntry().Resolution.PolicyDigest)
}
