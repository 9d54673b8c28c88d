package voter

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	second        = time.Second
	minute        = time.Minute
	defaultExpiry = 20 * second
	// never is the latency of a request that hangs.
	never = 1000 * time.Hour
	// reportInterval is the time between two admissions of bulk claims.
	reportInterval = 200 * time.Millisecond
)

var (
	errOutage  = &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
	errRefusal = &model.EndpointError{Cause: errors.New("HTTP 400"), MayConcernClaim: true}
)

func newRejection(retryAfter time.Duration) error {
	return &model.EndpointError{Cause: errors.New("HTTP 429"), IsTransient: true, IsRateLimited: true, RetryAfter: retryAfter}
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

// ballot records what happened to one attempt.
type ballot struct {
	*Attempt
	addTime, startTime, endTime time.Duration
	isCast, isAbstention        bool
	verdict                     claim.Verdict
}

// queueFixture runs a Queue against a scripted endpoint, on a virtual clock.
type queueFixture struct {
	*Queue
	now    time.Duration
	random *rand.Rand
	// serveCall returns the latency and the error of a call that arrives now.
	serveCall func(Call) (time.Duration, error)
	// ballots is indexed by the admission index.
	ballots                                         []*ballot
	callCount, checkCount, briefCount, refusedCount int

	released []claim.Digest

	events     *btree.BTreeG[event]
	eventCount int
}

func newQueueFixture(settings model.CallSettings, latency time.Duration) *queueFixture {
	f := &queueFixture{Queue: NewQueue(1, max(defaultExpiry, 2*latency)), random: rand.New(rand.NewPCG(1, 2)), events: btree.NewG(8, func(left, right event) bool {
		return left.time < right.time || left.time == right.time && left.sequence < right.sequence
	})}
	f.serveCall = func(Call) (time.Duration, error) {
		return latency*2/5 + time.Duration(f.random.Int64N(int64(latency*6/5))), nil
	}
	f.SetSettings(settings)
	return f
}

// addFault lets inject decide each call for which it returns a latency.
func (f *queueFixture) addFault(inject func(Call) (time.Duration, error)) {
	serveCall := f.serveCall
	f.serveCall = func(call Call) (time.Duration, error) {
		if latency, err := inject(call); latency != 0 {
			return latency, err
		}
		return serveCall(call)
	}
}

// failCalls answers the calls that match isFailing with failure after latency.
func (f *queueFixture) failCalls(latency time.Duration, failure error, isFailing func(Call) bool) {
	f.addFault(func(call Call) (time.Duration, error) {
		if isFailing(call) {
			return latency, failure
		}
		return 0, nil
	})
}

// enforceQuota rejects the calls beyond callsPerMinute until the next minute, and returns their number.
func (f *queueFixture) enforceQuota(callsPerMinute int) (rejectedCount *int) {
	usedCounts, rejectedCount := map[time.Duration]int{}, new(0)
	f.addFault(func(Call) (time.Duration, error) {
		if usedCounts[f.now/minute]++; usedCounts[f.now/minute] <= callsPerMinute {
			return 0, nil
		}
		*rejectedCount++
		return time.Millisecond, newRejection(minute - f.now%minute)
	})
	return rejectedCount
}

// queueInSlots makes the endpoint serve slotCount calls at once, and queue the others.
func (f *queueFixture) queueInSlots(slotCount int) {
	serveCall, freeTimes := f.serveCall, make([]time.Duration, slotCount)
	f.serveCall = func(call Call) (time.Duration, error) {
		latency, err := serveCall(call)
		slices.Sort(freeTimes)
		freeTimes[0] = max(freeTimes[0], f.now) + latency
		return freeTimes[0] - f.now, err
	}
}

func (f *queueFixture) scheduleEvent(delay time.Duration, run func()) {
	f.eventCount++
	f.events.ReplaceOrInsert(event{f.now + delay, f.eventCount, run})
}

func (f *queueFixture) runFor(duration time.Duration) {
	for endTime := f.now + duration; ; {
		effects := f.Advance(f.now)
		f.released = append(f.released, effects.Released...)
		for _, call := range effects.Started {
			f.startRequest(call)
		}
		if f.now >= endTime {
			return
		}
		f.now = min(endTime, effects.WakeTime)
		if next, found := f.events.Min(); found && next.time <= f.now {
			f.events.Delete(next)
			f.now = next.time
			next.run()
		}
	}
}

func (f *queueFixture) startRequest(call Call) {
	if f.callCount++; call.IsBrief {
		f.briefCount++
	} else if call.Attempt == nil {
		f.checkCount++
	} else if !call.IsRetry {
		f.ballots[call.Attempt.AdmissionIndex].startTime = f.now
	}
	latency, err := time.Duration(0), call.Failure
	if err == nil {
		latency, err = f.serveCall(call)
	}
	f.scheduleEvent(latency, func() {
		if result := buildResult(err); f.FinishCall(f.now, call.ID, result) {
			cast := f.ballots[call.Attempt.AdmissionIndex]
			cast.endTime, cast.isCast, cast.isAbstention, cast.verdict = f.now, true, result.Cause != nil, result.Form.Verdict
		}
	})
}

// errDenial makes a scripted call return a denial. A call without an error returns an approval.
var errDenial = errors.New("denial")

func buildResult(err error) *Evaluation {
	if err == nil {
		return &Evaluation{Form: claim.Form{Verdict: claim.Approve}}
	} else if errors.Is(err, errDenial) {
		return &Evaluation{Form: claim.Form{Verdict: claim.Deny}}
	}
	return &Evaluation{Cause: err}
}

const tokensPerCall = 5000

func (f *queueFixture) addBallot(attempt Attempt) *ballot {
	attempt.AdmissionIndex = uint64(len(f.ballots))
	binary.BigEndian.PutUint64(attempt.Subject[:], attempt.AdmissionIndex)
	f.ballots = append(f.ballots, &ballot{Attempt: &attempt, addTime: f.now})
	f.AddAttempt(f.now, &attempt, tokensPerCall)
	return f.ballots[attempt.AdmissionIndex]
}

// offerLiveLoad schedules random arrivals for duration, and refuses those without capacity.
func (f *queueFixture) offerLiveLoad(claimsPerSecond float64, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += convertSeconds(f.random.ExpFloat64() / claimsPerSecond) {
		f.scheduleEvent(delay, func() {
			if f.GetState(f.now).AttemptCount == 0 {
				f.refusedCount++
			} else {
				f.addBallot(Attempt{})
			}
		})
	}
}

// offerBulkLoad fills the capacity for bulk claims for duration.
func (f *queueFixture) offerBulkLoad(duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += reportInterval {
		f.scheduleEvent(delay, func() {
			for range min(f.GetState(f.now).BulkAttemptCount, 100) {
				f.addBallot(Attempt{IsBulk: true})
			}
		})
	}
}

func (f *queueFixture) countBallots(isCounted func(*ballot) bool) (count int) {
	for _, counted := range f.ballots {
		if isCounted(counted) {
			count++
		}
	}
	return count
}

func isOwed(b *ballot) bool       { return !b.isCast }
func isAbstention(b *ballot) bool { return b.isAbstention }
func isDelayed(b *ballot) bool    { return b.startTime != b.addTime }
