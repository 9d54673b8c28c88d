package voter

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestBriefRestartOfTheServerCostsNoApproval(t *testing.T) {
	const restartTime = minute
	for claimsPerSecond, downtime := range map[float64]time.Duration{1: 300 * time.Millisecond, 10: second, 11: 0} {
		f := newQueueFixture(model.CallSettings{}, 4*second)
		serveCall := f.serveCall
		f.serveCall = func(call Call) (time.Duration, error) {
			if latency, err := serveCall(call); f.now+latency < restartTime || f.now >= restartTime+downtime {
				return latency, err
			}
			return max(time.Millisecond, restartTime-f.now), errOutage
		}
		f.offerLiveLoad(claimsPerSecond, 2*minute)
		f.runFor(4 * minute)
		require.Greater(t, f.callCount, len(f.ballots))
		require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention), downtime)
	}
}

func TestPauseOfTheProcessDiscardsNoReply(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.offerLiveLoad(1, minute)
	f.runFor(2 * minute)
	f.addBallot(Attempt{})
	f.addBallot(Attempt{})
	calls := f.Advance(f.now).Started
	f.now += 3 * minute
	require.Empty(t, f.Advance(f.now).Canceled)
	require.True(t, f.FinishCall(f.now, calls[0].ID, buildResult(nil)))
	require.False(t, f.FinishCall(f.now, calls[1].ID, buildResult(errOutage)), "the server has closed this connection")
	f.runFor(minute)
	require.Equal(t, claim.Approve, f.ballots[len(f.ballots)-1].verdict)
}

func TestSlowDenialThatBlocksASingleSlotIsNotReplaced(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, second)
	f.offerLiveLoad(0.5, minute)
	f.runFor(2 * minute)
	denial, endTime := f.addBallot(Attempt{}), f.now+90*second
	// Every other call waits while the first call of denial is open.
	f.serveCall = func(call Call) (time.Duration, error) {
		if call.Attempt == denial.Attempt && !call.IsRetry {
			return endTime - f.now, errDenial
		}
		return max(0, endTime-f.now) + second, nil
	}
	for range 24 {
		f.addBallot(Attempt{})
	}
	f.runFor(5 * minute)
	require.Equal(t, claim.Deny, denial.verdict)
	require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
}

func TestErrorAfterTheSampleOfAFastModelYieldsNoApproval(t *testing.T) {
	const latency = 600 * time.Millisecond
	f := newQueueFixture(model.CallSettings{}, latency)
	f.offerLiveLoad(1, minute)
	f.runFor(10 * second)
	denial := f.addBallot(Attempt{})
	f.failCalls(latency, errOutage, func(call Call) bool { return call.Attempt == denial.Attempt && !call.IsRetry })
	f.runFor(minute)
	require.True(t, denial.isAbstention)
}

func TestOverdueCallIsSavedForARestart(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	slow := f.addBallot(Attempt{})
	f.failCalls(never, nil, func(call Call) bool { return call.Attempt == slow.Attempt })
	f.offerLiveLoad(11, minute)
	f.runFor(12 * second)
	require.True(t, slices.Equal([]claim.Digest{slow.Subject}, f.ListLostSubjects(f.now)))
}

// cutCalls fails each call that would end within duration from onset, as a gateway does that has lost its connections to the model.
func (f *queueFixture) cutCalls(onset, duration time.Duration) {
	serveCall := f.serveCall
	f.serveCall = func(call Call) (time.Duration, error) {
		latency, err := serveCall(call)
		if endTime := f.now + latency; endTime >= onset && endTime < onset+duration {
			return latency, errOutage
		}
		return latency, err
	}
}

// drawLatency has the tail of the simulated models.
func (f *queueFixture) drawLatency() time.Duration {
	return min(8*second, second/2+convertSeconds(1.5*f.random.ExpFloat64()))
}

func TestBriefFaultOfAllCallsCostsNoApprovalUnderLoad(t *testing.T) {
	const onset = 20 * second
	faults := map[string]func(f *queueFixture, duration time.Duration){
		"late errors": func(f *queueFixture, duration time.Duration) { f.cutCalls(onset, duration) },
		"lost requests": func(f *queueFixture, duration time.Duration) {
			f.failCalls(never, nil, func(Call) bool { return f.now >= onset && f.now < onset+duration+second })
		},
	}
	for name, addFault := range faults {
		for _, claimsPerSecond := range []float64{50, 750} {
			for _, duration := range []time.Duration{second, 2 * second, 3 * second} {
				f := newQueueFixture(model.CallSettings{}, 2*second)
				f.serveCall = func(Call) (time.Duration, error) { return f.drawLatency(), nil }
				addFault(f, duration)
				f.offerLiveLoad(claimsPerSecond, 40*second)
				f.runFor(2 * minute)
				require.Greater(t, f.callCount, len(f.ballots)+int(claimsPerSecond/2))
				require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention), "%s for %v at %v", name, duration, claimsPerSecond)
			}
		}
	}
}

func TestDroppedConnectionCostsNoApprovalAndDelaysItsBallotsByOneCall(t *testing.T) {
	const dropTime, connectionCount = 20 * second, 10
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.serveCall = func(call Call) (time.Duration, error) {
		latency := f.drawLatency()
		if call.ID%(2*connectionCount) < 2 && f.now < dropTime && f.now+latency > dropTime {
			return dropTime - f.now, errOutage
		}
		return latency, nil
	}
	f.offerLiveLoad(750, 30*second)
	f.runFor(minute)
	require.Greater(t, f.callCount, len(f.ballots)+100)
	require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
	require.Zero(t, f.countBallots(func(b *ballot) bool { return b.addTime < dropTime && b.endTime > dropTime+8*second+minBackoff }))
}

func TestSlowdownCostsNoApprovalAndNoFirstAnswer(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.serveCall = func(Call) (time.Duration, error) {
		if f.now >= minute && f.now < minute+30*second {
			return 10 * f.drawLatency(), nil
		}
		return f.drawLatency(), nil
	}
	f.offerLiveLoad(2, 3*minute)
	f.runFor(4 * minute)
	require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
	require.Len(t, f.ballots, f.callCount-f.checkCount)
}

func TestOutageOfNewCallsCancelsNoRunningDenial(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, second)
	f.offerLiveLoad(11, 2*minute)
	f.runFor(10 * second)
	denial, onset := f.addBallot(Attempt{}), f.now+7*second
	f.failCalls(35*second, errDenial, func(call Call) bool { return call.Attempt == denial.Attempt && !call.IsRetry })
	f.failCalls(time.Millisecond, errOutage, func(Call) bool { return f.now >= onset && f.now < onset+4*second })
	f.runFor(3 * minute)
	require.Equal(t, claim.Deny, denial.verdict)
	require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
}

func TestWaitForAConnectionLosesNoSample(t *testing.T) {
	for _, test := range []struct {
		failure *model.EndpointError
		isLost  bool
	}{
		{&model.EndpointError{Cause: errOutage, IsUnsent: true}, false},
		{&model.EndpointError{Cause: errOutage, ConnectionDelay: 2 * second}, false},
		{&model.EndpointError{Cause: errOutage, ConnectionDelay: second}, true},
	} {
		f := newQueueFixture(model.CallSettings{}, second)
		delayed := f.addBallot(Attempt{})
		f.failCalls(2*second, test.failure, func(call Call) bool { return call.Attempt == delayed.Attempt && !call.IsRetry })
		f.runFor(minute)
		require.True(t, delayed.isCast)
		require.Equal(t, test.isLost, delayed.isAbstention, "%+v", *test.failure)
	}
}

func TestCallThatOutlastsADrainIsSavedForARestart(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	slow := f.addBallot(Attempt{})
	f.failCalls(never, nil, func(call Call) bool { return call.Attempt == slow.Attempt })
	f.offerLiveLoad(11, minute)
	f.runFor(second)
	for f.isDraining = true; f.hasAwaitedCall(f.now); {
		f.runFor(second)
	}
	require.Equal(t, 11*second, f.now)
	require.Equal(t, []claim.Digest{slow.Subject}, f.ListLostSubjects(f.now))
}

func TestSlowModelHasNoOverdueCall(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 62500*time.Millisecond)
	f.offerLiveLoad(50, 4*minute)
	f.runFor(3 * minute)
	require.Empty(t, f.ListLostSubjects(f.now))
}

func TestBurstOfErrorsThatEndsBeforeAnyControlCallCostsNoApproval(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 4*second)
	f.cutCalls(minute, second)
	f.offerLiveLoad(5, 2*minute)
	f.runFor(4 * minute)
	require.Zero(t, f.countBallots(isOwed))
	knownissue.ExpectFailure(t, "brief-fault-costs-approvals.md", func(t testing.TB) { require.Zero(t, f.countBallots(isAbstention)) })
}
