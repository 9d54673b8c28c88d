package replica

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

type recoveryState int

const (
	// recoveryCollecting signs nothing until the DAG has reached the rounds that a quorum reports.
	recoveryCollecting recoveryState = iota
	// recoverySettling signs again. It may contradict an acknowledgement that the disk has lost, so
	// the replica still counts as faulty and is not ready.
	recoverySettling
	// recoverySettled follows a commit so late that no replica that starts from now on acknowledges
	// a round in which this one may have contradicted itself.
	recoverySettled
	// recoveryReady follows the delivery of a block of this incarnation. The replica votes and answers
	// clients, until a state transfer or a new log generation returns it to recoverySettled.
	recoveryReady
)

const (
	// An incarnation acknowledges no round more than reopenedRounds below the one that it reached.
	reopenedRounds = 1
	// No earlier incarnation has acknowledged a round above the reached round plus 1. After a commit
	// settlingRounds above the reached round, every later recovery reopens only higher rounds.
	settlingRounds = reopenedRounds + 2
)

// recovery decides when, and from which round, this incarnation may sign.
//
// A replica acknowledges a round r only after a quorum has proposed in it. One honest member of
// that quorum is among any quorum that reports, and it reports at least r-1. A report counts only
// once the local DAG has reached its round, which makes an inflated report worthless and also
// proves that the replica has caught up.
type recovery struct {
	config    Config
	self      int
	execution *executionState
	peers     peering.Table

	state   recoveryState
	reports []peerReport
	// reached is the highest round among the reports that ended recoveryCollecting.
	reached block.EpochRound
	// ownHighest is the highest round in which this replica is known to have signed a block.
	ownHighest block.EpochRound
	// signingEpoch is the last epoch for which signing limits were computed.
	signingEpoch uint32
	// hasLostBlocks holds from the discovery of an own block that the disk lacked until the replica is ready.
	hasLostBlocks bool
}

// peerReport is what one peer has reported to this incarnation.
type peerReport struct {
	isPresent bool
	// round is the lowest reported round. Any report made after this start is sufficient, and a
	// later one is lower if the peer has itself restarted from an older disk.
	round block.EpochRound
	// provenRound follows from the first certificate that the peer has shown. Later ones are
	// ignored, so that the peer cannot keep the target moving.
	provenRound         block.EpochRound
	hasShownCertificate bool
	ownHeader           *wire.BlockHeader
}

// tryEndCollection moves to recoverySettling if local has reached the reports of a quorum of membership, this replica included.
func (s *recovery) tryEndCollection(local block.EpochRound, membership *cluster.Membership) bool {
	reportCount, reached := 0, block.EpochRound{}
	for peer := range membership.GetVoters().All() {
		if report := &s.reports[peer]; peer == s.self || report.isPresent && !local.IsBefore(report.round) {
			reportCount++
			if reached.IsBefore(report.round) {
				reached = report.round
			}
		}
	}
	if reportCount < membership.GetQuorum() {
		return false
	}
	s.state, s.reached = recoverySettling, reached
	return true
}

// reopenCollection follows a change of the voters. An earlier incarnation may have signed in the new epoch, whose
// quorums need not intersect the one that has reported. That is ruled out only for a replica that was ready before.
func (s *recovery) reopenCollection() {
	if !s.isReady() {
		s.state = recoveryCollecting
	}
}

// discardProvenRounds follows an accepted loss, which may have voided those rounds.
func (s *recovery) discardProvenRounds() {
	for peer := range s.reports {
		s.reports[peer].provenRound, s.reports[peer].hasShownCertificate = block.EpochRound{}, false
	}
}

func (s *recovery) recordCommit(committed block.EpochRound) {
	if s.state == recoverySettling && !committed.IsBefore(block.EpochRound{Epoch: s.reached.Epoch, Round: s.reached.Round + settlingRounds}) {
		s.state = recoverySettled
	}
}

// computeSigningLimits returns the arguments of Core.RestrictSigning for the DAG of epoch.
func (s *recovery) computeSigningLimits(epoch uint32) (ownRound, firstAcknowledgedRound uint64) {
	// The collection can end in an epoch that the ledger has entered, and that is not certified yet.
	if epoch != s.signingEpoch {
		s.signingEpoch = epoch
		s.checkReportedHeaders()
	}
	if s.ownHighest.Epoch == epoch {
		ownRound = s.ownHighest.Round
	}
	if s.reached.Epoch == epoch {
		firstAcknowledgedRound = s.reached.Round - min(s.reached.Round, reopenedRounds)
	}
	return ownRound, firstAcknowledgedRound
}

func (s *recovery) isReady() bool { return s.state == recoveryReady }

// hasRecovered reports whether this incarnation has caught up far enough to sign.
func (s *recovery) hasRecovered() bool { return s.state != recoveryCollecting }

// listReportedPeers returns the peers that have told this incarnation their highest round.
func (s *recovery) listReportedPeers() (peers replicaset.Set) {
	for peer := range s.execution.chain.GetMembership().GetSize() {
		peers.SetMember(peer, s.reports[peer].isPresent)
	}
	return peers
}

func (s *recovery) requestReport(peer int) []peering.Message {
	if peer != s.self && s.peers.IsConnected(peer) && !s.hasRecovered() {
		request := &wire.RecoveryRequest{Incarnation: s.config.Incarnation}
		return []peering.Message{{Peer: peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: request}}}}
	}
	return nil
}

func (s *recovery) addReport(now time.Duration, peer int, message *wire.RecoveryReport) {
	if s.isReady() || message.GetIncarnation() != s.config.Incarnation || !s.peers.ChargeRequest(now, peer) {
		return
	}
	report := &s.reports[peer]
	if !report.isPresent || block.GetReportRound(message).IsBefore(report.round) {
		report.isPresent, report.round, report.ownHeader = true, block.GetReportRound(message), message.GetRequesterHeader()
	}
	s.checkReportedHeader(message.GetRequesterHeader())

	certificate, err := block.ParseRoundCertificate(message.GetCertificate(), s.execution.chain.GetMembership().GetSize())
	if err != nil || report.hasShownCertificate {
		return
	}
	if membership := s.execution.chain.FindMembership(certificate[0].Epoch); membership != nil {
		report.hasShownCertificate = true
		valid := slices.DeleteFunc(certificate, func(a *block.Acknowledgement) bool { return !a.HasValidSignature(membership) })
		// A certified block proves that honest replicas have completed the round before it.
		if certified := valid.ListCertified(membership.GetQuorum()); len(certified) > 0 {
			report.provenRound = block.EpochRound{Epoch: membership.Epoch, Round: certified[0].Round - 1}
		}
	}
}

// discardReplacedReports reopens a recovery that has heard a replaced key, whose holder may still
// run but has seen nothing of the later epochs.
func (s *recovery) discardReplacedReports(previous, next *cluster.Membership) {
	for peer, report := range s.reports {
		if report.isPresent && !s.isReady() && !previous.GetMemberKey(peer).Equal(next.GetMemberKey(peer)) {
			s.reports[peer], s.state = peerReport{}, recoveryCollecting
		}
	}
}

func (s *recovery) checkReportedHeader(header *wire.BlockHeader) {
	membership := s.execution.chain.FindMembership(header.GetEpoch())
	if header == nil || membership == nil || int(header.Author) != s.self || !s.ownHighest.IsBefore(block.GetHeaderRound(header)) {
		return
	}
	if _, err := block.VerifyHeader(header, membership); err == nil {
		s.recordOwnHeader(header)
	}
}

// recordOwnHeader records a verified header of this replica's index, from any source.
func (s *recovery) recordOwnHeader(header *wire.BlockHeader) {
	if !s.ownHighest.IsBefore(block.GetHeaderRound(header)) {
		return
	}
	s.ownHighest = block.GetHeaderRound(header)
	if header.Incarnation != s.config.Incarnation && !s.isReady() && s.config.isVoter(s.execution.chain.FindMembership(header.Epoch)) {
		s.hasLostBlocks = true
	}
}

// advanceCollection ends recoveryCollecting if the round local has reached what the peers report.
func (s *recovery) advanceCollection(now time.Duration, local block.EpochRound) {
	// After a loss of more than f disks, a single peer may hold the newest rounds.
	for peer, report := range s.reports {
		if local.IsBefore(report.provenRound) && s.peers.GetStatus(now, peer) != nil {
			return
		}
	}
	if s.tryEndCollection(local, s.execution.membership) {
		s.checkReportedHeaders()
	}
}

// checkReportedHeaders verifies the headers of epochs that were unknown when their reports arrived.
func (s *recovery) checkReportedHeaders() {
	for _, report := range s.reports {
		s.checkReportedHeader(report.ownHeader)
	}
}

// tryBecomeReady moves from recoverySettled to recoveryReady. The ledger has executed a block of this
// incarnation. The move also waits for the blocks of earlier incarnations among the unexecuted own
// blocks, because the replica would otherwise vote a second time on their subjects.
func (s *recovery) tryBecomeReady(unexecuted []*block.Block) {
	if s.state == recoverySettled &&
		!slices.ContainsFunc(unexecuted, func(own *block.Block) bool { return own.Incarnation != s.config.Incarnation && hasVote(own) }) {
		s.state, s.hasLostBlocks = recoveryReady, false
	}
}

func (s *recovery) revokeReadiness() {
	if s.state == recoveryReady {
		s.state = recoverySettled
	}
}

func hasVote(own *block.Block) bool {
	return slices.ContainsFunc(own.Items, func(encoded []byte) bool {
		var item wire.Item
		return item.UnmarshalVTUnsafe(encoded) == nil && item.GetVote() != nil
	})
}
