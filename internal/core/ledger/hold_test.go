package ledger

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// A ballot pattern has one character for each replica; see formsByLetter. The families are 4, 3, 3 and 3 replicas.
const (
	allApprove = "AAAAAAAAAAAAA"
	allLower   = "LLLLLLLLLLLLL"
	allDeny    = "DDDDDDDDDDDDD"
	allAbstain = "-------------"
	evenSplit  = "ADADADADADADA"
	twoAmounts = "ALALALALALALA"
)

var (
	lowerApproval = claim.Form{Verdict: claim.Approve, PayoutCents: 30_000, ReasonCodes: approval.ReasonCodes}
	// higherApproval is within the tolerance of approval.
	higherApproval = claim.Form{Verdict: claim.Approve, PayoutCents: 404_000, ReasonCodes: approval.ReasonCodes}
	formsByLetter  = map[rune]claim.Form{
		'A': approval, 'H': higherApproval, 'L': lowerApproval, 'D': denial, 'E': {Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}}, '-': abstention,
	}
)

// castBallots executes one commit with the first ballots of pattern, in which a period stands for none.
func (f *fixture) castBallots(subject claim.Digest, pattern string) {
	var blocks []*block.Block
	for replica, letter := range pattern {
		if form, isCast := formsByLetter[letter]; isCast {
			blocks = append(blocks, f.signBlock(replica, f.encodePinnedVote(subject, form)))
		}
	}
	f.executeCommit(blocks...)
}

// decideSubmission admits submission, casts the ballots of pattern and ends the wait for the others.
func (f *fixture) decideSubmission(submission *wire.Submission, pattern string) (*claim.Decision, claim.Digest) {
	f.t.Helper()
	effects := f.executeSubmissions(submission)
	require.Len(f.t, effects.Admitted, 1, "%v", effects.Receipts)
	attempt := effects.Admitted[0]
	f.castBallots(attempt.Subject, pattern)
	f.executeReports(listRange(0, replicaCount), &wire.Report{WindowWatermark: f.GetAdmissionCount()})
	if f.GetRules().Voting.AwaitsAllBallots {
		f.executeWatermarks(nineReplicas, f.GetAdmissionCount())
	}
	state := f.getState(attempt.Claim.ID)
	require.NotNil(f.t, state.Attempts[attempt.Claim.Attempt-1].RecordIndex, pattern)
	decided, err := f.log.ReadDecision(*state.LatestRecordIndex)
	require.NoError(f.t, err)
	return decided, attempt.Subject
}

// decidePattern decides the next attempt of claimID.
func (f *fixture) decidePattern(claimID, pattern string) *claim.Decision {
	f.t.Helper()
	decided, _ := f.decideSubmission(f.newSubmission(newClaim(claimID, len(f.getState(claimID).Attempts)+1)), pattern)
	return decided
}

// requireAuthorizedResolution submits request with the current sequence of its history.
func (f *fixture) requireAuthorizedResolution(expectedStatus string, request record.ResolutionRequest, carried *claim.Claim, authority claim.Authority) *wire.Submission {
	f.t.Helper()
	state := f.getState(request.ClaimID)
	request.ExpectedSequence = state.DecidedCount
	submission := &wire.Submission{Resolution: request.Encode(), Predecessor: state.HeadDigest, TokenName: claim.FormatToken("adjuster", authority)}
	if carried != nil {
		submission.Claim = carried.Encode()
	}
	receipt := f.executeSubmissions(submission).Receipts[0].Receipts[0]
	require.Equal(f.t, "ADMISSION_STATUS_"+expectedStatus, receipt.Status.String(), receipt.Detail)
	return submission
}

func (f *fixture) requireResolution(expectedStatus string, request record.ResolutionRequest) *wire.Submission {
	f.t.Helper()
	return f.requireAuthorizedResolution(expectedStatus, request, nil, claim.Authority{})
}

func newAnswer(claimID string, form claim.Form) record.ResolutionRequest {
	return record.ResolutionRequest{ClaimID: claimID, Verdict: form.Verdict, PayoutCents: form.PayoutCents, ReasonCodes: form.ReasonCodes}
}

// requireHistory checks the total that a payer derives from the records of a history, and the cause of its queue item.
func (f *fixture) requireHistory(originalID string, expectedCents int64, expectedCause string) {
	f.t.Helper()
	var owedCents int64
	entries, cause := f.listEntries(), ""
	isInHistory := func(entry record.Entry) bool {
		claimID, _, _ := entry.GetHistoryPosition()
		return claim.GetOriginalID(claimID) == originalID
	}
	for _, entry := range entries {
		if cents, isSet := entry.GetOwedCents(); isSet && isInHistory(entry) {
			owedCents = cents
		}
	}
	for _, candidate := range record.ListQueueCauses() {
		queue, err := f.GetView().ListReviewQueue(&wire.QueueRequest{LogSize: f.GetLogSize(), MaxCount: 100, Causes: []string{candidate}})
		require.NoError(f.t, err)
		for _, index := range queue.RecordIndexes {
			if isInHistory(entries[index]) {
				cause += candidate
			}
		}
	}
	require.Equal(f.t, []any{expectedCents, expectedCause}, []any{owedCents, cause})
}

// decideStepsWithoutAbstentions replaces each abstention of an earlier step with a late ballot that equals the replica's
// ballot in the last step, and waives the replicas that abstain in that step.
func (f *fixture) decideStepsWithoutAbstentions(steps []string) {
	lastID, lastPattern, _ := strings.Cut(steps[len(steps)-1], " ")
	for _, step := range steps[:len(steps)-1] {
		claimID, pattern, _ := strings.Cut(step, " ")
		latePattern := []byte(lastPattern)
		for replica, letter := range pattern {
			if letter != '-' {
				latePattern[replica] = '.'
			}
		}
		f.castLateBallots(f.decideWithoutTally(claimID, strings.ReplaceAll(pattern, "-", ".")), string(latePattern))
		f.restartFromSnapshot()
	}
	for replica, letter := range lastPattern {
		if letter == '-' {
			f.setWaivers(record.ActionAddWaiver, replica)
		}
	}
	f.decidePattern(lastID, lastPattern)
}

func TestHoldsOfAHistory(t *testing.T) {
	// From rules version 6, a retry does not replace an abstention. These rows have their expected result only if those ballots are late instead.
	heldByAbstentions := map[string]int64{
		"outage after a dispute": 0, "retry after an outage": 0, "missing replicas confirm": 0, "missing replicas confirm denial": 0,
		"earlier ballots commit otherwise": 0, "retries during a long outage": 0, "confirmed decrease": 400_000,
	}
	for name, test := range map[string]struct {
		// Each step is a claim ID and the ballot pattern of its next attempt.
		steps         []string
		expectedCents int64
		expectedCause string
	}{
		"higher amendment":                 {[]string{"A " + allLower, "A~1 " + allApprove}, 400_000, ""},
		"equal amendment":                  {[]string{"A " + allApprove, "A~1 " + allApprove}, 400_000, ""},
		"denied supplement":                {[]string{"A " + allApprove, "A~1 " + allDeny}, 400_000, "payout_decrease"},
		"denial for two reasons":           {[]string{"A " + allApprove, "A~1 DEDEDEDEDEDED"}, 400_000, "payout_decrease"},
		"supplement of the difference":     {[]string{"A " + allApprove, "A~1 " + allLower}, 400_000, "payout_decrease"},
		"amendment after a hold":           {[]string{"A " + allApprove, "A~1 " + allLower, "A~2 " + allApprove}, 400_000, "earlier_dissent"},
		"retry of a dispute":               {[]string{"A " + evenSplit, "A " + allApprove}, 0, "earlier_dissent"},
		"denying retry of a dispute":       {[]string{"A " + evenSplit, "A " + allDeny}, 0, "earlier_dissent"},
		"copy of a dispute":                {[]string{"A " + evenSplit, "A~1 " + allApprove}, 0, "earlier_dissent"},
		"copy of a verdict commit":         {[]string{"A " + twoAmounts, "A~1 " + allApprove}, 0, "earlier_dissent"},
		"outage after a dispute":           {[]string{"A " + evenSplit, "A " + allAbstain, "A~1 " + allAbstain, "A~1 " + allApprove}, 0, "earlier_dissent"},
		"retry after an outage":            {[]string{"A " + allAbstain, "A " + allApprove}, 400_000, ""},
		"missing replicas confirm":         {[]string{"A ----DAAAAAAAA", "A " + allApprove}, 400_000, ""},
		"missing replicas confirm denial":  {[]string{"A ----ADEDEDEDE", "A DEDEDEDEDEDED"}, 0, ""},
		"missing replicas dissent":         {[]string{"A ----DAADAAAAA", "A DDAAAAAAAAAAA"}, 0, "earlier_dissent"},
		"missing replicas stay missing":    {[]string{"A ----DAAAAAAAA", "A ----AAAAAAAAA"}, 0, "earlier_dissent"},
		"earlier ballots commit otherwise": {[]string{"A -DLLLLLLLL---", "A LAAAAAAAAA---"}, 0, "earlier_dissent"},
		"copy instead of the next attempt": {[]string{"A ----DAAAAAAAA", "A~1 " + allApprove}, 0, "earlier_dissent"},
		"second dispute during an outage":  {[]string{"A " + evenSplit, "A ----DAAAAAAAA", "A " + allApprove}, 0, "earlier_dissent"},
		"retry of too few, split answers":  {[]string{"A -----ADADADAD", "A " + allApprove}, 0, "earlier_dissent"},
		"retry of too few denials":         {[]string{"A ---------DDDD", "A " + allApprove}, 0, "earlier_dissent"},
		"copy of too few denials":          {[]string{"A ---------DDDD", "A~1 " + allApprove}, 0, "earlier_dissent"},
		"denials before two outages":       {[]string{"A ---------DDDD", "A " + allAbstain, "A ---------AAAA", "A " + allApprove}, 0, "earlier_dissent"},
		"denials in the second outage":     {[]string{"A ---------AAAA", "A ---------DDDD", "A " + allApprove}, 0, "earlier_dissent"},
		"retries during a long outage":     {[]string{"A ---------AAAA", "A " + allAbstain, "A ----DAAAAAAAA", "A " + allApprove}, 400_000, ""},
		"amendment after a single answer":  {[]string{"A ------------D", "A~1 " + allApprove}, 400_000, ""},
		"confirmed decrease":               {[]string{"A " + allApprove, "A~1 ----DLLLLLLLL", "A~1 " + allLower}, 400_000, "payout_decrease"},
	} {
		t.Run(name, func(t *testing.T) {
			for version := uint32(4); version <= rules.LatestVersion; version++ {
				f := newFixtureWithRules(t, version)
				for _, step := range test.steps {
					claimID, pattern, _ := strings.Cut(step, " ")
					f.decidePattern(claimID, pattern)
					f.verifyAudit(f.GetLogSize() - 1)
					f.restartFromSnapshot()
				}
				if cents, isHeld := heldByAbstentions[name]; isHeld && f.GetRules().Histories.KeepsAllBallots {
					f.requireHistory("A", cents, "abstentions")
					f = newFixtureWithRules(t, version)
					f.decideStepsWithoutAbstentions(test.steps)
				}
				f.requireHistory("A", test.expectedCents, test.expectedCause)
			}
		})
	}
}

func TestRetryWaitsForTheReplicasThatCanCloseTheDissent(t *testing.T) {
	for version := uint32(3); version <= rules.LatestVersion; version++ {
		f := newFixtureWithRules(t, version)
		if f.GetRules().Histories.KeepsAllBallots {
			f.castLateBallots(f.decideWithoutTally("A", "...ADDAAAAAAA"), "AAA")
		} else {
			f.decidePattern("A", "---ADDAAAAAAA")
		}
		subject := f.admitClaim("A", 2)
		f.castBallots(subject, "...AAAAAAAAAA")
		f.castBallots(subject, "AAA")
		f.requireHistory("A", 400_000, "")
	}
}

func TestRetryWithOtherContentDoesNotCloseTheDissent(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("A", "----DAAAAAAAA")
	edited := newClaim("A", 2)
	edited.Narrative = "Hail."
	f.decideSubmission(f.newSubmission(edited), allApprove)
	f.requireHistory("A", 0, "earlier_dissent")
}

func TestRetriesOfDisputedClaimsAreNotScored(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("A", evenSplit)
	expected := f.state.Calibration.Encode()
	for index := range 25 {
		f.decidePattern(fmt.Sprint("A~", index), "DAAAAAAAAAAAA")
	}
	require.Equal(t, expected, f.state.Calibration.Encode())
	f.decidePattern("B", "DAAAAAAAAAAAA")
	require.NotEqual(t, expected, f.state.Calibration.Encode())
}

func TestModelsDoNotOverrideAResolution(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("A", evenSplit)
	f.requireResolution("ADMITTED", newAnswer("A", denial))
	f.decidePattern("A~same", allDeny)
	f.requireHistory("A", 0, "")
	f.decidePattern("A~again", allApprove)
	f.requireHistory("A", 0, "follows_resolution")
	f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A~again", Action: record.KeepTotal})
	f.requireHistory("A", 0, "")
	f.decidePattern("A~appeal", allApprove)
	accepted := f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A~appeal", Action: record.AcceptDecision})
	f.requireHistory("A", 400_000, "")
	require.Equal(t, "DUPLICATE", getStatusName(t, f.executeSubmissions(accepted)))
}

func TestActionsAndTheDecreaseGuard(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("A", allApprove)
	f.requireResolution("STALE_SEQUENCE", record.ResolutionRequest{ClaimID: "A", Action: record.KeepTotal})
	f.requireResolution("INVALID_RESOLUTION", record.ResolutionRequest{ClaimID: "A~new", Action: record.KeepTotal})
	f.requireAuthorizedResolution("PAYOUT_DECREASE", newAnswer("A~new", denial), newClaim("A~new", 1), claim.Authority{})

	supplement := newClaim("A~1", 1)
	supplement.ClaimedCents = 30_000
	f.decideSubmission(f.newSubmission(supplement), allAbstain)
	f.requireResolution("INVALID_RESOLUTION", record.ResolutionRequest{ClaimID: "A~1", Action: record.AcceptDecision})
	f.requireResolution("FAILED_CHECK", newAnswer("A~1", approval))
	f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A~1", Action: record.KeepTotal})
	f.requireHistory("A", 400_000, "")

	f.decidePattern("A~2", allDeny)
	answer := newAnswer("A~2", lowerApproval)
	f.requireResolution("PAYOUT_DECREASE", answer)
	answer.AllowDecrease = true
	f.requireResolution("ADMITTED", answer)
	f.requireHistory("A", 30_000, "")

	require.Equal(t, new(approval.PayoutCents), f.decidePattern("B", twoAmounts).SuggestedCents)
	require.Equal(t, claim.EarlierDissent, f.decidePattern("B~1", twoAmounts).Hold)
	f.requireResolution("INVALID_RESOLUTION", record.ResolutionRequest{ClaimID: "B~1", Action: record.AcceptDecision})
	f.requireResolution("ADMITTED", newAnswer("B~1", denial))
}

func TestPayoutLimitBoundsEveryTotal(t *testing.T) {
	f := newFixture(t, Options{})
	limited := claim.Authority{MaxPayoutCents: new(lowerApproval.PayoutCents)}
	decideLimited := func(claimID, pattern string) {
		submission := f.newSubmission(newClaim(claimID, 1))
		submission.TokenName = claim.FormatToken("intake", limited)
		subject := f.executeSubmissions(submission).Admitted[0].Subject
		f.restartFromSnapshot()
		f.castBallots(subject, pattern)
	}
	decideLimited("B", allApprove)
	f.requireHistory("B", 0, "payout_limit")
	decideLimited("A", allLower)
	decideLimited("A~1", allApprove)
	f.requireHistory("A", 30_000, "payout_limit")

	acceptance := record.ResolutionRequest{ClaimID: "A~1", Action: record.AcceptDecision}
	f.requireAuthorizedResolution("FORBIDDEN", acceptance, nil, limited)
	f.requireAuthorizedResolution("FORBIDDEN", newAnswer("A~1", approval), nil, limited)
	f.requireAuthorizedResolution("FORBIDDEN", newAnswer("A~2", approval), newClaim("A~2", 1), limited)
	f.requireAuthorizedResolution("ADMITTED", acceptance, nil, claim.Authority{MaxPayoutCents: new(approval.PayoutCents)})
	decideLimited("A~2", allDeny)
	f.requireAuthorizedResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A~2", Action: record.KeepTotal}, nil, limited)
	f.requireHistory("A", 400_000, "")
}

func TestFixedTermsRepeatAClaimOfTheHistory(t *testing.T) {
	f := newFixture(t, Options{})
	fixed := claim.Authority{FixedTerms: true}
	requireOverturn := func(expectedStatus, claimID string, edit func(*claim.Claim)) {
		t.Helper()
		carried := newClaim(claimID, 1)
		edit(carried)
		f.requireAuthorizedResolution(expectedStatus, newAnswer(claimID, approval), carried, fixed)
	}
	f.decidePattern("A", allDeny)
	amendment := newClaim("A~1", 1)
	amendment.ClaimedCents++
	f.decideSubmission(f.newSubmission(amendment), allDeny)
	requireOverturn("FORBIDDEN", "A~2", func(c *claim.Claim) { c.ClaimedCents, c.Coverage.LimitCents = 1e9, 1e9 })
	requireOverturn("FORBIDDEN", "A~2", func(c *claim.Claim) { c.Coverage.DeductibleCents = 0 })
	requireOverturn("ADMITTED", "A~2", func(c *claim.Claim) { c.Narrative = "The appeal succeeded." })
	requireOverturn("ADMITTED", "A~3", func(c *claim.Claim) { c.ClaimedCents++ })

	submission := f.newSubmission(newClaim("C", 1))
	submission.TokenName = claim.FormatToken("adjuster", fixed)
	require.Equal(t, "FORBIDDEN", getStatusName(t, f.executeSubmissions(submission)))

	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"is_flagged","type":"bool"}],"tiers":`)})
	flagged := newClaim("B", 1)
	flagged.DeclaredFacts = `{"is_flagged":true}`
	f.decideSubmission(f.newSubmission(flagged), allDeny)
	requireOverturn("FORBIDDEN", "B~1", func(*claim.Claim) {})
	requireOverturn("FORBIDDEN", "B~1", func(c *claim.Claim) { c.DeclaredFacts = `{"is_flagged":false}` })
	requireOverturn("FORBIDDEN", "A~4", func(c *claim.Claim) { c.DeclaredFacts = `{"is_flagged":false}` })
	requireOverturn("ADMITTED", "B~1", func(c *claim.Claim) { c.DeclaredFacts = flagged.DeclaredFacts })
}

func newVersion2Fixture(t *testing.T) *fixture {
	f := newFixture(t, Options{})
	f.state.Config.RulesVersion = 0
	f.restartLedger()
	return f
}

func (f *fixture) activateLatestRules() {
	f.reportClocks(listRange(0, replicaCount), startTime)
	f.executeCommand(record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: rules.LatestVersion})
	require.EqualValues(f.t, rules.LatestVersion, f.GetRules().Version)
}

func TestHistoriesOfRulesVersion2KeepTheirMeaning(t *testing.T) {
	f := newVersion2Fixture(t)
	for _, claimID := range []string{"disputed", "retried", "resolved"} {
		f.decidePattern(claimID, evenSplit)
	}
	f.decidePattern("disputed", allAbstain)
	f.decidePattern("retried", allLower)
	f.requireResolution("ADMITTED", newAnswer("resolved", denial))
	f.decidePattern("resolved~1", allLower)
	f.decidePattern("unanswered", allAbstain)
	f.activateLatestRules()

	for _, claimID := range []string{"disputed", "retried~1", "resolved~2", "unanswered"} {
		f.decidePattern(claimID, allApprove)
	}
	f.requireHistory("disputed", 0, "earlier_dissent")
	f.requireHistory("retried", 400_000, "")
	f.requireHistory("resolved", 30_000, "follows_resolution")
	f.requireHistory("unanswered", 400_000, "")
}

// A node of the earlier release refuses each of these inputs, so accepting one would fork the log.
func TestRulesVersion2RefusesTheInputsOfVersion3(t *testing.T) {
	f, longID := newVersion2Fixture(t), strings.Repeat("A", claim.MaxIDLength)
	f.decidePattern(longID, evenSplit)
	f.requireResolution("INVALID_RESOLUTION", record.ResolutionRequest{ClaimID: longID, Action: record.KeepTotal})
	f.requireAuthorizedResolution("INVALID_CLAIM", newAnswer(longID, denial), nil, claim.Authority{FixedTerms: true})
	explicit := f.newResolution(longID, 1, denial, nil)
	explicit.Resolution = append([]byte(`{"allow_decrease":false,`), explicit.Resolution[1:]...)
	refusedBatch := encodeBatch(f.signBatch(clientKey, explicit))
	require.Equal(t, "INVALID_RESOLUTION", getStatusName(t, f.executeRound([]int{0}, refusedBatch)))
	require.Equal(t, "INVALID_CLAIM", getStatusName(t, f.executeSubmissions(f.newSubmission(newClaim(longID+"~1", 1)))))

	facts := newClaim("B", 1).GetFacts()
	facts.History.OwedCents = 1
	signed := f.signBlock(5, encodeVote(facts.ComputeSubject(f.GetPolicy().GetDigest()), overpayment))
	accusation := record.NewFailedCheck(evidence.NewVoteProof(signed.Header, signed.Items, 0), facts, f.GetPolicy().GetDocument()).Encode()
	accusation = bytes.Replace(accusation, []byte(`"owed_cents"`), []byte(`"resolution":null,"owed_cents"`), 1)
	item := wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: accusation}})
	f.executeRound([]int{0}, item)
	require.False(t, f.IsExcluded(5))

	f.activateLatestRules()
	require.Equal(t, "PREDECESSOR_MISMATCH", getStatusName(t, f.executeRound([]int{0}, refusedBatch)))
	f.decidePattern(longID+"~"+strings.Repeat("1", claim.MaxAmendmentIDLength-claim.MaxIDLength-1), allApprove)
	f.executeRound([]int{0}, item)
	require.True(t, f.IsExcluded(5))
}

// A node of the earlier release skips these fields as unknown, so ignoring the report would fork the state.
func TestRulesVersion2SkipsTheReportFieldsOfVersion3(t *testing.T) {
	// The decoder truncates a field number to 32 bits.
	for _, fieldNumber := range []uint64{20, 21, 1<<32 + 20} {
		f := newVersion2Fixture(t)
		report := append(protowire.AppendVarint(nil, fieldNumber<<3|uint64(protowire.BytesType)), 0)
		report = append(report, wire.Encode(&wire.Report{UnixMilliseconds: 7})...)
		f.executeRound([]int{0}, protowire.AppendBytes(protowire.AppendTag(nil, wire.ReportFieldNumber, protowire.BytesType), report))
		require.EqualValues(t, 7, f.state.Replicas[0].Report.GetUnixMilliseconds(), fieldNumber)
	}
}

func TestPayoutLimitAlsoBoundsTheTotalThatAResolutionReplaces(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("A", allApprove)
	overturn := newAnswer("A~1", denial)
	overturn.AllowDecrease = true
	limited := claim.Authority{MaxPayoutCents: new(approval.PayoutCents - 1)}
	f.requireAuthorizedResolution("FORBIDDEN", overturn, newClaim("A~1", 1), limited)
	f.decidePattern("A~1", allDeny)
	acceptance := record.ResolutionRequest{ClaimID: "A~1", Action: record.AcceptDecision}
	f.requireAuthorizedResolution("FORBIDDEN", acceptance, nil, limited)
	f.requireAuthorizedResolution("ADMITTED", acceptance, nil, claim.Authority{MaxPayoutCents: &approval.PayoutCents})
	f.requireHistory("A", 0, "")
}

func TestEarlyAbortOfRulesVersion3HoldsARetry(t *testing.T) {
	for _, test := range []struct {
		early, late string
		expected    claim.Hold
	}{
		{".---.--.--.--", fourDeny, claim.EarlierDissent},
		{".AA-.--.--.--", fourDeny, claim.EarlierDissent},
		{allAbstain, "", ""},
	} {
		f := newFixtureWithRules(t, 3)
		subject := f.admitClaim("A", 1)
		f.castBallots(subject, test.early)
		f.executeReports(nineReplicas, &wire.Report{WindowWatermark: 1})
		require.Zero(t, f.GetUndecidedCount())
		if test.late != "" {
			f.castBallots(subject, test.late)
		}
		f.activateLatestRules()
		require.Equal(t, test.expected, f.decidePattern("A", allApprove).Hold, test.early)
	}
}

func TestAbortOfRulesVersion2WithTooFewAnswersOpensDissent(t *testing.T) {
	// The abort of rules version 3 in between does not know of the dissent.
	for _, patternOfVersion3 := range []string{"", allAbstain, "---------AAAA"} {
		for pattern, expected := range map[string]claim.Hold{"---------DDDD": claim.EarlierDissent, "------------D": claim.EarlierDissent, allAbstain: ""} {
			f := newFixtureWithRules(t, 2)
			f.decidePattern("A", pattern)
			if patternOfVersion3 != "" {
				f.reportClocks(nineReplicas, startTime)
				f.executeCommand(record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: 3})
				f.decidePattern("A", patternOfVersion3)
			}
			f.activateLatestRules()
			var state record.HistoryState
			for _, entry := range f.listEntries() {
				if entry.Decision != nil {
					state.ApplyEntry(entry)
				}
			}
			retried := f.decidePattern("A", allApprove)
			require.Equal(t, expected, retried.Hold, "%s, then %q", pattern, patternOfVersion3)
			if strings.Count(pattern, "D") > 1 {
				require.Equal(t, expected, state.FindHold(retried))
			}
		}
	}
}
