package replica

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Inbound is a peer's message after the checks that need no replica state.
type Inbound struct {
	Content *wire.PeerMessage
	// Block is set if Content is a block.
	Block *block.Block
	// ProofError is set if a loss acceptance or an epoch certificate was invalid, and so is missing from Content.
	ProofError error
}

// Decode hashes and verifies a message that has passed wire.CheckBounds, and reports false if it must be dropped.
// It may run concurrently with every other method, which keeps this work outside the host's lock.
func (r *Replica) Decode(content *wire.PeerMessage) (Inbound, bool) {
	chain := r.epochs.getChain()
	switch kind := content.GetKind().(type) {
	case *wire.PeerMessage_ConflictingHeader:
		membership := chain.FindMembership(kind.ConflictingHeader.GetEpoch())
		if membership == nil {
			return Inbound{}, false
		}
		_, err := block.VerifyHeader(kind.ConflictingHeader, membership)
		return Inbound{Content: content}, err == nil
	case *wire.PeerMessage_CheckpointSignature:
		return Inbound{Content: content}, content.SizeVT() <= 1<<10
	case *wire.PeerMessage_Block:
		decoded, err := block.Decode(kind.Block)
		if err != nil {
			return Inbound{}, false
		}
		if membership := chain.FindMembership(decoded.Epoch); membership == nil || decoded.Verify(membership) != nil {
			return Inbound{}, false
		}
		return Inbound{Content: content, Block: decoded}, true
	case *wire.PeerMessage_HistoryReport:
		report := proto.CloneOf(cmp.Or(kind.HistoryReport, &wire.HistoryReport{}))
		var err error
		report.LossAcceptance, report.EpochCertificates, err = selectValidProofs(chain, report.LossAcceptance, report.EpochCertificates)
		if err != nil {
			report.Checkpoints = nil
		}
		return Inbound{Content: wrapHistoryReport(report), ProofError: err}, true
	case *wire.PeerMessage_SnapshotOffer:
		_, certificates, err := selectValidProofs(chain, nil, kind.SnapshotOffer.GetEpochCertificates())
		offer := &wire.SnapshotOffer{Checkpoint: kind.SnapshotOffer.GetCheckpoint(), EpochCertificates: certificates}
		return Inbound{Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: offer}}, ProofError: err}, true
	}
	return Inbound{Content: content}, true
}

// selectValidProofs returns the canonical encodings of a loss acceptance and of the epoch certificates from epoch 1,
// each only if it is valid and adds to chain. The state machine thus decodes no JSON whose bytes a peer has chosen.
func selectValidProofs(chain *epochchain.Chain, acceptance []byte, certificates [][]byte) (validAcceptance []byte, validCertificates [][]byte, err error) {
	accepted, acceptanceErr := chain.AcceptLoss(acceptance, 0)
	if accepted != chain {
		validAcceptance = accepted.EncodedAcceptance
	}
	extended, certificateErr := accepted.Extend(0, certificates)
	if extended != accepted {
		validCertificates = extended.EncodedCertificates
	}
	return validAcceptance, validCertificates, errors.Join(acceptanceErr, certificateErr)
}

// Receive processes a message from the authenticated replica peer.
func (r *Replica) Receive(now time.Duration, peer int, message Inbound) {
	r.now = now
	if peer == r.self || r.store.err != nil {
		return
	}
	r.peers[peer].lastHeardTime = now
	switch content := message.Content.GetKind().(type) {
	case *wire.PeerMessage_Block, *wire.PeerMessage_Acknowledgement, *wire.PeerMessage_RoundCertificate,
		*wire.PeerMessage_SyncResponse, *wire.PeerMessage_ConflictingHeader:
		r.receiveOrderingMessage(peer, message)
	case *wire.PeerMessage_Status:
		r.handleStatus(peer, content.Status)
	case *wire.PeerMessage_CheckpointSignature:
		r.certifier.addPeerSignature(peer, content.CheckpointSignature, r.ledger.GetCommitIndex())
	case *wire.PeerMessage_CertifiedCheckpoint:
		if r.peers.chargeRequest(r.now, peer) {
			if conflict := r.certifier.addNote(r.now, content.CertifiedCheckpoint); conflict != nil {
				r.history.haltOnConflict(conflict)
			}
		}
	case *wire.PeerMessage_RecoveryReport:
		r.recovery.addReport(r.now, peer, content.RecoveryReport)
	case *wire.PeerMessage_HistoryReport:
		r.handleHistoryReport(peer, message)
	case *wire.PeerMessage_SnapshotOffer, *wire.PeerMessage_SnapshotChunk, *wire.PeerMessage_LogResponse:
		r.handleTransferResponse(peer, message)
	case *wire.PeerMessage_ArchiveResponse:
		if r.recovery.isReady() {
			gap := r.ledger.NextArchiveRequest()
			isRejected, err := r.backfill.addResponse(now, peer, content.ArchiveResponse)
			r.countRejection(r.store.checkError(err) && isRejected)
			if r.voting.IsAwaitingClaims() && !r.ledger.NextArchiveRequest().EqualVT(gap) {
				r.resumeVoting()
			}
		}
	default:
		r.sendMessages(r.server.serveRequest(r.now, peer, message.Content, r.certifier.snapshot.Note))
	}
}

func wrapBlock(encoded []byte) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: encoded}}
}

// SetConnected reports that the connection to peer was established or lost.
func (r *Replica) SetConnected(peer int, connected bool) {
	r.peers[peer].connected = connected
	r.catchUp.cancelRequest(peer)
	if r.dag.isRunning() {
		r.dag.core.SetConnected(peer, connected)
	}
	if connected {
		r.sendMessage(peer, r.buildStatus())
		r.sendHistoryReport(peer)
		r.sendMessages(r.recovery.requestReport(peer))
		r.sendMessages(r.server.repeatUncertifiedMessages(r.now, peer))
	}
}

func (r *Replica) handleStatus(peer int, status *wire.PeerStatus) {
	if status == nil || !r.peers.chargeRequest(r.now, peer) {
		return
	}
	state := &r.peers[peer]
	// The peer dropped the blocks of this epoch that arrived before it entered the epoch.
	if status.Epoch == r.epochs.getActiveMembership().Epoch && state.status.GetEpoch() != status.Epoch {
		r.sendMessages(r.server.repeatUncertifiedMessages(r.now, peer))
	}
	state.status, state.statusTime = status, r.now
	for _, note := range r.certifier.listMissingNotes(status) {
		r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_CertifiedCheckpoint{CertifiedCheckpoint: note}})
	}
}

// Submit queues a client's submission batch or admin command. The ledger checks its signature.
// An admin command precedes all batches, so the host must accept one only from the admin.
func (r *Replica) Submit(item *wire.Item) error {
	isAvailable := r.recovery.isReady() && !r.ledger.IsExcluded(r.self) && r.config.isMember(r.GetMembership())
	return r.mempool.queueClientItem(item, isAvailable)
}
