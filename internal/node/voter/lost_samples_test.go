package voter

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// sampleFaults lists the failures that can depend on the sample, with the latency and the error of their calls.
var sampleFaults = map[string]struct {
	latency time.Duration
	err     error
}{
	"hang": {never, nil}, "proxy timeout": {10 * second, errOutage}, "garbled": {second, claim.ErrInvalidJSON},
	"cut":    {time.Millisecond, &model.EndpointError{Cause: errors.New("unexpected EOF"), HasPartialReply: true}},
	"filter": {time.Millisecond, &model.EndpointError{Cause: model.ErrRefused, MayConcernClaim: true}},
}

func TestFailureThatSelectsDenialsYieldsNoApproval(t *testing.T) {
	for name, fault := range sampleFaults {
		for _, claimsPerSecond := range []float64{0.01, 11} {
			for _, settings := range []model.CallSettings{{}, {RequestTimeoutMs: 15_000, RequestsPerMinute: 1200}} {
				f := newQueueFixture(settings, 2*second)
				// Every fifth claim is denied by 60% of its samples, and the endpoint fails each of those.
				isFirstSampleDenial := map[uint64]bool{}
				f.failCalls(fault.latency, fault.err, func(call Call) bool {
					isDenial := call.Attempt != nil && call.Attempt.AdmissionIndex%5 == 0 && f.random.Float64() < 0.6
					if isDenial && !call.IsRetry {
						isFirstSampleDenial[call.Attempt.AdmissionIndex] = true
					}
					return isDenial
				})
				f.offerLiveLoad(claimsPerSecond, convertSeconds(300/claimsPerSecond))
				f.runFor(convertSeconds(300/claimsPerSecond) + time.Hour)
				require.NotEmpty(t, isFirstSampleDenial)
				for _, cast := range f.ballots {
					require.Equal(t, !isFirstSampleDenial[cast.AdmissionIndex], cast.verdict == claim.Approve, name)
				}
			}
		}
	}
}

func TestOutageExcusesEveryKindOfLostSample(t *testing.T) {
	for name, fault := range sampleFaults {
		for _, claimsPerSecond := range []float64{0.2, 11} {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			f.failCalls(fault.latency, fault.err, func(Call) bool { return f.now >= minute && f.now < 3*minute })
			f.offerLiveLoad(claimsPerSecond, 5*minute)
			f.runFor(10 * minute)
			require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention), name)
		}
	}
}

func TestFaultThatAlsoHitsControlCallsCostsFewApprovals(t *testing.T) {
	for name, fault := range sampleFaults {
		for _, failureRate := range []float64{0.001, 0.01, 0.05, 0.2, 0.5} {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			f.failCalls(fault.latency, fault.err, func(Call) bool { return f.now < 10*minute && f.random.Float64() < failureRate })
			f.offerLiveLoad(11, 10*minute)
			f.runFor(30 * minute)
			abstentionShare := float64(f.countBallots(isAbstention)) / float64(len(f.ballots))
			t.Logf("%s at %v: %.4f abstentions and %.3f calls a ballot", name, failureRate, abstentionShare, float64(f.callCount)/float64(len(f.ballots)))
			require.Zero(t, f.countBallots(isOwed), name)
			if name != "garbled" {
				require.Less(t, abstentionShare, 0.02, "%s at %v", name, failureRate)
			}
		}
	}
}

func TestDenialThatIsAlwaysLostBecomesAnAbstention(t *testing.T) {
	for name, fault := range sampleFaults {
		if fault.latency != never {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			denial := f.addBallot(Attempt{})
			f.failCalls(fault.latency, fault.err, func(call Call) bool { return call.Attempt == denial.Attempt })
			f.offerLiveLoad(1, 10*minute)
			f.runFor(10 * minute)
			require.True(t, denial.isAbstention, name)
		}
	}
}

// Each first call fails at the end of its sample, so the failures are as near to a common cut as any claims can make them.
func TestClaimsThatAllLoseTheirFirstSampleAreNoCommonCut(t *testing.T) {
	for name, offerLoad := range map[string]func(f *queueFixture){
		"slow stream": func(f *queueFixture) { f.offerLiveLoad(2, 5*minute) },
		"fast stream": func(f *queueFixture) { f.offerLiveLoad(500, 10*second) },
		"batches": func(f *queueFixture) {
			for index := range 2000 {
				f.scheduleEvent(time.Duration(index/100)*3*second, func() { f.addBallot(Attempt{}) })
			}
		},
	} {
		for _, isLatencyConstant := range []bool{false, true} {
			f := newQueueFixture(model.CallSettings{}, 2*second)
			f.addFault(func(call Call) (time.Duration, error) {
				if call.Attempt == nil || call.IsRetry {
					return 0, nil
				} else if isLatencyConstant {
					return 10 * second, errOutage
				}
				return f.drawLatency(), sampleFaults["cut"].err
			})
			offerLoad(f)
			f.runFor(7 * minute)
			require.Len(t, f.ballots, f.countBallots(isAbstention), name)
		}
	}
}

func TestNearbyFaultThatCannotHaveCausedALossDoesNotExcuseIt(t *testing.T) {
	const denialTime = minute
	for name, fault := range sampleFaults {
		for nearbyName, nearby := range map[string]struct {
			onset, latency time.Duration
			err            error
		}{
			"an outage of new calls": {denialTime + time.Millisecond, time.Millisecond, errOutage},
			"the same fault, later":  {denialTime + fault.latency%never + map[bool]time.Duration{true: 25 * second}[fault.latency == never] + 7*second, fault.latency, fault.err},
			"the same fault, before": {denialTime - 55*second + map[bool]time.Duration{false: 25 * second}[fault.latency >= 10*second], fault.latency, fault.err},
		} {
			f := newQueueFixture(model.CallSettings{}, 4*second)
			var denial *ballot
			f.scheduleEvent(denialTime, func() { denial = f.addBallot(Attempt{}) })
			f.failCalls(nearby.latency, nearby.err, func(Call) bool { return f.now >= nearby.onset && f.now < nearby.onset+15*second })
			f.failCalls(fault.latency, fault.err, func(call Call) bool { return denial != nil && call.Attempt == denial.Attempt && !call.IsRetry })
			f.offerLiveLoad(11, 2*minute)
			f.runFor(15 * minute)
			assert.True(t, denial.isAbstention, "%s beside %s", name, nearbyName)
		}
	}
}

func TestOutageOfSlowErrorsExcusesNoHangAndNoLossAfterItsEnd(t *testing.T) {
	for name, addTime := range map[string]time.Duration{"hang": 50 * second, "proxy timeout": 89 * second} {
		f, fault := newQueueFixture(model.CallSettings{}, 4*second), sampleFaults[name]
		var denial *ballot
		f.scheduleEvent(addTime, func() { denial = f.addBallot(Attempt{}) })
		f.failCalls(maxSampleDuration, errOutage, func(Call) bool { return f.now >= minute && f.now < 90*second })
		f.failCalls(fault.latency, fault.err, func(call Call) bool { return denial != nil && call.Attempt == denial.Attempt && !call.IsRetry })
		f.offerLiveLoad(11, 2*minute)
		f.runFor(15 * minute)
		assert.True(t, denial.isAbstention, name)
	}
}

func TestClaimThatAloneKeepsFailingAbstainsBeforeTheReleaseTimeout(t *testing.T) {
	for _, releaseTimeout := range []time.Duration{4 * minute, 4 * time.Hour} {
		document := bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte("{"), fmt.Appendf(nil, `{"release_timeout_ms":%d,`, releaseTimeout.Milliseconds()), 1)
		policy, err := checker.ParsePolicy(document)
		require.NoError(t, err)
		for name, fault := range endpointFaults {
			for _, settings := range []model.CallSettings{{}, {MaxConcurrency: 100}, {RequestTimeoutMs: 30_000}} {
				for _, claimsPerSecond := range []float64{1e-6, 0.3} {
					f := newQueueFixture(settings, 2*second)
					f.EnableIdleChecks(0)
					f.runFor(minute)
					failing := f.addBallot(Attempt{Policy: policy})
					f.failCalls(fault.latency, fault.err, func(call Call) bool { return call.Attempt == failing.Attempt })
					f.offerLiveLoad(claimsPerSecond, releaseTimeout/2)
					f.runFor(releaseTimeout / 2)
					assert.True(t, failing.isAbstention, "%s at %v with %+v, within %v", name, claimsPerSecond, settings, releaseTimeout)
				}
			}
		}
	}
}

func TestDefaultTimeoutOutlastsTheExpiry(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, second)
	f.limiter.expiry = 70 * second
	f.offerLiveLoad(2, 2*minute)
	f.runFor(10 * second)
	denial := f.addBallot(Attempt{})
	f.failCalls(60*second, errDenial, func(call Call) bool { return call.Attempt == denial.Attempt })
	f.runFor(61 * second)
	require.Equal(t, claim.Deny, denial.verdict)
}

func TestClaimsThatFailCannotCauseAnOutage(t *testing.T) {
	proxyError := &model.EndpointError{Cause: errors.New("HTTP 400")}
	for _, failure := range []error{proxyError, errRefusal, sampleFaults["filter"].err, sampleFaults["cut"].err, claim.ErrInvalidJSON} {
		f := newQueueFixture(model.CallSettings{}, 2*second)
		f.failCalls(time.Millisecond, failure, func(call Call) bool { return call.Attempt != nil })
		for index := range 6000 {
			if index < 300 {
				f.addBallot(Attempt{})
			}
			f.runFor(90 * time.Millisecond)
			require.NoError(t, f.GetState(f.now).Outage)
		}
		if errors.Is(failure, proxyError) {
			require.Equal(t, 300, f.countBallots(isOwed), "an error that does not concern the claim is repeated")
		} else {
			require.Equal(t, 300, f.countBallots(isAbstention), failure)
		}
	}
}

func TestDenialThatIsLostBesideAFaultOfTheSameKindYieldsNoApproval(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 2*second)
	denial := f.addBallot(Attempt{})
	f.failCalls(time.Millisecond, sampleFaults["cut"].err, func(call Call) bool {
		return call.Attempt != nil && !call.IsRetry || call.Attempt == nil && f.checkCount == 1
	})
	f.runFor(minute)
	require.True(t, denial.isCast)
	knownissue.ExpectFailure(t, "repeated-call-replaces-denial.md", func(t testing.TB) { require.NotEqual(t, claim.Approve, denial.verdict) })
}
