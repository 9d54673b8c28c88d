package forkdetection

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

var errLogDiverged = errors.New("a quorum has certified a longer log, which contradicts this node's according to its holders; " + conflictInstruction)

// peerLogs tracks which peers are on this replica's side of any fork. A block names its parents by author, so the
// later rounds of the other side would attach to this DAG, and add records that neither side has certified.
type peerLogs struct {
	// uncompared holds the last report of each peer whose log was longer than the executed one.
	uncompared map[int]*wire.HistoryReport
	// prefixPeers holds the peers whose log is a prefix of this replica's, and confirmingPeers those that
	// report the reverse. The claim of a faulty peer is harmless unless the log has already forked.
	prefixPeers, confirmingPeers replicaset.Set
	// divergedPeers holds the peers whose log has turned out to be no prefix, and refutingPeers those that report the reverse.
	divergedPeers, refutingPeers replicaset.Set
}

func (p *peerLogs) removePeer(peer int) {
	delete(p.uncompared, peer)
	p.prefixPeers.Remove(peer)
	p.confirmingPeers.Remove(peer)
	p.divergedPeers.Remove(peer)
	p.refutingPeers.Remove(peer)
}

// getOwnLog returns the executed log, or the one that the replay has yet to reach.
func (d *Detector) getOwnLog() checkpoint.Checkpoint {
	if signed := d.guard.unreplayed; signed != nil && signed.Size > d.ledger.GetLogSize() {
		return *signed
	}
	return d.epochs.BuildCheckpoint()
}

func (d *Detector) addPeerLog(peer int, report *wire.HistoryReport) {
	d.peerLogs.prefixPeers.Remove(peer)
	d.peerLogs.divergedPeers.Remove(peer)
	d.peerLogs.uncompared[peer] = &wire.HistoryReport{LogSize: report.GetLogSize(), LogRoot: report.GetLogRoot()}
	d.comparePeerLogs()
}

func (d *Detector) comparePeerLogs() {
	for peer := range d.epochs.GetChain().GetMembership().GetSize() {
		if report := d.peerLogs.uncompared[peer]; report != nil && report.LogSize <= d.ledger.GetLogSize() {
			root, err := d.ledger.ComputeLogRoot(report.LogSize)
			d.peerLogs.prefixPeers.SetMember(peer, d.store.CheckError(err) && bytes.Equal(root[:], report.LogRoot))
			d.peerLogs.divergedPeers.SetMember(peer, !d.peerLogs.prefixPeers.Contains(peer))
			delete(d.peerLogs.uncompared, peer)
		}
	}
}

// ListUnconfirmedPeers returns the peers whose certificates the orderer must ignore. Two replicas that have both
// completed their cold start need no confirmation, so that it never delays a running committee.
func (d *Detector) ListUnconfirmedPeers() replicaset.Set { return d.listUnconfirmedPeersExcept(0) }

// listUnconfirmedPeersExcept returns the result of ListUnconfirmedPeers once expectedPeers have confirmed the log.
func (d *Detector) listUnconfirmedPeersExcept(expectedPeers replicaset.Set) (unconfirmed replicaset.Set) {
	switch {
	case !d.HasCompletedColdStart() && d.getOwnLog().Size > 0:
		unconfirmed = ^replicaset.Set(0)
	case d.HasCompletedColdStart() && !d.IsLogCurrent():
		unconfirmed = d.coldStart.reportedPeers &^ d.coldStart.runningPeers
	}
	unconfirmed &^= d.peerLogs.prefixPeers | d.peerLogs.confirmingPeers | expectedPeers
	// A peer that cannot complete its cold start may hold the side of a fork that the acceptance has discarded.
	if d.epochs.IsBeforeGeneration() && !d.coldStart.isQuorumStarting(d.epochs.GetChain().GetMembership()) {
		unconfirmed |= ^d.coldStart.runningPeers
	}
	return unconfirmed
}

// IsHaltedBehindPeer reports whether the cold start has halted while a peer has executed more records, which may be
// uncertified. The replica must fetch them, because a loss acceptance needs a quorum at one commit.
func (d *Detector) IsHaltedBehindPeer() bool {
	return d.coldStart.problem != nil && slices.ContainsFunc(slices.Collect(maps.Keys(d.peerLogs.uncompared)), d.peers.IsVoter)
}
