package clustersim

import (
	"slices"
	"sort"
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
)

// usedMargins holds the largest part of each margin that an honest ballot has needed. Every ballot thus
// tests the proof, whereas the oracle notices only a late one that changes an outcome.
type usedMargins struct {
	// UsedPropagation is how long after the start of any honest window an honest replica admitted the claim.
	UsedPropagation time.Duration
	// UsedOrderingMargin is the largest value of timing.OrderingMargin with which the Byzantine replicas
	// could have ended a window ahead of an honest first ballot. It assumes that they report at once, and
	// that every honest replica begins its timing.OrderingRounds at the moment at which the ballot is finished.
	UsedOrderingMargin time.Duration
	// IsTimely holds if no message between honest replicas took longer than timing.MaxDelay. Large blocks can
	// cause that on the simulated links.
	IsTimely bool
}

// sumMargins includes the dispersal, which the simulation omits.
func (u usedMargins) sumMargins() time.Duration {
	return u.UsedPropagation + timing.MaxDispersal + u.UsedOrderingMargin
}

// exceedsBound compares each term with the proof if its premise has held, and otherwise only their sum.
func (u usedMargins) exceedsBound() bool {
	return u.sumMargins() > timing.WindowMargin || u.IsTimely && u.exceedsTermBound()
}

func (u usedMargins) exceedsTermBound() bool {
	return u.UsedPropagation > timing.MaxPropagation+timing.MaxDelay || u.UsedOrderingMargin > timing.OrderingMargin
}

func (u usedMargins) getSecondsIfTimely(term time.Duration) float64 {
	if !u.IsTimely {
		return 0
	}
	return term.Seconds()
}

func (r *timedRun) measureUsedMargins() (used usedMargins) {
	used.IsTimely = r.network.maxHonestDelay <= timing.MaxDelay
	reportTimes, honest := r.listLastReportTimes(), allReplicas&^r.byzantine
	for _, c := range r.claims {
		startTime := r.now
		for reporter := range honest.All() {
			if admissionTime := c.requestTimes[reporter][0]; admissionTime != 0 {
				startTime = min(startTime, max(admissionTime, r.machines[reporter].proposals.findSendTime(c.admissionRounds[reporter]+1)))
			}
		}
		for voter := range (honest &^ r.impaired).All() {
			used.UsedPropagation = max(used.UsedPropagation, c.requestTimes[voter][0]-startTime)
			carrier := r.signed.blocks[r.signed.voteBlocks[signedVote{r.machines[voter].process, string(c.subject[:]), 1}]]
			if carrier == nil || carrier.commitRound == 0 {
				continue
			}
			// margins holds how long after its rounds each replica sent a report that preceded the ballot.
			var margins []time.Duration
			for reporter := range honest.All() {
				acknowledgements := r.machines[reporter].acknowledgements
				startRound := acknowledgements.findRoundAt(c.requestTimes[voter][0] + c.replies[voter][0].Latency)
				endTime := acknowledgements.findSendTime(startRound + timing.OrderingRounds)
				margins = append(margins, reportTimes[carrier.commitRound-1][reporter]-endTime)
			}
			slices.Sort(margins)
			used.UsedOrderingMargin = max(used.UsedOrderingMargin, margins[r.getFaultLimit()])
		}
	}
	return used
}

// roundSequence holds the times at which the highest round of one replica's blocks or acknowledgements rose.
type roundSequence []sentRound

type sentRound struct {
	round    uint64
	sendTime time.Duration
}

func (s *roundSequence) addRound(round uint64, sendTime time.Duration) {
	if len(*s) == 0 || round > (*s)[len(*s)-1].round {
		*s = append(*s, sentRound{round, sendTime})
	}
}

// findRoundAt returns the highest round before endTime.
func (s roundSequence) findRoundAt(endTime time.Duration) uint64 {
	return s[max(0, sort.Search(len(s), func(index int) bool { return s[index].sendTime >= endTime })-1)].round
}

// findSendTime returns when the replica first reached round, or infiniteLatency.
func (s roundSequence) findSendTime(round uint64) time.Duration {
	if index := sort.Search(len(s), func(index int) bool { return s[index].round >= round }); index < len(s) {
		return s[index].sendTime
	}
	return infiniteLatency
}

// listLastReportTimes returns, by commit round and honest author, when the author sent the last report
// that the commits up to that round have delivered.
func (r *timedRun) listLastReportTimes() (times [][productionReplicaCount]time.Duration) {
	for _, signed := range r.signed.blocks {
		if signed.commitRound != 0 {
			times = append(times, make([][productionReplicaCount]time.Duration, max(0, int(signed.commitRound)+1-len(times)))...)
			if last := &times[signed.commitRound][signed.header.Author]; signed.hasReport {
				*last = max(*last, signed.sendTime)
			}
		}
	}
	for round := 1; round < len(times); round++ {
		for author, earlier := range times[round-1] {
			times[round][author] = max(times[round][author], earlier)
		}
	}
	return times
}
