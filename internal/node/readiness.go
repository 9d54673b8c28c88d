package node

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// commitTimeout exceeds the heartbeat of an idle committee together with the longest leader timeouts of a few rounds.
const commitTimeout = 20 * time.Second

// orderingStallTimeout exceeds the heartbeat together with the longest leader timeout of one round.
const orderingStallTimeout = 6 * time.Second

// describeUnreadiness returns the body of /readyz, which is empty if the node is ready, or is a learner that
// has caught up.
func (n *node) describeUnreadiness() string {
	problem := n.describeReplicaProblem(n.view.Load())
	if n.trustedCheckpoint.isUnwritable.Load() {
		return strings.TrimPrefix(problem+"; cannot save witness.json: make the node's directory writable", "; ")
	}
	if problem == "" && n.voter.GetAdmission().IsModelUnavailable() {
		return "model endpoint is unavailable"
	}
	return problem
}

// describeReplicaProblem takes no lock, so it answers while any stage is blocked.
func (n *node) describeReplicaProblem(current *view) string {
	switch stall := n.disk.CheckStall(); {
	case current.logProblem != nil:
		return "halted: " + cmp.Or(n.checkMigratingPeer(current.logSize), current.logProblem).Error()
	case stall != nil:
		return "stalled disk: " + stall.Error()
	case current.membership.GetRemoved().Contains(n.config.Replica):
		return "removed from the committee; stop this node"
	case current.isInColdStartWait:
		return "waiting for the last nodes to start, for up to " + n.config.ColdStartWait.String()
	case !current.isCaughtUp():
		return "recovering"
	case time.Since(current.commitTime) >= commitTimeout:
		return fmt.Sprintf("no commit for %s; check that this node's disk works, and that it can reach %d other running nodes",
			time.Since(current.commitTime).Round(time.Second), current.membership.GetQuorum()-1)
	}
	return ""
}
