package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// decideByHalves admits an attempt on which the even replicas vote first and the odd ones second.
// The attempt then expires, so that no second ballot is awaited.
func (f *fixture) decideByHalves(claimID string, attempt int, first, second claim.Form) {
	subject := f.admitClaim(claimID, attempt)
	var blocks []*block.Block
	for author := range replicaCount {
		blocks = append(blocks, f.signBlock(author, encodeVote(subject, []claim.Form{first, second}[author%2])))
	}
	f.executeCommit(blocks...)
	f.executeWatermarks(listRange(0, replicaCount), f.GetAdmissionCount())
}

func (f *fixture) commitVerdict(claimID string) {
	lower := approval
	lower.PayoutCents /= 2
	f.decideByHalves(claimID, 1, approval, lower)
	require.Equal(f.t, claim.VerdictCommit, f.getLastEntry().Decision.Outcome)
}

func (f *fixture) newResolution(claimID string, expectedSequence uint64, form claim.Form, carried *claim.Claim) *wire.Submission {
	request := record.ResolutionRequest{
		ClaimID: claimID, ExpectedSequence: expectedSequence, Verdict: form.Verdict, PayoutCents: form.PayoutCents, ReasonCodes: form.ReasonCodes, Note: "Invoice checked.",
		AllowDecrease: f.GetRules().Histories.HasHolds,
	}
	submission := &wire.Submission{Resolution: request.Encode(), Predecessor: f.getState(claimID).HeadDigest, TokenName: "adjuster"}
	if carried != nil {
		submission.Claim = carried.Encode()
	}
	return submission
}

func TestResolutionIsRecordedOnceAndEndsTheClaimID(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	f.decideClaim("A", 1, abstention)
	aborted, submission := f.getLastEntry().Decision, f.newResolution("A", 1, approval, nil)
	receipts := f.executeSubmissions(submission, submission, f.newResolution("A", 1, denial, nil)).Receipts[0].Receipts
	require.Equal(t, &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, RecordIndex: new(uint64(1))}, receipts[0])
	require.Equal(t, &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE, RecordIndex: new(uint64(1))}, receipts[1])
	require.Equal(t, wire.AdmissionStatus_ADMISSION_STATUS_STALE_SEQUENCE, receipts[2].Status)
	note, err := f.GetView().ReadNote(1)
	require.NoError(t, err)
	require.Equal(t, "Invoice checked.", note.Text)
	require.Equal(t, &record.Resolution{
		ClaimID: "A", Sequence: 2, Verdict: claim.Approve, PayoutCents: approval.PayoutCents, ReasonCodes: approval.ReasonCodes, NoteDigest: note.ComputeDigest(),
		ClaimDigest: aborted.ClaimDigest, PolicyDigest: aborted.PolicyDigest, RulesVersion: rules.LatestVersion, Terms: newClaim("A", 1).GetSummary(),
		Submitter: claim.Submitter{ClientKey: signing.GetPublicKey(clientKey), TokenName: "adjuster"},
	}, f.getLastEntry().Resolution)

	f.restartLedger()
	require.Equal(t, &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_RESOLVED, RecordIndex: new(uint64(1))},
		getReceipt(t, f.executeSubmissions(f.newSubmission(newClaim("A", 2)))))
	withheld := &wire.Submission{Claim: newClaim("A~1", 1).Encode(), Predecessor: submission.Predecessor}
	require.Equal(t, "PREDECESSOR_MISMATCH", getStatusName(t, f.executeSubmissions(withheld)))
	f.decideClaim("A~1", 1, approval)
	require.Equal(t, "DUPLICATE", getStatusName(t, f.executeSubmissions(submission)))
	indexes, err := f.GetView().ListHistory("A", 1, 9)
	require.NoError(t, err)
	require.Equal(t, []uint64{0, 1, 2}, indexes)
	require.EqualValues(t, 3, f.getLastEntry().Decision.Sequence)
}

func TestResolutionRefusals(t *testing.T) {
	f := newFixture(t, Options{})
	f.commitVerdict("verdict")
	f.decideByHalves("denied", 1, denial, claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}})
	f.decideClaim("committed", 1, approval)
	for _, claimID := range []string{"aborted", "amended", "amended~1", "pending"} {
		f.decideClaim(claimID, 1, abstention)
	}
	f.admitClaim("pending", 2)
	malformed, misnamed := f.newResolution("aborted", 1, approval, nil), f.newResolution("aborted", 1, approval, nil)
	malformed.Resolution, misnamed.TokenName = []byte(`{"other":1}`), "<b>"

	logSize := f.GetLogSize()
	for expected, submission := range map[string]*wire.Submission{
		"UNKNOWN_ORIGINAL: ":                      f.newResolution("unknown", 1, approval, nil),
		"STALE_SEQUENCE: pending attempt":         f.newResolution("pending", 1, approval, nil),
		"STALE_SEQUENCE: has sequence 1":          f.newResolution("aborted", 2, approval, nil),
		"STALE_SEQUENCE: superseded":              f.newResolution("amended", 2, approval, nil),
		"STALE_SEQUENCE: has a semantic commit":   f.newResolution("committed", 1, denial, nil),
		"FAILED_CHECK: the committed verdict":     f.newResolution("denied", 1, approval, nil),
		"FAILED_CHECK: rule":                      f.newResolution("aborted", 1, overpayment, nil),
		"CONTENT_CONFLICT: differs":               f.newResolution("aborted", 1, approval, newClaim("aborted", 2)),
		"INVALID_CLAIM: claim_id committed~1":     f.newResolution("committed~1", 1, denial, newClaim("committed", 1)),
		"INVALID_CLAIM: token_name":               misnamed,
		"INVALID_RESOLUTION: claim is required":   f.newResolution("committed~1", 1, denial, nil),
		"INVALID_RESOLUTION: claim.attempt":       f.newResolution("committed~1", 1, denial, newClaim("committed~1", 2)),
		"INVALID_RESOLUTION: has no commit":       f.newResolution("aborted~1", 1, denial, newClaim("aborted~1", 1)),
		"INVALID_RESOLUTION: verdict":             f.newResolution("aborted", 1, abstention, nil),
		"INVALID_RESOLUTION: expected_sequence":   f.newResolution("aborted", 0, approval, nil),
		"INVALID_RESOLUTION: resolution is malfo": malformed,
	} {
		effects := f.executeSubmissions(submission)
		status, text, _ := strings.Cut(expected, ": ")
		require.Equal(t, status, getStatusName(t, effects), expected)
		require.Contains(t, getReceipt(t, effects).Field+" "+getReceipt(t, effects).Detail, text)
	}
	require.Equal(t, logSize, f.GetLogSize())
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("verdict", 1, approval, nil))))
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("amended~1", 2, approval, nil))))
}

func TestOwnAnswerMayDenyApprovingVerdictCommit(t *testing.T) {
	f := newFixture(t, Options{})
	f.commitVerdict("A")
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A", 1, denial, nil))))
	require.Equal(t, denial, f.getLastEntry().Resolution.GetForm())
}

func TestRefusedResolutionCannotBeReplayedAfterTheAttemptEnds(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	kept := encodeBatch(f.signBatch(clientKey, f.newResolution("A", 1, approval, nil)))
	require.Equal(t, "STALE_SEQUENCE", getStatusName(t, f.executeRound([]int{0}, kept)))
	f.executeRound(listRange(0, replicaCount), encodeVote(subject, abstention))
	require.Equal(t, "PREDECESSOR_MISMATCH", getStatusName(t, f.executeRound([]int{0}, kept)))
}

func TestOverturnKeepsItsClaimAndChangesNoDecision(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideClaim("A", 1, approval)
	effects := f.executeSubmissions(f.newResolution("A~fraud", 1, denial, newClaim("A~fraud", 1)), f.newSubmission(newClaim("B", 1)))
	require.True(t, f.getLastEntry().Resolution.Overturns)
	require.Len(t, effects.Admitted, 1, "only B gets a vote")
	state := f.getState("A")
	require.Equal(t, []uint64{0, 0, 1}, []uint64{*state.LatestRecordIndex, *state.LatestCommitRecordIndex, *state.LatestResolutionRecordIndex})
	carried, err := f.GetView().ReadOverturnClaim(1)
	require.NoError(t, err)
	require.Equal(t, newClaim("A~fraud", 1), carried)
	require.Equal(t, "RESOLVED", getStatusName(t, f.executeSubmissions(f.newSubmission(newClaim("A~fraud", 1)))))

	f.executeRound(listRange(0, replicaCount), encodeVote(effects.Admitted[0].Subject, approval))
	require.Equal(t, "B", f.verifyAudit(2).Claim.ID)
}

func TestDeclaredFactsAreValidatedAndNeededForAResolution(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideClaim("earlier", 1, abstention)
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"currency","type":"string","required":true}],"tiers":`)})
	require.True(t, f.getLastEntry().Admin.Applied)
	submitted := newClaim("A", 1)
	receipt := getReceipt(t, f.executeSubmissions(f.newSubmission(submitted)))
	require.Equal(t, wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, receipt.Status)
	require.Equal(t, "facts.currency", receipt.Field)
	require.Equal(t, "DUPLICATE", getStatusName(t, f.executeSubmissions(f.newSubmission(newClaim("earlier", 1)))))

	submitted.DeclaredFacts = `{"currency":"EUR"}`
	f.executeRound(listRange(0, replicaCount), encodeVote(f.executeSubmissions(f.newSubmission(submitted)).Admitted[0].Subject, abstention))
	require.Equal(t, &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_CLAIM_REQUIRED, RecordIndex: new(uint64(2))},
		getReceipt(t, f.executeSubmissions(f.newResolution("A", 1, approval, nil))))
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A", 1, approval, submitted))))
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("earlier", 1, approval, nil))),
		"a claim from before the declaration is checked under the policy that it pinned")
}

// The row of an overturn has no attempt, and the history's newest record is then no decision.
func TestOverturnIsReadableFromTheStore(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	f.decideClaim("A", 1, approval)
	carried := newClaim("A~fraud", 1)
	carried.ClaimedCents++
	overturn := f.newResolution("A~fraud", 1, denial, carried)
	f.executeSubmissions(overturn)
	f.restartLedger()
	require.Equal(t, "DUPLICATE", getStatusName(t, f.executeSubmissions(overturn)))
	require.Equal(t, "RESOLVED", getStatusName(t, f.executeSubmissions(f.newSubmission(carried))))
}

func TestAmendmentSeesAnOverturnAsThePreviousClaim(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideClaim("A", 1, approval)
	carried := newClaim("A~fraud", 1)
	carried.ClaimedCents++
	f.executeSubmissions(f.newResolution("A~fraud", 1, denial, carried))
	admitted := f.executeSubmissions(f.newSubmission(newClaim("A~appeal", 1))).Admitted[0]
	require.Equal(t, carried.GetSummary(), admitted.Claim.History.Previous)
}

// Format 1 ignored an edit of the policy in cluster.json after the first snapshot, so a migrated log
// can hold decisions whose policy no node has.
func TestDecisionWhosePolicyIsLostCanBeResolved(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	f.state.RulesVersion = 3
	f.decidePattern("A", allAbstain)
	edited := editDefaultPolicy(`"payout_cents == 0"`, `"0 == payout_cents"`)
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: edited})
	f.state.Config = new(*f.state.Config)
	f.state.Config.Policy = edited
	f.restartLedger()
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A", 1, approval, nil))))
	require.Equal(t, f.GetPolicy().GetDigest(), f.getLastEntry().Resolution.PolicyDigest)
}
