package replica

import (
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// recovery decides when, and from which round, this incarnation may sign.
//
// If an earlier incarnation signed a block in round r, a quorum had stored blocks of round r-1,
// and one honest member of that quorum is among any quorum that reports. So no earlier block is
// above the highest reported round plus 1. A report counts only once the local DAG has reached
// its round, which makes an inflated report worthless and also proves that the replica has
// caught up.
type recovery struct {
	isComplete bool
	reports    []*wire.RecoveryReport
	// ownHighest is the highest round in which this replica is known to have signed a block.
	ownHighest epochRound
	// reached is the highest round among the reports that completed the recovery.
	reached epochRound
	// hasLostState holds from the discovery of an own block that the disk lacked until the next
	// signed block. It is persistent, because fetching that block erases the symptom.
	hasLostState bool
	// mayHaveLostVotes holds from the same discovery until the replica is ready.
	mayHaveLostVotes bool
}

func (r *Replica) loadRecovery() error {
	marker, err := r.store.Get([]byte{keyLostState})
	r.recovery = recovery{
		reports:          make([]*wire.RecoveryReport, len(r.peers)),
		ownHighest:       getHeaderRound(r.blocks.highest[r.self]),
		hasLostState:     marker != nil,
		mayHaveLostVotes: marker != nil,
	}
	return err
}

// HasLostState reports whether the replica has found its disk to be behind its own signatures
// and is not yet ready.
func (r *Replica) HasLostState() bool { return r.recovery.mayHaveLostVotes }

func (r *Replica) requestRecoveryReports() {
	for peer := range r.peers {
		r.requestRecoveryReport(peer)
	}
}

func (r *Replica) requestRecoveryReport(peer int) {
	if peer != r.self && r.peers[peer].connected && r.isCollectingReports() {
		request := &wire.RecoveryRequest{Incarnation: r.config.Incarnation}
		r.sendMessage(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: request}})
	}
}

// isCollectingReports stays true after a loss of state, where the last reports lower the first round.
func (r *Replica) isCollectingReports() bool {
	return !r.recovery.isComplete || r.recovery.hasLostState
}

func (r *Replica) buildRecoveryReport(peer int, request *wire.RecoveryRequest) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryReport{RecoveryReport: &wire.RecoveryReport{
		Incarnation:     request.GetIncarnation(),
		Epoch:           r.getActiveMembership().Epoch,
		HighestRound:    r.GetRound(),
		RequesterHeader: r.blocks.highest[peer],
	}}}
}

// handleRecoveryReport keeps the lowest report of each peer. Any report made after this start is
// sufficient; a later one is lower when the peer has itself restarted from an older disk.
func (r *Replica) handleRecoveryReport(peer int, report *wire.RecoveryReport) {
	if !r.isCollectingReports() || report.GetIncarnation() != r.config.Incarnation || !r.chargeRequest(peer) {
		return
	}
	if previous := r.recovery.reports[peer]; previous == nil || getReportRound(report).isBefore(getReportRound(previous)) {
		r.recovery.reports[peer] = report
	}
	r.checkReportedHeader(report.RequesterHeader)
	r.startProposing()
}

// discardReplacedReports reopens a recovery that has heard a replaced key, whose holder may still
// run but has seen nothing of the later epochs.
func (r *Replica) discardReplacedReports(previous, next *cluster.Membership) {
	for peer, report := range r.recovery.reports {
		if report != nil && !r.ready && !previous.Keys[peer].Equal(next.Keys[peer]) {
			r.recovery.reports[peer], r.recovery.isComplete = nil, false
		}
	}
}

func getReportRound(report *wire.RecoveryReport) epochRound {
	return epochRound{report.GetEpoch(), report.GetHighestRound()}
}

func (r *Replica) checkReportedHeader(header *wire.BlockHeader) {
	membership := r.epochs.Load().findMembership(header.GetEpoch())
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
	isOwnKey := r.isMember(r.epochs.Load().findMembership(header.Epoch))
	if isOwnKey && header.Incarnation != r.config.Incarnation && !r.ready {
		r.recovery.hasLostState, r.recovery.mayHaveLostVotes = true, true
		r.putValue([]byte{keyLostState}, []byte{1})
	}
	if header.Incarnation != r.config.Incarnation {
		r.startProposing()
	}
}

func (r *Replica) advanceRecovery() {
	if r.recovery.isComplete || r.ledger.IsImporting() {
		return
	}
	// A replica that has executed the last commit of an epoch is past all rounds of that epoch.
	// It must recover there too, because the next epoch cannot start without its signature.
	membership, local := r.getActiveMembership(), epochRound{epoch: r.ledger.GetMembership().Epoch}
	if r.core != nil {
		local.round = r.core.GetHighestRound()
	}
	reportCount, reached := 1, epochRound{}
	for _, report := range r.recovery.reports {
		if reported := getReportRound(report); report != nil && !local.isBefore(reported) {
			reportCount++
			if reached.isBefore(reported) {
				reached = reported
			}
		}
	}
	if reportCount < membership.GetQuorum() {
		return
	}
	// A header of an epoch that was unknown when its report arrived can be verified now.
	for _, report := range r.recovery.reports {
		r.checkReportedHeader(report.GetRequesterHeader())
	}
	r.recovery.isComplete, r.recovery.reached = true, reached
	r.startProposing()
}

// startProposing tells consensus the first round that this replica may sign.
func (r *Replica) startProposing() {
	if r.core == nil || !r.recovery.isComplete {
		return
	}
	epoch := r.getActiveMembership().Epoch
	getRound := func(position epochRound) uint64 {
		if position.epoch != epoch {
			return 0
		}
		return position.round
	}
	firstRound := getRound(r.recovery.ownHighest) + 1
	if r.recovery.hasLostState && !r.hasAllReports() {
		firstRound = max(firstRound, getRound(r.recovery.reached)+2)
	}
	r.core.StartProposing(firstRound, !r.recovery.hasLostState)
}

// hasAllReports reports whether every peer has answered, so that none holds a higher own block.
func (r *Replica) hasAllReports() bool {
	for peer, report := range r.recovery.reports {
		if peer != r.self && report == nil {
			return false
		}
	}
	return true
}

// clearLostState follows a signed block, which is above everything that was lost.
func (r *Replica) clearLostState() {
	if !r.recovery.hasLostState {
		return
	}
	r.recovery.hasLostState = false
	batch := r.store.NewBatch()
	batch.Delete([]byte{keyLostState})
	r.checkStorageError(batch.Commit())
	r.startProposing()
}
