package main

import (
	"net/http"
	"slices"
	"time"
)

// detectionTimeout is the time within which the status and /readyz must show a fault.
const detectionTimeout = 10 * time.Second

type replicaStatus struct {
	Index          int    `json:"index"`
	Standing       string `json:"standing"`
	Responsive     bool   `json:"responsive"`
	Stalled        bool   `json:"stalled"`
	ModelAvailable bool   `json:"model_available"`
}

func (r replicaStatus) isWorking() bool { return r.Responsive && !r.Stalled && r.ModelAvailable }

type committeeStatus struct {
	ArchivedLogSize int             `json:"archived_log_size"`
	Replicas        []replicaStatus `json:"replicas"`
	FaultBudget     struct {
		Remaining int `json:"remaining"`
	} `json:"fault_budget"`
}

// mustDetect reports whether o lies within one of faults, and began at least detectionTimeout after it.
func (o *operation) mustDetect(faults []interval) bool {
	return slices.ContainsFunc(faults, func(fault interval) bool { return fault.start+detectionTimeout <= o.Start && o.End < fault.end })
}

// checkHealth compares each status and each answer of /readyz with the declared faults.
func (c *checker) checkHealth() {
	for _, o := range c.operations {
		switch {
		case o.Kind == kindStatus && o.Status == http.StatusOK && o.Start > c.upgradeTime:
			c.checkStatus(o)
		case o.Kind != kindReadiness || o.Status == 0 || o.Start < c.upgradeTime:
		case o.mustDetect(c.outages):
			c.counts["readiness during an outage"]++
			c.assertTrue(promiseReadiness, o.Status == http.StatusServiceUnavailable, "%v is ready during an outage", o)
		case !o.isAffectedBy(c.outages) && !o.isAffectedBy(c.gatewayOutages[o.Gateway]):
			c.assertTrue(promiseReadiness, o.Status == http.StatusOK, "%v is not ready without an outage: %s", o, o.Error)
		}
	}
}

func (c *checker) checkStatus(o *operation) {
	voters := slices.DeleteFunc(slices.Clone(o.status.Replicas), func(replica replicaStatus) bool { return replica.Standing == "non_voting" })
	maxRemaining := (max(len(voters), len(c.initialMembers)) - 1) / 3
	for _, replica := range voters {
		outages := c.replicaOutages[replica.Index]
		if o.mustDetect(outages) {
			maxRemaining--
			c.assertTrue(promiseStatus, !replica.isWorking(), "%v reports replica %d as working during its outage", o, replica.Index)
		} else if o.IsFinal && !o.isAffectedBy(outages) && !slices.Contains(c.byzantineReplicas, replica.Index) {
			c.assertTrue(promiseStatus, replica.isWorking(), "%v reports a working replica as %+v", o, replica)
		}
	}
	c.assertTrue(promiseStatus, o.status.FaultBudget.Remaining <= max(0, maxRemaining),
		"%v reports a remaining fault budget of %d, expected at most %d", o, o.status.FaultBudget.Remaining, maxRemaining)
}

// checkRevocation checks that every gateway accepts the second token before its revocation, and none afterwards.
func (c *checker) checkRevocation() {
	for _, o := range c.operations {
		switch {
		case o.Kind != kindSecondToken || o.isRetryable():
		case c.revocation == interval{} || o.End < c.revocation.start:
			c.assertTrue(promiseRevocation, o.Status == http.StatusOK, "%v refuses a valid token", o)
		case o.Start > c.revocation.end:
			c.assertTrue(promiseRevocation, o.Status == http.StatusUnauthorized, "%v accepts a revoked token", o)
		}
	}
}
