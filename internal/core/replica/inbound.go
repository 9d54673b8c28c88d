package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Inbound is a peer's message after the checks that need no replica state.
type Inbound struct {
	Content *wire.PeerMessage
	// Block is set if Content is a block.
	Block *block.Block
}

// Decode hashes and verifies a message, and reports false if it must be dropped. It may run
// concurrently with every other method, which keeps this work outside the host's lock.
func (r *Replica) Decode(content *wire.PeerMessage) (Inbound, bool) {
	if header, isHeader := content.GetKind().(*wire.PeerMessage_ConflictingHeader); isHeader {
		membership := r.epochs.findMembership(header.ConflictingHeader.GetEpoch())
		if membership == nil || content.SizeVT() > maxRetainedMessageBytes {
			return Inbound{}, false
		}
		_, err := block.VerifyHeader(header.ConflictingHeader, membership)
		return Inbound{Content: content}, err == nil
	}
	encoded, isBlock := content.GetKind().(*wire.PeerMessage_Block)
	if !isBlock {
		return Inbound{Content: content}, !isOversized(content)
	}
	decoded, err := block.Decode(encoded.Block)
	if err != nil {
		return Inbound{}, false
	}
	membership := r.epochs.findMembership(decoded.Epoch)
	if membership == nil || decoded.Verify(membership) != nil {
		return Inbound{}, false
	}
	return Inbound{Content: content, Block: decoded}, true
}

// maxRetainedMessageBytes bounds the messages that a replica keeps without verifying them.
const maxRetainedMessageBytes = 1 << 10

// isOversized detects padding, which decoded messages retain as unknown fields.
func isOversized(content *wire.PeerMessage) bool {
	switch content.GetKind().(type) {
	case *wire.PeerMessage_CheckpointSignature, *wire.PeerMessage_Status:
		return content.SizeVT() > maxRetainedMessageBytes
	case *wire.PeerMessage_RecoveryReport:
		return content.GetRecoveryReport().GetRequesterHeader().SizeVT() > maxRetainedMessageBytes
	case *wire.PeerMessage_HistoryReport:
		return content.SizeVT() > MaxHistoryReportBytes
	}
	return false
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
		r.handleHistoryReport(peer, content.HistoryReport)
	case *wire.PeerMessage_SnapshotOffer, *wire.PeerMessage_SnapshotChunk, *wire.PeerMessage_LogResponse:
		r.handleTransferResponse(peer, message.Content)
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
