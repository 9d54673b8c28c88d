package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// twoDeny is contested only while replicas 0 and 4 are no correlated pair.
const twoDeny = "DAAADAA-AA-AA"

func (f *fixture) resolveClaim(claimID string, form claim.Form) {
	f.t.Helper()
	f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: claimID, Verdict: form.Verdict, PayoutCents: form.PayoutCents, ReasonCodes: form.ReasonCodes})
}

// countContestedClaims lets the pair deny up to maxCount claims, and a person uphold the first upheldCount denials.
func countContestedClaims(t *testing.T, upheldCount, maxCount int) int {
	f := newFixtureWithFrequentBlockers(t)
	for index := range maxCount {
		claimID := fmt.Sprint("C", index)
		if f.decidePattern(claimID, twoDeny).IsCommit() {
			return index
		}
		if index < upheldCount {
			f.resolveClaim(claimID, formsByLetter['E'])
		} else {
			f.resolveClaim(claimID, approval)
		}
	}
	return maxCount
}

func TestUpheldDissentKeepsItsContests(t *testing.T) {
	require.Equal(t, 50, countContestedClaims(t, 50, 50))
}

func TestUpheldDissentGivesLiarsNoFurtherContests(t *testing.T) {
	const upheldCount = 10
	allowance := countContestedClaims(t, 0, 50)
	require.Less(t, allowance, 30)
	require.Equal(t, allowance+upheldCount, countContestedClaims(t, upheldCount, 50))
}

func TestResolutionRefundsOnlyTheDissentThatItUpholds(t *testing.T) {
	for name, test := range map[string]struct {
		patterns   []string
		resolution claim.Form
		// expectedRefunds is in votes, for the two detectors of divergence and those of blocked verdicts and forms.
		expectedRefunds [4]int64
	}{
		"denial":                 {[]string{twoDeny}, denial, [4]int64{1, 1, 1, 1}},
		"overruled denial":       {[]string{twoDeny}, approval, [4]int64{}},
		"amount":                 {[]string{"LAAALAA-AA-AA"}, lowerApproval, [4]int64{1, 1, 0, 1}},
		"overruled amount":       {[]string{"LAAALAA-AA-AA"}, approval, [4]int64{}},
		"denial and two retries": {[]string{twoDeny, twoDeny, "AAAAAAA-AA-AA"}, denial, [4]int64{1, 1, 1, 1}},
		"denial only in a retry": {[]string{"ADAAADA-AA-AA", twoDeny}, denial, [4]int64{}},
	} {
		f := newFixtureWithRules(t, 4)
		for index := range 4 {
			f.decidePattern(fmt.Sprint("C", index), twoDeny)
		}
		for _, pattern := range test.patterns {
			f.decidePattern("A", pattern)
		}
		f.verifyAudit(f.getState("A").Attempts[0].GetRecordIndex())
		var before, after wire.CalibrationState
		require.NoError(t, before.UnmarshalVT(f.state.Calibration.Encode()))
		f.resolveClaim("A", test.resolution)
		require.NoError(t, after.UnmarshalVT(f.state.Calibration.Encode()))
		for index, expected := range test.expectedRefunds {
			require.Equal(t, expected*rules.OneVote, before.Replicas[0].DetectorSums[index]-after.Replicas[0].DetectorSums[index], "%s, detector %d", name, index)
		}
	}
}

// The rival amount is outside the tolerance of the nine supporters' median, but the resolution agrees with both.
func TestResolutionThatAgreesWithTheMajorityRefundsNoNearbyAmount(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	subject, nearby := f.admitClaim("A", 1), approval
	nearby.PayoutCents = 411_000
	f.executeRound([]int{0, 4}, f.encodePinnedVote(subject, nearby))
	f.castBallots(subject, ".AAA.AA-HH-HH")
	require.Len(t, f.verifyAudit(0).Result.Decision.Explanation.Dissents, 2)
	before := f.state.Calibration.Encode()
	f.resolveClaim("A", higherApproval)
	require.Equal(t, before, f.state.Calibration.Encode())
}

func TestResolutionOfAnAmendmentRefundsTheDissentOnItsOriginalOnce(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.decidePattern("B", twoDeny)
	f.decidePattern("A", twoDeny)
	f.decidePattern("A~1", twoDeny)
	unresolved := f.state.Calibration.Encode()
	f.resolveClaim("A~1", denial)
	resolved := f.state.Calibration.Encode()
	require.NotEqual(t, unresolved, resolved)
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A~2", 3, denial, newClaim("A~2", 1)))))
	require.Equal(t, resolved, f.state.Calibration.Encode())
}

func TestKeptTotalRefundsOnlyDissentWithThatAmount(t *testing.T) {
	for pattern, isRefundExpected := range map[string]bool{"LAAALAA-AA-AA": true, "ALLLALL-LL-LL": false, "ADDDADD-DD-DD": false, twoDeny: false} {
		f := newFixtureWithRules(t, 4)
		f.decideClaim("A", 1, lowerApproval)
		require.Len(t, f.decidePattern("A~1", pattern).Explanation.Dissents, 2, pattern)
		unresolved := string(f.state.Calibration.Encode())
		f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A~1", Action: record.KeepTotal})
		require.Equal(t, isRefundExpected, unresolved != string(f.state.Calibration.Encode()), pattern)
	}
}

// The person's answer agrees with no answer on the original.
func TestUpheldDissentOnAnAmendmentRefundsTheScoredDissentOnce(t *testing.T) {
	const lowerAmount = "LAAALAA-AA-AA"
	for name, test := range map[string]struct {
		patterns       []string
		expectedRefund int64
	}{
		"one amendment":                     {[]string{twoDeny, lowerAmount}, 1},
		"three amendments":                  {[]string{twoDeny, lowerAmount, lowerAmount, lowerAmount}, 1},
		"other dissenters on the original":  {[]string{"ADAAADA-AA-AA", lowerAmount}, 0},
		"other dissenters on the amendment": {[]string{twoDeny, "ALAAALA-AA-AA"}, 0},
	} {
		f := newFixtureWithRules(t, 4)
		for index := range 4 {
			f.decidePattern(fmt.Sprint("C", index), twoDeny)
		}
		claimID := "A"
		for index, pattern := range test.patterns {
			if index > 0 {
				claimID = fmt.Sprint("A~", index)
			}
			f.decidePattern(claimID, pattern)
		}
		var before, after wire.CalibrationState
		require.NoError(t, before.UnmarshalVT(f.state.Calibration.Encode()))
		f.resolveClaim(claimID, lowerApproval)
		require.NoError(t, after.UnmarshalVT(f.state.Calibration.Encode()))
		for index, sum := range before.Replicas[0].DetectorSums[:4] {
			require.Equal(t, test.expectedRefund*rules.OneVote, sum-after.Replicas[0].DetectorSums[index], "%s, detector %d", name, index)
		}
	}
}
