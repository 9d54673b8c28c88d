package voter

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	for _, failure := range []error{errRefusal, sampleFaults["filter"].err, sampleFaults["cut"].err, claim.ErrInvalidJSON} {
		f := newQueueFixture(model.CallSettings{}, 2*second)
		f.failCalls(time.Millisecond, failure, func(call Call) bool { return call.Attempt != nil })
		for index := range 6000 {
			if index < 300 {
				f.addBallot(Attempt{})
			}
			f.runFor(90 * time.Millisecond)
			require.NoError(t, f.GetState(f.now).Outage)
		}
		require.Equal(t, 300, f.countBallots(isAbstention), failure)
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
