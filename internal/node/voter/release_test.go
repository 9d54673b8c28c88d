package voter

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
)

func TestBallotsThatKeepFailingLeaveHalfOfTheLateWindow(t *testing.T) {
	for ballotCount, narrativeBytes := range map[int]int{voting.MaxLateBallotCount: 100, 1100: 63_000} {
		f, blocked := newQueueFixture(model.CallSettings{}, second), &claim.Claim{Narrative: strings.Repeat("x", narrativeBytes)}
		f.failCalls(time.Millisecond, errOutage, func(call Call) bool { return call.Attempt != nil })
		for range ballotCount {
			f.addBallot(Attempt{IsDecided: true, Claim: blocked})
		}
		f.runFor(minute)
		require.Len(t, f.released, ballotCount-len(f.tasks))
		require.LessOrEqual(t, len(f.tasks), min(voting.MaxLateBallotCount/2, voting.MaxLateNarrativeBytes/2/narrativeBytes+1))
		for _, owed := range f.ballots {
			f.RemoveSubject(owed.Subject)
		}
		require.Zero(t, f.releases.failingCount+f.releases.failingBytes+f.GetState(f.now).LateCount)
	}
}

func TestSurplusBallotKeepsItsCallAndItsLostSample(t *testing.T) {
	f := newQueueFixture(model.CallSettings{MaxConcurrency: 2}, second)
	slow, cut, queued := f.addBallot(Attempt{IsDecided: true}), f.addBallot(Attempt{IsDecided: true}), f.addBallot(Attempt{IsDecided: true})
	f.failCalls(20*second, errDenial, func(call Call) bool { return call.Attempt == slow.Attempt })
	f.failCalls(time.Millisecond, errOutage, func(call Call) bool { return call.Attempt == cut.Attempt && f.now < minute })
	f.failCalls(second, sampleFaults["cut"].err, func(call Call) bool { return call.Attempt == cut.Attempt && f.now == 0 })
	f.runFor(0)
	for _, surplus := range f.ballots {
		f.MarkSurplus(surplus.Subject)
	}
	f.runFor(minute)
	require.Equal(t, claim.Deny, slow.verdict)
	require.Equal(t, []claim.Digest{queued.Subject, cut.Subject}, f.released)
	f.AddAttempt(f.now, cut.Attempt, 0)
	f.AddAttempt(f.now, queued.Attempt, 0)
	f.runFor(minute)
	require.True(t, cut.isAbstention)
	require.Equal(t, claim.Approve, queued.verdict)
}

func TestReleaseDoesNotPostponeTheAbstentionOnAClaimThatKeepsFailing(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, second)
	failing := f.addBallot(Attempt{IsDecided: true})
	f.failCalls(time.Millisecond, errOutage, func(call Call) bool { return call.Attempt == failing.Attempt })
	f.offerLiveLoad(0.2, 2*time.Hour)
	for f.now < 2*time.Hour && !failing.isCast {
		f.AddAttempt(f.now, failing.Attempt, 0)
		f.runFor(minute)
		f.MarkSurplus(failing.Subject)
		f.runFor(minute)
	}
	require.NotEmpty(t, f.released)
	require.True(t, failing.isAbstention)
}
