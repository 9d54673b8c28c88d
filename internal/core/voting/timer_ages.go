package voting

import (
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// An expiry and a rejection by the admission queue need the timers of a quorum, so restarts, pauses or partitions
// of replicas in turn would postpone them. Replicas therefore exchange the ages of these timers, and each adopts
// an age that f+1 peers report. By induction an honest replica has measured all of that age, so Byzantine ones
// cannot shorten a timer. No age is stored: a restart of all replicas loses the model calls, and the timers with them.

// The ages of a timer are reported in this many steps of its duration.
const expiryStepCount, waitStepCount = 32, 16

// BuildTimerAges returns the ages for the replica's status, or nil if no claim needs a timer.
func (p *Participant) BuildTimerAges() *wire.TimerAges {
	openIndex, hasOpenTally := p.ledger.GetOldestOpenIndex()
	if !hasOpenTally && p.ledger.GetWaitingCount() == 0 {
		return nil
	}
	ages := &wire.TimerAges{ExpiryNanoseconds: uint64(p.config.Expiry)}
	if hasOpenTally {
		ages.ExpiryWatermarks = p.expiryTimer.listAgeWatermarks(p.config.Expiry, expiryStepCount, openIndex, func(mark admissionMark) time.Duration {
			return p.clock.elapsed - mark.startTime
		})
	}
	if p.ledger.GetWaitingCount() > 0 {
		ages.WaitWatermarks = p.capacity.waitTimer.listAgeWatermarks(p.getMaxWaitTimeout(), waitStepCount, 0, func(mark admissionMark) time.Duration {
			return p.clock.GetLastReading() - mark.startTime
		})
	}
	return ages
}

// AdoptTimerAges advances the timers to the ages that f+1 elements of peerAges reach. It deducts the time for which
// the replica has held its ballots since an admission, because that must postpone the expiry whatever the peers do.
// peerAges is indexed by replica, and has nil for a peer without current ages.
func (p *Participant) AdoptTimerAges(peerAges []*wire.TimerAges) {
	for step, watermark := range p.listHonestWatermarks(peerAges, (*wire.TimerAges).GetExpiryWatermarks, expiryStepCount, func(expiry time.Duration) time.Duration { return expiry }) {
		p.expiryTimer.lowerStartTimes(watermark, func(mark admissionMark) time.Duration {
			return p.clock.elapsed - computeStepAge(p.config.Expiry, step, expiryStepCount) + p.heldDuration - mark.heldDuration
		})
	}
	for step, watermark := range p.listHonestWatermarks(peerAges, (*wire.TimerAges).GetWaitWatermarks, waitStepCount, p.computeMaxWaitTimeout) {
		p.capacity.waitTimer.lowerStartTimes(watermark, func(admissionMark) time.Duration {
			return p.clock.GetLastReading() - computeStepAge(p.getMaxWaitTimeout(), step, waitStepCount)
		})
	}
	p.advanceWatermarks()
}

func computeStepAge(duration time.Duration, step, stepCount int) time.Duration {
	return duration * time.Duration(step+1) / time.Duration(stepCount)
}

// listHonestWatermarks returns, for each of up to stepCount steps, the highest watermark that f+1 peers report.
// computeTimeout returns the duration that the steps of a replica with a given expiry divide.
func (p *Participant) listHonestWatermarks(peerAges []*wire.TimerAges, getWatermarks func(*wire.TimerAges) []uint64, stepCount int, computeTimeout func(time.Duration) time.Duration) (watermarks []uint64) {
	faultLimit, reported := p.ledger.GetMembership().GetFaultLimit(), make([]uint64, 0, len(peerAges))
	for step := range stepCount {
		reported = reported[:0]
		for _, ages := range peerAges {
			// The expiries may differ, and peerStep is the peer's first step with at least the age of step.
			peerTimeout := computeTimeout(time.Duration(min(ages.GetExpiryNanoseconds(), math.MaxInt64/2)))
			peerStep := (uint64(step+1)*uint64(computeTimeout(p.config.Expiry)) - 1) / max(1, uint64(peerTimeout))
			if peerWatermarks := getWatermarks(ages); peerStep < uint64(len(peerWatermarks)) {
				reported = append(reported, peerWatermarks[peerStep])
			}
		}
		if len(reported) <= faultLimit {
			break
		}
		slices.Sort(reported)
		watermarks = append(watermarks, reported[len(reported)-1-faultLimit])
	}
	return watermarks
}

// listAgeWatermarks returns, for each of stepCount steps of duration, the count up to which all timers have that
// age. It omits the steps that cover no index from firstIndex on.
func (t *watermarkTimer) listAgeWatermarks(duration time.Duration, stepCount int, firstIndex uint64, computeAge func(admissionMark) time.Duration) []uint64 {
	watermarks := make([]uint64, stepCount)
	watermark, marks := t.watermark, t.marks
	for step := stepCount - 1; step >= 0; step-- {
		minAge := computeStepAge(duration, step, stepCount)
		for len(marks) > 0 && computeAge(marks[0]) >= minAge {
			watermark, marks = marks[0].admissionCount, marks[1:]
		}
		// A shortened wait timeout runs out before duration.
		if watermark <= firstIndex || watermark == t.watermark && computeAge(t.passedMark) < minAge {
			watermarks = watermarks[:step]
		} else {
			watermarks[step] = watermark
		}
	}
	return watermarks
}

// lowerStartTimes moves the start of each timer below watermark to computeStartTime, if that is earlier.
func (t *watermarkTimer) lowerStartTimes(watermark uint64, computeStartTime func(admissionMark) time.Duration) {
	for index, firstIndex := 0, t.watermark; index < len(t.marks) && firstIndex < watermark; index++ {
		mark := t.marks[index]
		if startTime := computeStartTime(mark); startTime < mark.startTime {
			if mark.admissionCount > watermark {
				t.marks = slices.Insert(t.marks, index, mark)
				t.marks[index].admissionCount = watermark
			}
			t.marks[index].startTime = startTime
		}
		firstIndex = mark.admissionCount
	}
}
