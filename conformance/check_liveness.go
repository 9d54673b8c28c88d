package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const decisionTimeout = 30 * time.Second

// checkLiveness checks that every admitted attempt is decided, and 99% of all attempts within 30 s.
// An outage that begins before an attempt's deadline restarts its 30 s at the end of the outage.
// An overload does so too, but not for the time from the first submission that was not refused with 429.
// Attempts that were refused with 409, or abandoned by the client, have no deadline.
func (c *checker) checkLiveness() {
	outagesAndOverloads := slices.Concat(c.outages, c.overloads)
	for _, periods := range [][]interval{c.outages, outagesAndOverloads} {
		slices.SortFunc(periods, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	}
	var latencies, latenciesAfterOverloads, acceptedLatencies, decisionTimes []time.Duration
	for _, sent := range c.contents {
		if sent.admissionTime != never {
			c.assertTrue(promiseDecided, sent.decision != nil, "%s attempt %d was admitted and has no decision", sent.claim.ID, sent.claim.Attempt)
		}
		decisionTime := never
		if sent.decision != nil {
			decisionTime = c.observationTimes[sent.decision.index]
			decisionTimes = append(decisionTimes, decisionTime)
		}
		if !sent.isRefused && !sent.isAbandoned {
			latencies = append(latencies, computeLatency(sent.firstStart, decisionTime, c.outages))
			latenciesAfterOverloads = append(latenciesAfterOverloads, computeLatency(sent.firstStart, decisionTime, outagesAndOverloads))
			if sent.acceptedStart != never {
				acceptedLatencies = append(acceptedLatencies, computeLatency(sent.acceptedStart, decisionTime, c.outages))
			}
		}
	}
	timelyCount, summary := summarizeLatencies(latenciesAfterOverloads)
	c.assertTrue(promiseLive, len(decisionTimes) > 0 && timelyCount*100 >= len(latencies)*99, "%s", summary)
	// The report shows what callers have waited, which includes the overloads.
	_, summary = summarizeLatencies(latencies)
	c.measurements = append(c.measurements, summary)
	timelyCount, acceptedSummary := summarizeLatencies(acceptedLatencies)
	c.assertTrue(promiseAdmitted, timelyCount*100 >= len(acceptedLatencies)*99, "%s", acceptedSummary)
	if acceptedSummary != summary {
		c.measurements = append(c.measurements, "without the retries after 429, "+acceptedSummary)
	}
	slices.Sort(decisionTimes)
	for index := 1; index < len(decisionTimes); index++ {
		if previous := decisionTimes[index-1]; decisionTimes[index]-previous > 3*time.Second {
			c.measurements = append(c.measurements, fmt.Sprintf("no decision from %.1f to %.1f (%.1f s)",
				previous.Seconds(), decisionTimes[index].Seconds(), (decisionTimes[index]-previous).Seconds()))
		}
	}
}

func computeLatency(start, decisionTime time.Duration, outages []interval) time.Duration {
	for _, outage := range outages {
		if outage.start < decisionTime && outage.start-decisionTimeout < start {
			start = max(start, min(outage.end, decisionTime))
		}
	}
	return decisionTime - start
}

// summarizeLatencies sorts latencies, and returns how many are within decisionTimeout.
func summarizeLatencies(latencies []time.Duration) (timelyCount int, summary string) {
	if len(latencies) == 0 {
		return 0, "no attempt has a deadline"
	}
	slices.Sort(latencies)
	timelyCount, _ = slices.BinarySearch(latencies, decisionTimeout+1)
	return timelyCount, fmt.Sprintf("%d of %d attempts were decided within %v; p50 %.1f s, p99 %.1f s, max %.1f s", timelyCount, len(latencies),
		decisionTimeout, latencies[len(latencies)/2].Seconds(), latencies[len(latencies)*99/100].Seconds(), latencies[len(latencies)-1].Seconds())
}
