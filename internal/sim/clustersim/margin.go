package clustersim

import (
	"slices"
	"time"
)

// measureUsedMargin returns the largest margin after the answer window with which the Byzantine replicas
// could have ended a window before some honest first ballot was ordered. It treats each ballot as if the
// window had been exactly as long as its latency, and the Byzantine replicas as if they had reported at
// once. Every ballot thus tests the margin, whereas the oracle notices only a late one that changes an outcome.
func (r *timedRun) measureUsedMargin() (usedMargin time.Duration) {
	reportTimes := r.listLastReportTimes()
	honest := allReplicas &^ r.byzantine
	for _, c := range r.claims {
		for voter := range (honest &^ r.impaired).All() {
			carrier := r.signed.blocks[r.signed.voteBlocks[signedVote{r.machines[voter].process, string(c.subject[:]), 1}]]
			if carrier == nil || carrier.commitRound == 0 {
				continue
			}
			// timers holds how long after its admission each replica sent a report that preceded the ballot.
			var timers []time.Duration
			for reporter := range honest.All() {
				if admissionTime := c.requestTimes[reporter][0]; admissionTime != 0 {
					timers = append(timers, reportTimes[carrier.commitRound-1][reporter]-admissionTime)
				}
			}
			slices.Sort(timers)
			if index := len(timers) + r.byzantine.Count() - r.getQuorum(); index >= 0 {
				usedMargin = max(usedMargin, timers[index]-c.replies[voter][0].Latency)
			}
		}
	}
	return usedMargin
}

// listLastReportTimes returns, by commit round and honest author, when the author sent the last report
// that the commits up to that round have delivered. The time that slow rounds had added to the margin is
// deducted, so that measureUsedMargin is comparable with voting.WindowMargin.
func (r *timedRun) listLastReportTimes() (times [][productionReplicaCount]time.Duration) {
	for _, signed := range r.signed.blocks {
		if signed.hasReport && signed.commitRound != 0 {
			times = append(times, make([][productionReplicaCount]time.Duration, max(0, int(signed.commitRound)+1-len(times)))...)
			last := &times[signed.commitRound][signed.header.Author]
			*last = max(*last, signed.sendTime-signed.addedMargin)
		}
	}
	for round := 1; round < len(times); round++ {
		for author, earlier := range times[round-1] {
			times[round][author] = max(times[round][author], earlier)
		}
	}
	return times
}
