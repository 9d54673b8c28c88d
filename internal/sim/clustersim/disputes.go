package clustersim

import (
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/record"
)

// This file is the workload of Options.HasDisputes.

// startDisputes adds histories, because each spends most of its time in an abort.
func (s *simulation) startDisputes() {
	const addedHistoryCount = 3
	for range addedHistoryCount {
		s.startHistory()
	}
	if s.log.rulesVersion < rules.LatestVersion {
		s.scheduleActivation(s.drawDuration(0, s.parameters.faultDuration/2))
	}
}

// scheduleActivation waits for an open commit during the faults, so that the latest rules judge it.
func (s *simulation) scheduleActivation(delay time.Duration) {
	s.scheduleAfter(delay, func() {
		if s.admin.isOutstanding || len(s.log.openCommits) == 0 && !s.isHealed {
			s.scheduleActivation(100 * time.Millisecond)
		} else {
			s.issueCommand(record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: rules.LatestVersion})
		}
	})
}

// prepareDispute gives added replies that make an abort likely before the last attempt. Most retries repeat their claim.
func (s *simulation) prepareDispute(added *submission) {
	attempt, expiry := added.claim.Attempt, s.parameters.expiry
	if attempt > 1 && s.drawChance(0.9) {
		added.claim.Narrative = added.history.submissions[added.order-1].claim.Narrative
	}
	// The shares of the replicas that abstain, and that answer after the expiry.
	var abstainingShare, slowShare float64
	if attempt == 1 || attempt == 2 && s.drawChance(0.4) {
		shares := drawElement(s.random, [][2]float64{{0, 0}, {0.15, 0}, {0.4, 0}, {0.85, 0}, {0, 0.4}, {0, 0.4}, {0, 0.85}, {0, 1}, {0.15, 0.4}})
		abstainingShare, slowShare = shares[0], shares[1]
	}
	denialShare := drawElement(s.random, []float64{0, 1, 1, 3}) / float64(s.parameters.replicaCount*attempt)
	for index := range added.replies {
		reply := modelReply{claim.Approve, s.drawDuration(0, 400*time.Millisecond)}
		if s.drawChance(denialShare) {
			reply.Verdict = claim.Deny
		} else if s.drawChance(abstainingShare) {
			reply.Verdict = claim.NoVerdict
		}
		if s.drawChance(slowShare) {
			reply.Latency = s.drawDuration(expiry, 3*expiry)
		}
		added.replies[index][0] = reply
	}
}

// findRecentDeniers returns the replicas whose models deny a claim that has not committed yet, or none without Options.HasDisputes.
func (s *simulation) findRecentDeniers() (deniers replicaset.Set) {
	for _, h := range s.client.histories {
		for _, submitted := range h.submissions {
			for index, replies := range submitted.replies {
				if s.options.HasDisputes && replies[0].Verdict == claim.Deny && !s.log.committedIDs[submitted.claim.ID] {
					deniers.Add(index)
				}
			}
		}
	}
	return deniers
}
