package recovery

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

type state int

const (
	// collecting signs nothing until the DAG has reached the rounds that a quorum reports.
	collecting state = iota
	// settling signs again. It may contradict an acknowledgement that the disk has lost, so
	// the replica still counts as faulty and is not ready.
	settling
	// settled follows a commit so late that no replica that starts from now on acknowledges
	// a round in which this one may have contradicted itself.
	settled
	// ready follows the delivery of a block of this incarnation. The replica votes and answers
	// clients, until a state transfer or a new log generation returns it to settled.
	ready
)

const (
	// An incarnation acknowledges no round more than reopenedRounds below the one that it reached.
	reopenedRounds = 1
	// No earlier incarnation has acknowledged a round above the reached round plus 1. After a commit
	// settlingRounds above the reached round, every later recovery reopens only higher rounds.
	settlingRounds = reopenedRounds + 2
)

// Recovery decides when, and from which round, this incarnation may sign.
type Recovery struct {
	self        int
	incarnation uint64
	publicKey   ed25519.PublicKey
	epochs      epochstore.View
	peers       peering.Table

	state   state
	reports []peerReport
	// reached is the highest round among the reports that ended collecting.
	reached block.EpochRound
	// ownHighest is the highest round in which this replica is known to have signed a block.
	ownHighest block.EpochRound
	// signingEpoch is the last epoch for which signing limits were computed.
	signingEpoch  uint32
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

// New starts the collection of reports for replica self. storedHeader is that of its highest stored block, or nil.
func New(self int, incarnation uint64, publicKey ed25519.PublicKey, storedHeader *wire.BlockHeader, epochs epochstore.View, peers peering.Table) *Recovery {
	return &Recovery{
		self: self, incarnation: incarnation, publicKey: publicKey, epochs: epochs, peers: peers,
		reports: make([]peerReport, len(peers)), ownHighest: block.GetHeaderRound(storedHeader),
	}
}

// HasLostBlocks holds from the discovery of an own block that the disk lacked until the replica is ready.
func (s *Recovery) HasLostBlocks() bool { return s.hasLostBlocks }

// tryEndCollection moves to settling if local has reached the reports of a quorum of membership, this replica included.
func (s *Recovery) tryEndCollection(local block.EpochRound, membership *cluster.Membership) bool {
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
	s.state, s.reached = settling, reached
	return true
}

// ReopenCollection follows a change of the voters. An earlier incarnation may have signed in the new epoch, whose
// quorums need not intersect the one that has reported. That is ruled out only for a replica that was ready before.
func (s *Recovery) ReopenCollection() {
	if !s.IsReady() {
		s.state = collecting
	}
}

// DiscardProvenRounds follows an accepted loss, which may have voided those rounds.
func (s *Recovery) DiscardProvenRounds() {
	for peer := range s.reports {
		s.reports[peer].provenRound, s.reports[peer].hasShownCertificate = block.EpochRound{}, false
	}
}

// RecordCommit takes the round of each executed commit.
func (s *Recovery) RecordCommit(committed block.EpochRound) {
	if s.state == settling && !committed.IsBefore(block.EpochRound{Epoch: s.reached.Epoch, Round: s.reached.Round + settlingRounds}) {
		s.state = settled
	}
}

// ComputeSigningLimits returns the arguments of Core.RestrictSigning for the DAG of epoch.
func (s *Recovery) ComputeSigningLimits(epoch uint32) (ownRound, firstAcknowledgedRound uint64) {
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

// IsReady reports whether the replica may vote and answer clients.
func (s *Recovery) IsReady() bool { return s.state == ready }

// HasRecovered reports whether this incarnation has caught up far enough to sign.
func (s *Recovery) HasRecovered() bool { return s.state != collecting }

// ListReportedPeers returns the peers that have told this incarnation their highest round.
func (s *Recovery) ListReportedPeers() (peers replicaset.Set) {
	for peer := range s.epochs.GetChain().GetMembership().GetSize() {
		peers.SetMember(peer, s.reports[peer].isPresent)
	}
	return peers
}

// RequestReport returns the request for the report of peer, if one is needed.
func (s *Recovery) RequestReport(peer int) []peering.Message {
	if peer != s.self && s.peers.IsConnected(peer) && !s.HasRecovered() {
		request := &wire.RecoveryRequest{Incarnation: s.incarnation}
		return []peering.Message{{Peer: peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: request}}}}
	}
	return nil
}

// AddReport records the answer of peer to RequestReport.
func (s *Recovery) AddReport(now time.Duration, peer int, message *wire.RecoveryReport) {
	if s.IsReady() || message.GetIncarnation() != s.incarnation || !s.peers.ChargeRequest(now, peer) {
		return
	}
	report := &s.reports[peer]
	if !report.isPresent || block.GetReportRound(message).IsBefore(report.round) {
		report.isPresent, report.round, report.ownHeader = true, block.GetReportRound(message), message.GetRequesterHeader()
	}
	s.checkReportedHeader(message.GetRequesterHeader())

	certificate, err := block.ParseRoundCertificate(message.GetCertificate(), s.epochs.GetChain().GetMembership().GetSize())
	if err != nil || report.hasShownCertificate {
		return
	}
	if membership := s.epochs.GetChain().FindMembership(certificate[0].Epoch); membership != nil {
		report.hasShownCertificate = true
		valid := slices.DeleteFunc(certificate, func(a *block.Acknowledgement) bool { return !a.HasValidSignature(membership) })
		// A certified block proves that honest replicas have completed the round before it.
		if certified := valid.ListCertified(membership.GetQuorum()); len(certified) > 0 {
			report.provenRound = block.EpochRound{Epoch: membership.Epoch, Round: certified[0].Round - 1}
		}
	}
}

// DiscardReplacedReports reopens a recovery that has heard a replaced key, whose holder may still
// run but has seen nothing of the later epochs.
func (s *Recovery) DiscardReplacedReports(previous, next *cluster.Membership) {
	for peer, report := range s.reports {
		if report.isPresent && !s.IsReady() && !previous.GetMemberKey(peer).Equal(next.GetMemberKey(peer)) {
			s.reports[peer], s.state = peerReport{}, collecting
		}
	}
}

func (s *Recovery) checkReportedHeader(header *wire.BlockHeader) {
	membership := s.epochs.GetChain().FindMembership(header.GetEpoch())
	if header == nil || membership == nil || int(header.Author) != s.self || !s.ownHighest.IsBefore(block.GetHeaderRound(header)) {
		return
	}
	if _, err := block.VerifyHeader(header, membership); err == nil {
		s.RecordOwnHeader(header)
	}
}

// RecordOwnHeader records a verified header of this replica's index, from any source.
func (s *Recovery) RecordOwnHeader(header *wire.BlockHeader) {
	if !s.ownHighest.IsBefore(block.GetHeaderRound(header)) {
		return
	}
	s.ownHighest = block.GetHeaderRound(header)
	if header.Incarnation != s.incarnation && !s.IsReady() && s.epochs.GetChain().FindMembership(header.Epoch).GetVoterKey(s.self).Equal(s.publicKey) {
		s.hasLostBlocks = true
	}
}

// AdvanceCollection ends collecting if the round local has reached what the peers report.
func (s *Recovery) AdvanceCollection(now time.Duration, local block.EpochRound) {
	// After a loss of more than f disks, a single peer may hold the newest rounds.
	for peer, report := range s.reports {
		if local.IsBefore(report.provenRound) && s.peers.GetStatus(now, peer) != nil {
			return
		}
	}
	if s.tryEndCollection(local, s.epochs.GetActiveMembership()) {
		s.checkReportedHeaders()
	}
}

// checkReportedHeaders verifies the headers of epochs that were unknown when their reports arrived.
func (s *Recovery) checkReportedHeaders() {
	for _, report := range s.reports {
		s.checkReportedHeader(report.ownHeader)
	}
}

// TryBecomeReady moves from settled to ready. The ledger has executed a block of this
// incarnation. The move also waits for the blocks of earlier incarnations among the unexecuted own
// blocks, because the replica would otherwise vote a second time on their subjects.
func (s *Recovery) TryBecomeReady(unexecuted []*block.Block) {
	if s.state == settled &&
		!slices.ContainsFunc(unexecuted, func(own *block.Block) bool { return own.Incarnation != s.incarnation && hasVote(own) }) {
		s.state, s.hasLostBlocks = ready, false
	}
}

// RevokeReadiness follows a change of the ledger that no commit has made.
func (s *Recovery) RevokeReadiness() {
	if s.state == ready {
		s.state = settled
	}
}

func hasVote(own *block.Block) bool {
	return slices.ContainsFunc(own.Items, func(encoded []byte) bool {
		var item wire.Item
		return item.UnmarshalVTUnsafe(encoded) == nil && item.GetVote() != nil
	})
}
