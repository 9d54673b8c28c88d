package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func TestDecisionRecordsTheTimesOfItsBallots(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	f.advanceOrderingTime(time.Second)
	admissionTime, subject := f.GetTime(), f.admitClaim("A", 1)
	f.advanceOrderingTime(2 * time.Second)
	f.castBallots(subject, "AAAAAA.......")
	f.restartLedger()
	f.advanceOrderingTime(time.Second)
	f.castBallots(subject, "......AAAAAA.")

	decided := f.getLastEntry().Decision
	expectedTimes := slices.Concat(slices.Repeat([]int64{2000}, 6), slices.Repeat([]int64{3000}, 6), []int64{claim.NoBallot})
	require.Equal(t, &claim.Timing{AdmissionTime: admissionTime, BallotMilliseconds: expectedTimes, Trigger: claim.ConclusiveTally}, decided.Timing)
	require.Equal(t, []int{12}, decided.ListMissingReplicas())
}

func TestDecisionRecordsItsTrigger(t *testing.T) {
	f := newFixture(t, Options{})
	f.advanceOrderingTime(time.Second)
	require.Equal(t, claim.AllBallots, f.decidePattern("all", evenSplit).Timing.Trigger)
	require.Equal(t, claim.AnswerWindow, f.decidePattern("window", nineApprove).Timing.Trigger)
	f.decideWithoutTally("expired", "AA...........")
	require.Equal(t, claim.Expiry, f.getLastEntry().Decision.Timing.Trigger)

	f = newFixture(t, Options{})
	f.advanceOrderingTime(time.Second)
	f.executeReports([]int{0, 4, 7, 10}, &wire.Report{Behind: true})
	f.castBallots(f.admitClaim("expected", 1), nineApprove)
	require.Equal(t, claim.ExpectedBallots, f.getLastEntry().Decision.Timing.Trigger)
}

// executeVotesWithUsage gives a claim nine timely ballots and one late one, and then ends their usage interval.
func (f *fixture) executeVotesWithUsage() (decisionIndex uint64) {
	subject := f.admitClaim("metered", 1)
	vote := newVote(subject, approval)
	vote.Context = decision.Usage{PromptTokens: 700, CompletionTokens: 50, UnixMilliseconds: 1}.Encode()
	f.executeRound([]int{1, 2, 3, 5, 6, 8, 9, 11, 12}, encodeVoteItem(vote), encodeVoteItem(vote))
	f.executeWatermarks(listRange(0, replicaCount), f.GetAdmissionCount())
	decisionIndex = f.getState("metered").GetLatestRecordIndex()
	late := newLateVote(f.getLateAttempt(decisionIndex), decisionIndex, approval)
	late.Context = append(late.Context, decision.Usage{PromptTokens: 9}.Encode()...)
	f.executeRound([]int{0}, encodeVoteItem(late))
	f.reportClocks(listRange(0, replicaCount), f.GetTime().Add(record.UsageInterval))
	f.executeCommit()
	return decisionIndex
}

func TestUsageRecordCountsEachBallotOnce(t *testing.T) {
	f := newFixture(t, Options{})
	f.advanceOrderingTime(time.Second)
	decisionIndex := f.executeVotesWithUsage()

	usage := f.getLastEntry().Usage
	require.Equal(t, startTime, usage.Start)
	require.Len(t, usage.Replicas, 10)
	family := f.GetMembership().Replicas[0].Family
	require.Equal(t, []record.ReplicaUsage{
		{Replica: 0, Family: family, BallotCount: 1, PromptTokens: 9}, {Replica: 1, Family: family, BallotCount: 1, PromptTokens: 700, CompletionTokens: 50},
	}, usage.Replicas[:2])
	require.EqualValues(t, 700, f.verifyAudit(decisionIndex).Votes[1].Answer.PromptTokens)

	logSize := f.GetLogSize()
	f.advanceOrderingTime(2 * record.UsageInterval)
	require.Equal(t, logSize, f.GetLogSize(), "an interval without tokens has no record")
}

func TestKeptUsageRecordIsNotRepeated(t *testing.T) {
	f := newFixture(t, Options{})
	f.advanceOrderingTime(time.Second)
	f.executeVotesWithUsage()
	usageRecord := record.Encode(f.getLastEntry())
	f.commits = f.commits[:len(f.commits)-1]
	restored := f.replayCommits(t)
	require.NotEmpty(t, restored.state.Usage)
	require.NoError(t, restored.AppendKeptRecords([][]byte{usageRecord}))
	require.Empty(t, restored.state.Usage)
}
