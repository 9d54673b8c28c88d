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

func TestBurstOfErrorsThatEndsBeforeAnyControlCallCostsNoApproval(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 4*second)
	serveCall := f.serveCall
	f.serveCall = func(call Call) (time.Duration, error) {
		latency, err := serveCall(call)
		if (f.now + latency).Truncate(second) == minute {
			return latency, errOutage
		}
		return latency, err
	}
	f.offerLiveLoad(5, 2*minute)
	f.runFor(4 * minute)
	require.Zero(t, f.countBallots(isOwed))
	knownissue.ExpectFailure(t, "brief-fault-costs-approvals.md", func(t testing.TB) { require.Zero(t, f.countBallots(isAbstention)) })
}
