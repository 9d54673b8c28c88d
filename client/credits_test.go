package client

import (
	"fmt"
	"testing"
	"time"
)

// TestPrintCreditsAgainstWaitingLine compares the waiting line with a prototype of credits. There, no claim
// waits in the ledger, and a gateway holds each claim until the nodes have granted its key a credit.
func TestPrintCreditsAgainstWaitingLine(t *testing.T) {
	if !*isFullSimulation {
		t.Skip("a measurement; set -overload-full to run it")
	}
	for slotCount, claimCount := range map[int]int{0: burstCount, 64: burstCount, 16: 600, 1: 100} {
		for _, initialCredit := range []int{0, 6, 384, 2000} {
			t.Run(fmt.Sprintf("%d slots, credit %d", slotCount, initialCredit), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T) {
					options := simulationOptions{scenario: fmt.Sprintf("models: {defaults: {slots: %d}}", slotCount)}
					if initialCredit > 0 {
						options.scenario = fmt.Sprintf("models: {defaults: {slots: %d}, settings: {initial_admission_limit: %d}}", slotCount, initialCredit)
						options.rulesVersion, options.hasCredits = 2, true
					}
					s, burst := startSimulation(t, options), claimGroup{isRetried: true}
					startTime := s.getTime()
					for index := range claimCount {
						for options.hasCredits && s.clients[index%2].committees[0].submitter.lacksCredit() {
							time.Sleep(20 * time.Millisecond)
						}
						s.submitBurst(&burst, 1)
						time.Sleep(time.Microsecond)
					}
					for burst.countDecisions() < claimCount*99/100 {
						time.Sleep(50 * time.Millisecond)
					}
					t.Logf("99%% of the claims, counted from the burst, take %.1f s", (s.getTime() - startTime).Seconds())
					s.waitForClaims(&burst)
				})
			})
		}
	}
}

func (b *submitter) lacksCredit() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.committee.isOverloaded(b.unadmittedCount)
}

func (g *claimGroup) countDecisions() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.waits)
}
