package forkdetection

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

type coldStartState int

const (
	// coldStartAwaitingQuorum lasts until a quorum of the committee has reported.
	coldStartAwaitingQuorum coldStartState = iota
	// coldStartAwaitingAll lasts until all peers have reported, or until the deadline.
	coldStartAwaitingAll
	// coldStartCatchingUp lasts until the log includes every checkpoint that was reported, and no
	// absent party can hold a newer one.
	coldStartCatchingUp
	coldStartComplete
)

// coldStart keeps a replica from signing until it has seen the newest data of its committee. One of these proves that:
//
//   - A quorum reports no restored disk. It includes an honest signer of every certificate.
//   - More than f peers are running. They include an honest one, which has had one of these proofs.
//   - All replicas have reported, and every client key and every bucket has shown its checkpoint,
//     and no payer is known to have read beyond the log.
//   - The admin has accepted the loss of any newer data.
//
// A rehearsal has none of the first three proofs, because its original keeps running.
// No timeout replaces them. The wait for the last peers is in addition, for a rollback that left no trace on the machines.
type coldStart struct {
	state    coldStartState
	self     int
	wait     time.Duration
	deadline time.Duration
	// reportedPeers holds the peers that have reported, and runningPeers those of them whose newest
	// report says that their own cold start is complete.
	reportedPeers, runningPeers replicaset.Set
	// restoredReplicas holds the starting replicas, this one included, whose disks were restored.
	restoredReplicas replicaset.Set
	// logGenerations holds the log_generation of the last report of each peer.
	logGenerations map[int]uint32
	// inheritedGenerations holds the signed_generation of each peer for which hasOnlyAcceptedRecords is true.
	inheritedGenerations map[int]uint32
	// unprovenNote is Config.TrustedNote until the epoch chain verifies it or an accepted loss voids it.
	unprovenNote []byte
	// haltedPeers holds the connected peers that await a loss acceptance.
	haltedPeers replicaset.Set
	// confirmedClientKeys holds the keys that have shown a checkpoint which the log includes.
	confirmedClientKeys map[string]bool
	// shownSize is the last argument of SetShownSize, and logSize is the size of the executed log.
	shownSize, logSize uint64
	// listUnreadBuckets may be nil.
	listUnreadBuckets func() []string
	// isLossAccepted is set once a loss acceptance that this incarnation has endorsed has taken effect.
	isLossAccepted bool
	// isUnacceptedRehearsal is set while the replica is a rehearsal's, and its log generation is still one of the original.
	isUnacceptedRehearsal bool
	// lacksOpenClaims is the last result of ledger.Ledger.LacksUndecidedClaims.
	lacksOpenClaims bool
	// problem names the absent parties once the deadline has passed.
	problem error
}

// absenceError is comparable, so that the host reports each text once.
type absenceError string

func (e absenceError) Error() string {
	return "too many disks were restored to rule out newer records, which " + string(e) + " may hold; " +
		"start those nodes and the gateways of those keys, or, if they are lost, run `quorate admin accept-loss`"
}

// errPeersHalted halts a running replica whose peers leave it no quorum, so that it can endorse their loss acceptance.
var errPeersHalted = errors.New("too many peers have halted for a quorum to remain; follow the advice in their /readyz, " +
	"which may be to run `quorate admin accept-loss`")

func newColdStart(config Config) coldStart {
	c := coldStart{
		self: config.Self, wait: config.ColdStartWait, unprovenNote: config.TrustedNote, listUnreadBuckets: config.ListUnreadBuckets,
		confirmedClientKeys: map[string]bool{}, logGenerations: map[int]uint32{}, inheritedGenerations: map[int]uint32{},
	}
	c.restoredReplicas.SetMember(c.self, config.IsDiskRestored)
	return c
}

// addReport ignores a report without a log_root. Its sender predates rules version 4, and cannot report a restored disk.
func (c *coldStart) addReport(peer int, report *wire.HistoryReport) {
	if len(report.GetLogRoot()) == 0 {
		return
	}
	c.reportedPeers.Add(peer)
	c.logGenerations[peer] = report.GetLogGeneration()
	c.runningPeers.SetMember(peer, !report.GetIsStarting())
	c.restoredReplicas.SetMember(peer, report.GetIsDiskRestored())
}

// retainVoters discards the reports of the peers that have been removed.
func (c *coldStart) retainVoters(voters replicaset.Set) {
	for peer := range (c.reportedPeers &^ voters).All() {
		delete(c.logGenerations, peer)
		delete(c.inheritedGenerations, peer)
	}
	c.reportedPeers, c.runningPeers, c.haltedPeers = c.reportedPeers&voters, c.runningPeers&voters, c.haltedPeers&voters
}

func (c *coldStart) isDiskRestored() bool {
	return c.state != coldStartComplete && c.restoredReplicas.Contains(c.self)
}

// AdvanceState counts the peers whose checkpoints and rounds are both known. recoveryReporters holds
// those whose rounds are known.
func (c *coldStart) advanceState(
	now time.Duration, membership *cluster.Membership, clients ledger.ClientSet, recoveryReporters replicaset.Set, hasCaughtUp bool,
) {
	known := (c.reportedPeers & recoveryReporters).With(c.self) & membership.GetVoters()
	isCommitteeRunning := c.runningPeers.Count() > membership.GetFaultLimit()
	if c.state == coldStartAwaitingQuorum && known.Count() >= membership.GetQuorum() {
		c.state, c.deadline = coldStartAwaitingAll, now+c.wait
	}
	if c.state == coldStartAwaitingAll && (known == membership.GetVoters() || isCommitteeRunning || c.isLossAccepted || now >= c.deadline) {
		c.state = coldStartCatchingUp
	}
	if c.problem = nil; c.state == coldStartCatchingUp && hasCaughtUp {
		absent := c.listAbsentParties(membership, clients, known)
		hasCurrentDisks := (known &^ c.restoredReplicas).Count() >= membership.GetQuorum()
		if !c.isUnacceptedRehearsal && (len(absent) == 0 || isCommitteeRunning || c.isLossAccepted || hasCurrentDisks) {
			c.state = coldStartComplete
		} else if c.deadline <= now {
			c.problem = absenceError(fmt.Sprintf("%.800s", strings.Join(absent, ", ")))
		}
	}
}

func (c *coldStart) listAbsentParties(membership *cluster.Membership, clients ledger.ClientSet, known replicaset.Set) (absent []string) {
	for index := range membership.GetVoters().All() {
		if !known.Contains(index) {
			absent = append(absent, fmt.Sprintf("replica %d", index))
		}
	}
	if c.isUnacceptedRehearsal {
		absent = append(absent, "the original of this rehearsal, which counts as lost,")
	}
	if c.lacksOpenClaims {
		absent = append(absent, "the disks with the texts of undecided claims")
	}
	if len(c.unprovenNote) > 0 {
		absent = append(absent, "the unknown signers of witness.json")
	}
	if c.shownSize > c.logSize {
		absent = append(absent, "the bucket of payments that a payer has read")
	}
	for _, client := range clients {
		if !c.confirmedClientKeys[string(client.PublicKey)] {
			absent = append(absent, fmt.Sprintf("client key %q", client.Name))
		}
	}
	if c.listUnreadBuckets != nil {
		for _, url := range c.listUnreadBuckets() {
			absent = append(absent, fmt.Sprintf("the unreadable bucket %q", url))
		}
	}
	return absent
}

func (c *coldStart) hasQuorumReported(membership *cluster.Membership) bool {
	return (c.reportedPeers.With(c.self) & membership.GetVoters()).Count() >= membership.GetQuorum()
}

// isNewestReportedGeneration reports whether the wait for the peers has ended, and none has a log of a later generation.
func (c *coldStart) isNewestReportedGeneration(generation uint32) bool {
	for _, reported := range c.logGenerations {
		if reported > generation {
			return false
		}
	}
	return c.state >= coldStartCatchingUp
}

// isReportedAsInherited reports whether the wait for the peers has ended, generation is the highest of
// inheritedGenerations, and no other peer has continued the log in currentGeneration.
func (c *coldStart) isReportedAsInherited(generation, currentGeneration uint32) bool {
	for peer, reported := range c.logGenerations {
		if _, hasOnlyAcceptedRecords := c.inheritedGenerations[peer]; !hasOnlyAcceptedRecords && reported >= currentGeneration {
			return false
		}
	}
	return c.state >= coldStartCatchingUp && generation == slices.Max(slices.Collect(maps.Values(c.inheritedGenerations)))
}

// isQuorumStarting reports whether a quorum has reported, of which at most f replicas are running.
func (c *coldStart) isQuorumStarting(membership *cluster.Membership) bool {
	return c.hasQuorumReported(membership) && c.runningPeers.Count() <= membership.GetFaultLimit()
}

// isQuorumBlockedByPeers reports whether the replica is running, and every quorum includes one of haltedPeers.
func (c *coldStart) isQuorumBlockedByPeers(membership *cluster.Membership) bool {
	return c.state == coldStartComplete && membership.GetVoterCount()-c.haltedPeers.Count() < membership.GetQuorum()
}
