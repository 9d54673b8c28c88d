package voter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
)

func TestRestartDuringAnOutageReplacesNoAnswerBesideAnotherFamilysDissent(t *testing.T) {
	for hasForeignRival, expectedReason := range map[bool]string{true: ReasonSampleLost, false: ""} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply)
			f.hasForeignRival, f.outageError, f.outageEndTime = hasForeignRival, sampleFaults["cut"].err, time.Now().Add(time.Minute)
			f.startBallot(f.attempt)
			time.Sleep(30 * time.Second)
			f.voter.Drain(t.Context())
			f.voter.Close()
			require.Empty(t, f.lostSamples, "the outage has excused the loss")
			time.Sleep(time.Minute)
			require.Equal(t, expectedReason, f.restartVoter(t, validReply).AbstentionReason)
		})
	}
}

func TestRedrawWaitsForACurrentLedger(t *testing.T) {
	for hasForeignRival, expectedReason := range map[bool]string{true: ReasonSampleLost, false: ""} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply)
			f.hasForeignRival, f.outageError, f.outageEndTime = hasForeignRival, sampleFaults["cut"].err, time.Now().Add(time.Minute)
			f.catchUpTime = f.outageEndTime.Add(time.Hour)
			f.startBallot(f.attempt)
			time.Sleep(2 * time.Minute)
			callCount := f.callCount.Load()
			require.Equal(t, expectedReason, (<-f.votes).AbstentionReason)
			require.WithinRange(t, time.Now(), f.catchUpTime, f.catchUpTime.Add(2*time.Second))
			require.Equal(t, callCount, f.callCount.Load(), "the wait is no timeout of the call")
		})
	}
}

func TestRedrawThatWaitsIsCheckedAfterARestart(t *testing.T) {
	for hasForeignRival, expectedReason := range map[bool]string{true: ReasonSampleLost, false: ""} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply)
			f.hasForeignRival, f.outageError, f.outageEndTime = hasForeignRival, sampleFaults["cut"].err, time.Now().Add(time.Minute)
			f.catchUpTime = f.outageEndTime.Add(time.Hour)
			f.startBallot(f.attempt)
			time.Sleep(2 * time.Minute)
			f.voter.Drain(t.Context())
			f.voter.Close()
			require.Empty(t, f.votes)
			require.Equal(t, expectedReason, f.restartVoter(t, validReply).AbstentionReason)
		})
	}
}

func TestRedrawAfterAFailureYieldsToAnAbstentionAfterARestart(t *testing.T) {
	// The node stops during the outage, or while the redrawn approval waits for the ledger.
	for _, stopDelay := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply)
			f.hasForeignAbstention, f.outageError, f.outageEndTime = true, sampleFaults["cut"].err, time.Now().Add(time.Minute)
			f.catchUpTime = f.outageEndTime.Add(time.Hour)
			f.startBallot(f.attempt)
			time.Sleep(stopDelay)
			f.voter.Drain(t.Context())
			f.voter.Close()
			time.Sleep(time.Minute)
			require.Equal(t, ReasonSampleLost, f.restartVoter(t, validReply).AbstentionReason, stopDelay)
		})
	}
}

func TestFirstAnswerDoesNotWaitForACurrentLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply)
		f.hasForeignRival, f.catchUpTime = true, time.Now().Add(time.Minute)
		f.startBallot(f.attempt)
		require.Empty(t, (<-f.votes).AbstentionReason)
		require.True(t, time.Now().Before(f.catchUpTime))
	})
}

// recordRedrawCauses returns a map that receives the cause of each ballot's latest call.
func (f *queueFixture) recordRedrawCauses() map[*Attempt]RedrawCause {
	causes := map[*Attempt]RedrawCause{}
	f.addFault(func(call Call) (time.Duration, error) {
		causes[call.Attempt] = call.RedrawCause
		return 0, nil
	})
	return causes
}

func TestCallThatIsCutInAPauseIsRedrawn(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	causes, cut := f.recordRedrawCauses(), f.addBallot(Attempt{})
	call := f.Advance(f.now).Started[0]
	f.now += 3 * second
	require.False(t, f.FinishCall(f.now, call.ID, buildResult(sampleFaults["cut"].err)))
	f.runFor(minute)
	require.Equal(t, RedrawAfterInterruption, causes[cut.Attempt])
	require.Empty(t, f.losses.redrawCauses)
}

func TestOnlyTheCallsInFlightAtTheOnsetOfAHangAreRedrawn(t *testing.T) {
	const onsetTime, endTime = minute, 3 * minute
	f := newQueueFixture(model.CallSettings{}, 2*second)
	serveCall := f.serveCall
	f.serveCall = func(call Call) (time.Duration, error) {
		if latency, err := serveCall(call); f.now+latency < onsetTime || f.now >= endTime {
			return latency, err
		}
		return never, nil
	}
	causes := f.recordRedrawCauses()
	f.offerLiveLoad(20, 2*minute)
	f.runFor(20 * minute)
	require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
	inFlightCount := 0
	for _, cast := range f.ballots {
		if cast.startTime < onsetTime-second/2 && cast.endTime > onsetTime {
			inFlightCount++
			require.Equal(t, RedrawAfterInterruption, causes[cast.Attempt])
		} else if cast.startTime >= onsetTime {
			require.Equal(t, NoRedraw, causes[cast.Attempt])
		}
	}
	require.Greater(t, inFlightCount, 10)
}

func TestReleasedBallotKeepsItsRedrawCause(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.failCalls(time.Millisecond, sampleFaults["cut"].err, func(Call) bool { return f.now < minute })
	causes, resumed, closed := f.recordRedrawCauses(), f.addBallot(Attempt{IsDecided: true}), f.addBallot(Attempt{IsDecided: true})
	f.runFor(30 * second)
	f.MarkSurplus(resumed.Subject)
	f.MarkSurplus(closed.Subject)
	f.runFor(minute)
	require.Len(t, f.released, 2)
	f.RemoveSubject(closed.Subject)
	f.AddAttempt(f.now, resumed.Attempt, 0)
	f.runFor(minute)
	require.Equal(t, RedrawAfterFailure, causes[resumed.Attempt])
	require.Empty(t, f.losses.redrawCauses)
}

func TestClaimThatKeepsFailingOnAnUnreliableEndpointAbstainsBeforeTheReleaseTimeout(t *testing.T) {
	for name, fault := range endpointFaults {
		for _, failureShare := range []float64{0.08, 0.3} {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			f.failCalls(time.Millisecond, errOutage, func(Call) bool { return f.random.Float64() < failureShare })
			f.offerLiveLoad(0.5, 2*time.Hour)
			f.runFor(minute)
			failing := f.addBallot(Attempt{})
			f.failCalls(fault.latency, fault.err, func(call Call) bool { return call.Attempt == failing.Attempt })
			f.runFor(2 * time.Hour)
			assert.True(t, failing.isAbstention, "%s at %v", name, failureShare)
			assert.LessOrEqual(t, f.countBallots(isAbstention), 1, "%s at %v", name, failureShare)
		}
	}
}

func TestRateLimitThatTakesAsLongAsAnAnswerIsRedrawn(t *testing.T) {
	for latency, expectedCause := range map[time.Duration]RedrawCause{700 * time.Millisecond: NoRedraw, 3 * second: RedrawAfterInterruption} {
		f := newQueueFixture(model.CallSettings{}, 2*second)
		f.offerLiveLoad(1, minute)
		f.runFor(2 * minute)
		causes, rejected := f.recordRedrawCauses(), f.addBallot(Attempt{})
		f.failCalls(latency, newRejection(0), func(call Call) bool { return call.Attempt == rejected.Attempt && !call.IsRetry })
		f.runFor(minute)
		require.True(t, rejected.isCast && !rejected.isAbstention)
		require.Equal(t, expectedCause, causes[rejected.Attempt], latency)
	}
}
