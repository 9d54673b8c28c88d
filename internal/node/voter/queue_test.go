package voter

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
)

// endpointFaults maps each kind of fault to the latency and the error of its calls.
var endpointFaults = map[string]struct {
	latency time.Duration
	err     error
}{
	"503": {time.Millisecond, errOutage}, "400": {time.Millisecond, errRefusal}, "hang": {never, nil},
	"429": {time.Millisecond, newRejection(0)}, "429 with a delay": {time.Millisecond, newRejection(5 * second)},
	"429 for an hour": {time.Millisecond, newRejection(time.Hour)},
}

func TestUndecidedBallotsPrecedeTheOldestDecidedOne(t *testing.T) {
	f := newQueueFixture(model.CallSettings{MaxConcurrency: 1}, second)
	var order []uint64
	f.failCalls(0, nil, func(call Call) bool { order = append(order, call.Attempt.AdmissionIndex); return false })
	for _, attempt := range []Attempt{{}, {IsDecided: true}, {IsBulk: true}, {}, {}, {}} {
		f.addBallot(attempt)
	}
	f.MarkDecided(f.ballots[0].Subject)
	f.RemoveSubject(f.ballots[4].Subject)
	f.runFor(minute)
	require.Equal(t, []uint64{3, 5, 2, 0, 1}, order)
	require.Zero(t, f.GetState(f.now).QueuedCount+f.GetState(f.now).LateCount)
}

func TestWithdrawnBallotIgnoresItsCallAndCanBeRequestedAgain(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, second)
	attempt := f.addBallot(Attempt{IsDecided: true}).Attempt
	first := f.Advance(0).Started[0].ID
	f.RemoveSubject(attempt.Subject)
	f.AddAttempt(0, attempt, 0)
	effects := f.Advance(0)
	require.Equal(t, []CallID{first}, effects.Canceled)
	require.False(t, f.FinishCall(second, first, buildResult(nil)))
	require.True(t, f.FinishCall(second, effects.Started[0].ID, buildResult(nil)))
}

func TestHealthyModelsOf25To100SecondsCauseNoRefusalDelayOrRetry(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 62500*time.Millisecond)
	f.offerLiveLoad(420, 2*minute)
	f.runFor(2 * minute)
	require.Greater(t, f.GetState(f.now).CallCount, 25_000)
	f.runFor(2 * minute)
	require.Zero(t, f.refusedCount+f.countBallots(isOwed)+f.countBallots(isDelayed))
	require.Len(t, f.ballots, f.callCount)
}

func TestLongTailOfAColdModelCausesNoRefusal(t *testing.T) {
	for seed := range uint64(10) {
		f := newQueueFixture(model.CallSettings{}, 50*second)
		f.random = rand.New(rand.NewPCG(seed, 5))
		f.serveCall = func(Call) (time.Duration, error) {
			return convertSeconds(50 * math.Exp(0.4*f.random.NormFloat64())), nil
		}
		f.offerLiveLoad(100, 2*minute)
		f.runFor(2 * minute)
		require.Zero(t, f.refusedCount, "seed %d", seed)
	}
}

func TestCallInADrainingQueueIsNotRepeated(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.queueInSlots(2)
	f.addBallot(Attempt{})
	f.runFor(minute)
	for range 60 {
		f.addBallot(Attempt{})
	}
	f.runFor(2 * minute)
	require.Zero(t, f.countBallots(isOwed))
	require.Len(t, f.ballots, f.callCount)
}

func TestSlowestRepliesOfAFinishedLoadShowNoQueue(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.serveCall = func(Call) (time.Duration, error) {
		return convertSeconds(2 * math.Exp(0.6*f.random.NormFloat64())), nil
	}
	f.offerLiveLoad(500, 10*second)
	f.runFor(30 * second)
	require.Zero(t, f.GetState(f.now).QueueDelay)
	f.offerLiveLoad(500, 10*second)
	f.runFor(10 * second)
	require.Zero(t, f.refusedCount+f.countBallots(isDelayed))
}

func TestQueueIsNoticedIfTheFirstCallsOfABurstArriveLast(t *testing.T) {
	const ballotCount, callInterval = 150, 500 * time.Millisecond
	f := newQueueFixture(model.CallSettings{}, second)
	f.serveCall = func(call Call) (time.Duration, error) {
		// The calls that start beside the fewest others are served in the middle of the burst.
		return 2*second + time.Duration((call.Attempt.AdmissionIndex+60)%ballotCount)*callInterval, nil
	}
	for range ballotCount {
		f.addBallot(Attempt{})
	}
	f.runFor(40 * second)
	require.Greater(t, f.GetState(f.now).QueueDelay, 35*second)
}

func TestIdleNodeNoticesFailingCallsWithin30Seconds(t *testing.T) {
	for onset := minute; onset < 2*minute; onset += second {
		f := newQueueFixture(model.CallSettings{}, 2*second)
		f.EnableIdleChecks(0)
		f.failCalls(100*time.Millisecond, nil, func(call Call) bool { return call.IsBrief })
		f.failCalls(second, errOutage, func(Call) bool { return f.now >= onset })
		f.runFor(onset + 30*second)
		require.Error(t, f.GetState(f.now).Outage, onset)
	}
}

func TestIdleChecksUseAtMostATenthOfADeclaredQuota(t *testing.T) {
	f := newQueueFixture(model.CallSettings{RequestsPerMinute: 2}, 2*second)
	f.EnableIdleChecks(0)
	f.runFor(10 * time.Hour)
	require.InDelta(t, 115, f.callCount, 5)
}

func TestBriefChecksDoNotLowerTheLatency(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, minute)
	f.EnableIdleChecks(0)
	f.failCalls(100*time.Millisecond, nil, func(call Call) bool { return call.IsBrief })
	f.runFor(time.Hour)
	f.offerLiveLoad(10, 2*minute)
	f.runFor(4 * minute)
	require.Equal(t, len(f.ballots)+1+f.briefCount, f.callCount, "no call may time out")
}

func TestSilenceFromTheStartHoldsABurstAndThenEndsTheCapacity(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.failCalls(never, nil, func(Call) bool { return true })
	for range 200 {
		f.addBallot(Attempt{})
	}
	f.offerLiveLoad(4, 4*minute)
	f.runFor(defaultExpiry - 2*second)
	require.Greater(t, f.GetState(f.now).QueueDelay, 8500*time.Millisecond)
	f.runFor(3 * minute)
	require.Less(t, len(f.ballots), 200+4*30)
	require.Error(t, f.GetState(f.now).Outage)
}

func TestSlowdownOfAnUnlimitedEndpointCausesNoRefusal(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.addFault(func(Call) (time.Duration, error) {
		return min(f.now/minute, 1) * (7*second + time.Duration(f.random.Int64N(int64(14*second)))), nil
	})
	f.offerLiveLoad(15, 6*minute)
	f.runFor(6 * minute)
	require.Zero(t, f.refusedCount+f.countBallots(isDelayed))
	require.Zero(t, f.GetState(f.now).QueueDelay)
	require.Positive(t, f.GetState(f.now).BulkAttemptCount)
}

func TestBulkLoadFillsADeclaredQuotaWithoutDelayingLiveOrLateBallots(t *testing.T) {
	const callsPerMinute, duration = 840, 10 * minute
	for _, settings := range []model.CallSettings{{RequestsPerMinute: callsPerMinute}, {TokensPerMinute: callsPerMinute * tokensPerCall}} {
		f := newQueueFixture(settings, 30*second)
		rejectedCount := f.enforceQuota(callsPerMinute)
		for range 300 {
			f.addBallot(Attempt{IsDecided: true})
		}
		f.offerBulkLoad(duration)
		f.offerLiveLoad(3, duration)
		f.runFor(duration + minute)
		require.Zero(t, *rejectedCount+f.refusedCount+f.countBallots(isOwed))
		require.Greater(t, len(f.ballots)-300, callsPerMinute*10*9/10)
		require.Zero(t, f.countBallots(func(b *ballot) bool { return !b.IsBulk && !b.IsDecided && b.startTime-b.addTime > second/2 }))
		require.Zero(t, f.countBallots(func(b *ballot) bool { return b.IsBulk && b.startTime-b.addTime > 4*second }))
		require.Less(t, f.ballots[299].startTime, duration)
	}
}

func TestQuotaBelowOneCallASecondIsNotExceeded(t *testing.T) {
	f := newQueueFixture(model.CallSettings{TokensPerMinute: 6 * tokensPerCall}, second)
	rejectedCount := f.enforceQuota(6)
	f.offerBulkLoad(10 * minute)
	f.runFor(10 * minute)
	require.Zero(t, *rejectedCount)
	require.GreaterOrEqual(t, f.callCount, 54)
}

// The other replicas have larger quotas, and admit twice the bulk claims that this one can answer.
func TestLateBallotProgressesAtAReplicaThatIsTooSmallForTheBulkLoad(t *testing.T) {
	f := newQueueFixture(model.CallSettings{RequestsPerMinute: 60}, second)
	late := f.addBallot(Attempt{IsDecided: true})
	for range 30 {
		f.addBallot(Attempt{IsBulk: true})
		f.addBallot(Attempt{IsBulk: true})
		f.runFor(second)
	}
	require.True(t, late.isCast)
}

func TestLateBallotsProgressWhileLiveClaimsUseAllCapacity(t *testing.T) {
	const lateCount = 10
	for _, settings := range []model.CallSettings{{RequestsPerMinute: 300}, {MaxConcurrency: 10}} {
		f := newQueueFixture(settings, 2*second)
		f.offerLiveLoad(20, 10*minute)
		f.runFor(minute)
		require.Positive(t, f.refusedCount)
		for range lateCount {
			f.addBallot(Attempt{IsDecided: true})
		}
		f.runFor(minute)
		require.Zero(t, f.countBallots(func(b *ballot) bool { return b.IsDecided && !b.isCast }), "%+v", settings)
	}
}

func TestBulkLoadLeavesSlotsForLiveClaims(t *testing.T) {
	f := newQueueFixture(model.CallSettings{MaxConcurrency: 40}, minute)
	f.offerBulkLoad(20 * minute)
	f.runFor(19 * minute)
	require.GreaterOrEqual(t, f.callCount, 40*19*9/10)
	live := f.addBallot(Attempt{})
	f.runFor(minute)
	require.False(t, isDelayed(live))
}

func TestBulkLoadFindsTheSlotsOfAServerThatQueues(t *testing.T) {
	for _, slotCount := range []int{8, 64, 512} {
		f := newQueueFixture(model.CallSettings{}, 2*second)
		f.queueInSlots(slotCount)
		f.offerBulkLoad(2 * minute)
		f.runFor(3 * minute)
		require.Greater(t, len(f.ballots), slotCount*60*85/100)
		require.Zero(t, f.countBallots(func(b *ballot) bool { return b.endTime-b.addTime > 16*second }), slotCount)
	}
}

func TestUndeclaredLimitIsLearnedAndEndsWithItsCause(t *testing.T) {
	const capacity = 10
	for name, addLimit := range map[string]func(*queueFixture){
		"queue": func(f *queueFixture) { f.queueInSlots(2 * capacity) },
		"slots": func(f *queueFixture) {
			f.failCalls(time.Millisecond, newRejection(0), func(Call) bool { return len(f.calls) > 2*capacity })
		},
		"rate": func(f *queueFixture) {
			quota := newQuotaBucket(60 * capacity)
			f.failCalls(time.Millisecond, newRejection(second), func(Call) bool { return !quota.AllowN(convertTime(f.now), 1) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			serveUnlimited := f.serveCall
			addLimit(f)
			f.offerLiveLoad(2*capacity, 6*minute)
			f.runFor(5 * minute)
			require.Greater(t, len(f.ballots), capacity*300*8/10)
			slowCount := f.countBallots(func(b *ballot) bool { return b.addTime > minute && b.endTime-b.addTime > 18*second })
			require.LessOrEqual(t, slowCount, len(f.ballots)/200)
			f.serveCall = serveUnlimited
			f.runFor(30 * second)
			require.Greater(t, f.GetState(f.now).AttemptCount, 25_000)
		})
	}
}

func TestUndeclaredQuotaByTheMinutePausesTheCallsAndIsNoOutage(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	rejectedCount := f.enforceQuota(840)
	f.offerLiveLoad(100, 20*second)
	f.runFor(30 * second)
	state, earlierCount := f.GetState(f.now), *rejectedCount
	require.NoError(t, state.Outage)
	require.Zero(t, state.AttemptCount)
	require.GreaterOrEqual(t, state.QueueDelay, 30*second)
	f.runFor(29 * second)
	require.GreaterOrEqual(t, f.GetState(f.now).QueueDelay, 30*second, "the end of each pause would use up the expiry")
	f.runFor(6 * second)
	require.Equal(t, earlierCount, *rejectedCount)
	require.Zero(t, f.countBallots(isOwed))
}

func TestEveryBallotSurvivesAnOutageAndTheCapacityReturnsWithin30Seconds(t *testing.T) {
	for name, fault := range endpointFaults {
		for _, duration := range []time.Duration{10 * second, 90 * second, 10 * minute, 3 * time.Hour} {
			for _, settings := range []model.CallSettings{{}, {MaxConcurrency: 200}} {
				t.Run(fmt.Sprint(name, " ", duration, " ", settings.MaxConcurrency), func(t *testing.T) {
					f := newQueueFixture(settings, 2*second)
					f.failCalls(fault.latency, fault.err, func(Call) bool { return f.now >= minute && f.now < minute+duration })
					f.offerLiveLoad(11, minute+min(duration, 3*minute))
					f.runFor(minute + duration)
					if state := f.GetState(f.now); duration > minute {
						require.Error(t, state.Outage)
						require.Zero(t, state.AttemptCount)
					}
					f.runFor(30 * second)
					require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
					require.Greater(t, f.GetState(f.now).AttemptCount, 400)
					require.LessOrEqual(t, f.checkCount, 8+int(duration/maxCheckInterval))
				})
			}
		}
	}
}

func TestHangThatOutlastsTheClaimsEndsTheCapacityAndThenOpensTheCircuit(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.failCalls(never, nil, func(Call) bool { return f.now >= minute && f.now < 2*minute })
	f.offerLiveLoad(11, minute+20*second)
	f.runFor(minute + 20*second)
	for _, expired := range f.ballots {
		f.RemoveSubject(expired.Subject)
	}
	require.Zero(t, f.GetState(f.now).AttemptCount)
	f.runFor(40 * second)
	require.Error(t, f.GetState(f.now).Outage)
	f.runFor(10 * second)
	require.Positive(t, f.GetState(f.now).AttemptCount)
}

func TestSlowModelRecoversFromErrorsBeforeItsFirstReply(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 100*second)
	f.failCalls(second, errOutage, func(Call) bool { return f.now < minute })
	f.addBallot(Attempt{})
	f.runFor(minute)
	require.Error(t, f.GetState(f.now).Outage)
	f.runFor(15 * second)
	require.NoError(t, f.GetState(f.now).Outage)
}

func TestIdleNodeNoticesAnOutageAndItsEndAfterAnyTime(t *testing.T) {
	const onset = 12 * time.Hour
	f := newQueueFixture(model.CallSettings{}, 2*second)
	f.EnableIdleChecks(0)
	f.failCalls(second, errRefusal, func(Call) bool { return f.now >= onset && f.now < onset+6*minute })
	f.runFor(onset)
	require.Equal(t, 1, f.checkCount)
	require.LessOrEqual(t, f.briefCount, int(onset/idleCheckInterval))
	f.runFor(6 * minute)
	require.ErrorIs(t, f.GetState(f.now).Outage, errRefusal)
	f.runFor(10 * second)
	require.NoError(t, f.GetState(f.now).Outage)
}

func TestClaimThatAlwaysFailsDelaysNoOther(t *testing.T) {
	for name, fault := range endpointFaults {
		for _, claimsPerSecond := range []float64{0.001, 11} {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			failing := f.addBallot(Attempt{})
			f.failCalls(fault.latency, fault.err, func(call Call) bool { return call.Attempt == failing.Attempt })
			f.offerLiveLoad(claimsPerSecond, 15*minute)
			for range 15 * 60 {
				f.runFor(second)
				require.Greater(t, f.GetState(f.now).AttemptCount, 25_000, name)
			}
			require.Zero(t, f.countBallots(isDelayed), name)
			require.Less(t, f.callCount-len(f.ballots), 45, name)
			require.Equal(t, name == "400", failing.isAbstention, name)
		}
	}
}

func TestUnreliableEndpointCausesNoAbstention(t *testing.T) {
	for name, fault := range endpointFaults {
		for _, claimsPerSecond := range []float64{0.2, 5} {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			patterns := []func() bool{
				func() bool { return f.random.Float64() < 0.5 },
				func() bool { return f.random.Float64() < 0.9 },
				func() bool { return f.now%(5*second) > 300*time.Millisecond },
				func() bool { return false },
			}
			f.failCalls(fault.latency, fault.err, func(Call) bool { return patterns[min(3, f.now/(10*minute))]() })
			f.offerLiveLoad(claimsPerSecond, 30*minute)
			f.runFor(45 * minute)
			require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention), name)
		}
	}
}

func TestTimeoutGrowsForAReplyThatTakesMuchLongerThanTheOthers(t *testing.T) {
	for settings, expectedRetryCount := range map[model.CallSettings]int{{MaxConcurrency: 100}: 2, {}: 0, {RequestTimeoutMs: 90_000}: 0} {
		f := newQueueFixture(settings, 2*second)
		f.offerLiveLoad(1, 4*minute)
		f.runFor(10 * second)
		denial := f.addBallot(Attempt{})
		f.failCalls(80*second, errDenial, func(call Call) bool { return call.Attempt == denial.Attempt })
		f.runFor(4 * minute)
		require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
		require.Equal(t, expectedRetryCount, f.callCount-f.checkCount-len(f.ballots))
		require.LessOrEqual(t, f.checkCount, controlRoundCount*controlRoundSize)
	}
}

func TestIdleChecksDoNotPreventTheAbstentionOnARefusedClaim(t *testing.T) {
	for seed := range uint64(10) {
		f := newQueueFixture(model.CallSettings{}, 2*second)
		f.Queue.random = rand.New(rand.NewPCG(seed, 0))
		f.EnableIdleChecks(0)
		refused := f.addBallot(Attempt{})
		f.failCalls(time.Millisecond, errRefusal, func(call Call) bool { return call.Attempt != nil })
		f.runFor(6 * minute)
		require.True(t, refused.isAbstention, "seed %d", seed)
	}
}

func TestGradualSlowdownOfAnUnlimitedEndpointEndsItsRefusals(t *testing.T) {
	for _, test := range [][2]time.Duration{{14 * second, 1}, {8 * second, 1}, {10 * second, 8 * second}} {
		f, finalLatency := newQueueFixture(model.CallSettings{}, second), test[0]
		f.serveCall = func(Call) (time.Duration, error) {
			if f.now > 65*second {
				return finalLatency + time.Duration(f.random.Int64N(int64(test[1]))), nil
			}
			return second + min(40*second, max(0, f.now-15*second))*13/40, nil
		}
		f.offerLiveLoad(11, 7*minute)
		f.runFor(150 * second)
		earlierCount := f.refusedCount
		f.runFor(5 * minute)
		require.Equal(t, earlierCount, f.refusedCount, finalLatency)
	}
}

func TestHealthChecksOfAnOutageLeaveNoDebtOfTokens(t *testing.T) {
	f := newQueueFixture(model.CallSettings{TokensPerMinute: 3 * tokensPerCall}, second)
	f.failCalls(time.Millisecond, errOutage, func(Call) bool { return f.now < 10*minute })
	owed := f.addBallot(Attempt{})
	f.runFor(11 * minute)
	require.True(t, owed.isCast)
}

func TestChargeAboveTheQuotaEndsTheCapacityUntilItIsRepaid(t *testing.T) {
	f := newQueueFixture(model.CallSettings{TokensPerMinute: tokensPerCall / 2}, second)
	f.addBallot(Attempt{})
	f.runFor(90 * second)
	require.Zero(t, f.GetState(f.now).AttemptCount)
	f.runFor(30 * second)
	require.Positive(t, f.GetState(f.now).AttemptCount)
}

func TestRetryAfterDoesNotDelayTheDetectionOfAnOutage(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, second)
	f.failCalls(time.Millisecond, &model.EndpointError{Cause: errOutage, IsTransient: true, RetryAfter: minute}, func(Call) bool { return true })
	f.offerLiveLoad(2, minute)
	f.runFor(10 * second)
	require.Error(t, f.GetState(f.now).Outage)
	f.runFor(45 * second)
	require.Equal(t, minFailedCheckCount, f.checkCount)
}

func TestErrorsOfMixedLatencyKeepTheCircuitOpen(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, second)
	f.serveCall = func(Call) (time.Duration, error) {
		return time.Millisecond + time.Duration(f.random.IntN(2))*6*second, errOutage
	}
	f.offerLiveLoad(2, 10*minute)
	f.runFor(30 * second)
	for range 500 {
		f.runFor(second)
		require.Error(t, f.GetState(f.now).Outage)
	}
}

func TestNewServerInheritsNoPauseAndNoHungSlot(t *testing.T) {
	for _, fault := range []error{newRejection(minute), nil} {
		f := newQueueFixture(model.CallSettings{MaxConcurrency: 4, RequestTimeoutMs: 120_000}, second)
		f.failCalls(map[bool]time.Duration{false: time.Millisecond, true: never}[fault == nil], fault, func(Call) bool { return f.now < 10*second })
		f.offerLiveLoad(4, 5*second)
		f.runFor(10 * second)
		require.NotZero(t, f.countBallots(isOwed))
		f.ResumeCalls(f.now, true)
		added := f.addBallot(Attempt{})
		f.runFor(10 * second)
		require.True(t, added.isCast, fault)
	}
}
