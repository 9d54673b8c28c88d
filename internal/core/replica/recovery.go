package replica

import (
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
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
	state   recoveryState
	reports []peerReport
	// reached is the highest round among the reports that ended recoveryCollecting.
	reached epochRound
	// ownHighest is the highest round in which this replica is known to have signed a block.
	ownHighest epochRound
	// mayHaveLostVotes holds from the discovery of an own block that the disk lacked until the
	// replica is ready. It is persistent, because fetching that block erases the symptom.
	mayHaveLostVotes bool
}

// peerReport is what one peer has reported to this incarnation.
type peerReport struct {
	isPresent bool
	// round is the lowest reported round. Any report made after this start is sufficient, and a
	// later one is lower if the peer has itself restarted from an older disk.
	round epochRound
	// provenRound follows from the first certificate that the peer has shown. Later ones are
	// ignored, so that the peer cannot keep the target moving.
	provenRound         epochRound
	hasShownCertificate bool
	ownHeader           *wire.BlockHeader
}

// tryEndCollection moves to recoverySettling if local has reached the reports of a quorum, this replica included.
func (s *recovery) tryEndCollection(local epochRound, quorum int) bool {
	reportCount, reached := 1, epochRound{}
	for _, report := range s.reports {
		if report.isPresent && !local.isBefore(report.round) {
			reportCount++
			if reached.isBefore(report.round) {
				reached = report.round
			}
		}
	}
	if reportCount < quorum {
		return false
	}
	s.state, s.reached = recoverySettling, reached
	return true
}

// discardProvenRounds follows an accepted loss, which may have voided those rounds.
func (s *recovery) discardProvenRounds() {
	for peer := range s.reports {
		s.reports[peer].provenRound, s.reports[peer].hasShownCertificate = epochRound{}, false
	}
}

func (s *recovery) recordCommit(committed epochRound) {
	if s.state == recoverySettling && !committed.isBefore(epochRound{s.reached.epoch, s.reached.round + settlingRounds}) {
		s.state = recoverySettled
	}
}

// computeSigningLimits returns the arguments of Core.RestrictSigning for the DAG of epoch.
func (s *recovery) computeSigningLimits(epoch uint32) (ownRound, firstAcknowledgedRound uint64) {
	if s.ownHighest.epoch == epoch {
		ownRound = s.ownHighest.round
	}
	if s.reached.epoch == epoch {
		firstAcknowledgedRound = s.reached.round - min(s.reached.round, reopenedRounds)
	}
	return ownRound, firstAcknowledgedRound
}

func (r *Replica) loadRecovery() error {
	marker, err := r.store.Get([]byte{keyLostState})
	r.recovery = recovery{
		reports:          make([]peerReport, len(r.peers)),
		ownHighest:       getHeaderRound(r.blocks.highest[r.self]),
		mayHaveLostVotes: marker != nil,
	}
	return err
}

// HasLostState reports whether the replica has found its disk to be behind its own signatures
// and is not yet ready.
func (r *Replica) HasLostState() bool { return r.recovery.mayHaveLostVotes }

// hasRecovered reports whether this incarnation has caught up far enough to sign.
func (r *Replica) hasRecovered() bool { return r.recovery.state != recoveryCollecting }

// hasRecoveryReport reports whether peer has told this incarnation its highest round.
func (r *Replica) hasRecoveryReport(peer int) bool { return r.recovery.reports[peer].isPresent }

func (r *Replica) requestRecoveryReport(peer int) {
	if peer != r.self && r.peers[peer].connected && !r.hasRecovered() {
		request := &wire.RecoveryRequest{Incarnation: r.config.Incarnation}
		r.sendMessage(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: request}})
	}
}

func (r *Replica) buildRecoveryReport(peer int, request *wire.RecoveryRequest) *wire.PeerMessage {
	report := &wire.RecoveryReport{
		Incarnation:     request.GetIncarnation(),
		Epoch:           r.getActiveMembership().Epoch,
		HighestRound:    r.GetRound(),
		RequesterHeader: r.blocks.highest[peer],
	}
	if certificate, err := r.blocks.readCertificate(getReportRound(report)); r.checkStorageError(err) && certificate != nil {
		report.Certificate = certificate.ToWire()
	}
	return &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryReport{RecoveryReport: report}}
}

func getReportRound(report *wire.RecoveryReport) epochRound {
	return epochRound{report.GetEpoch(), report.GetHighestRound()}
}

func (r *Replica) handleRecoveryReport(peer int, message *wire.RecoveryReport) {
	if r.ready || message.GetIncarnation() != r.config.Incarnation || !r.chargeRequest(peer) {
		return
	}
	report := &r.recovery.reports[peer]
	if !report.isPresent || getReportRound(message).isBefore(report.round) {
		report.isPresent, report.round, report.ownHeader = true, getReportRound(message), message.GetRequesterHeader()
	}
	r.checkReportedHeader(message.GetRequesterHeader())

	certificate, err := block.ParseRoundCertificate(message.GetCertificate(), len(r.peers))
	if err != nil || report.hasShownCertificate {
		return
	}
	if membership := r.findMembership(certificate[0].Epoch); membership != nil {
		report.hasShownCertificate = true
		valid := slices.DeleteFunc(certificate, func(a *block.Acknowledgement) bool { return !a.HasValidSignature(membership) })
		// A certified block proves that honest replicas have completed the round before it.
		if certified := valid.ListCertified(membership.GetQuorum()); len(certified) > 0 {
			report.provenRound = epochRound{membership.Epoch, certified[0].Round - 1}
		}
	}
}

// discardReplacedReports reopens a recovery that has heard a replaced key, whose holder may still
// run but has seen nothing of the later epochs.
func (r *Replica) discardReplacedReports(previous, next *cluster.Membership) {
	for peer, report := range r.recovery.reports {
		if report.isPresent && !r.ready && !previous.Keys[peer].Equal(next.Keys[peer]) {
			r.recovery.reports[peer], r.recovery.state = peerReport{}, recoveryCollecting
		}
	}
}

func (r *Replica) checkReportedHeader(header *wire.BlockHeader) {
	membership := r.findMembership(header.GetEpoch())
	if header == nil || membership == nil || int(header.Author) != r.self || !r.recovery.ownHighest.isBefore(getHeaderRound(header)) {
		return
	}
	if _, err := block.VerifyHeader(header, membership); err == nil {
		r.noteOwnHeader(header)
	}
}

// noteOwnHeader records a verified header of this replica's index, from any source.
func (r *Replica) noteOwnHeader(header *wire.BlockHeader) {
	if !r.recovery.ownHighest.isBefore(getHeaderRound(header)) {
		return
	}
	r.recovery.ownHighest = getHeaderRound(header)
	if header.Incarnation != r.config.Incarnation && !r.ready && r.isMember(r.findMembership(header.Epoch)) {
		r.recovery.mayHaveLostVotes = true
		r.putValue([]byte{keyLostState}, []byte{1})
	}
}

func (r *Replica) advanceRecovery() {
	if r.hasRecovered() || !r.hasCompletedColdStart() || r.ledger.IsImporting() {
		return
	}
	// A replica that has executed the last commit of an epoch is past all rounds of that epoch.
	// It must recover there too, because the next epoch cannot start without its signature.
	local := epochRound{epoch: r.ledger.GetMembership().Epoch}
	if r.core != nil {
		local.round = r.core.GetQuorumRound()
	}
	// After a loss of more than f disks, a single peer may hold the newest rounds.
	for peer, report := range r.recovery.reports {
		if local.isBefore(report.provenRound) && r.getStatus(peer) != nil {
			return
		}
	}
	if r.recovery.tryEndCollection(local, r.getActiveMembership().GetQuorum()) {
		// A header of an epoch that was unknown when its report arrived can be verified now.
		for _, report := range r.recovery.reports {
			r.checkReportedHeader(report.ownHeader)
		}
	}
}

// updateReadiness makes the replica ready once its recovery is settled and a commit has delivered a
// block of this incarnation. It also waits for the blocks of earlier incarnations that may still be
// delivered, because it would otherwise vote a second time on their subjects.
func (r *Replica) updateReadiness() {
	if r.ready || r.recovery.state != recoverySettled || !r.proposer.hasDeliveredBlock ||
		slices.ContainsFunc(r.core.ListOwnBlocks(), func(own *block.Block) bool { return own.Incarnation != r.config.Incarnation && hasVote(own) }) {
		return
	}
	if r.recovery.mayHaveLostVotes {
		batch := r.store.NewBatch()
		batch.Delete([]byte{keyLostState})
		r.checkStorageError(batch.Commit())
	}
	r.becomeReady()
}

func hasVote(own *block.Block) bool {
	return slices.ContainsFunc(own.Items, func(encoded []byte) bool {
		var item wire.Item
		return item.UnmarshalVTUnsafe(encoded) == nil && item.GetVote() != nil
	})
}
