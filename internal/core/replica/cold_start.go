package replica

import (
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

type coldStartState int

const (
	// coldStartAwaitingQuorum lasts until a quorum of the committee has reported.
	coldStartAwaitingQuorum coldStartState = iota
	// coldStartAwaitingAll lasts until all peers have reported, or until the deadline.
	coldStartAwaitingAll
	// coldStartCatchingUp lasts until the log includes every checkpoint that was reported.
	coldStartCatchingUp
	coldStartComplete
)

// coldStart keeps a replica from signing until it has seen the newest data of its committee.
//
// A quorum of reports is enough while at most f disks have been lost. After a restore of more than
// f, any single peer may be the only holder of the newest data, so the replica waits for all of
// them. The wait begins when a quorum has reported, because that is the earliest time at which the
// committee could continue without the holder. A replica that joins a running committee does not
// wait: more than f running peers include an honest one, which has already waited.
type coldStart struct {
	state    coldStartState
	wait     time.Duration
	deadline time.Duration
	// reportedPeers holds the peers that have reported, and runningPeers those of them whose newest
	// report says that their own cold start is complete.
	reportedPeers, runningPeers replicaset.Set
}

func (c *coldStart) addReport(peer int, isStarting bool) {
	c.reportedPeers.Add(peer)
	if isStarting {
		c.runningPeers.Remove(peer)
	} else {
		c.runningPeers.Add(peer)
	}
}

// advanceState counts the peers whose checkpoints and rounds are both known. recoveryReporters holds
// those whose rounds are known.
func (c *coldStart) advanceState(now time.Duration, membership *cluster.Membership, recoveryReporters replicaset.Set, hasCaughtUp bool) {
	knownPeerCount := (c.reportedPeers & recoveryReporters).Count()
	if c.state == coldStartAwaitingQuorum && 1+knownPeerCount >= membership.GetQuorum() {
		c.state, c.deadline = coldStartAwaitingAll, now+c.wait
	}
	if c.state == coldStartAwaitingAll &&
		(1+knownPeerCount == membership.GetSize() || c.runningPeers.Count() > membership.GetFaultLimit() || now >= c.deadline) {
		c.state = coldStartCatchingUp
	}
	if c.state == coldStartCatchingUp && hasCaughtUp {
		c.state = coldStartComplete
	}
}

// isQuorumStarting reports whether a quorum has reported, of which at most f replicas are running.
func (c *coldStart) isQuorumStarting(membership *cluster.Membership) bool {
	return 1+c.reportedPeers.Count() >= membership.GetQuorum() && c.runningPeers.Count() <= membership.GetFaultLimit()
}
