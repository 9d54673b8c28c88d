package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// servedBytesPerSecond limits what one peer can make this replica read and send. A peer that
	// needs more asks the others in rotation, and the f+1 honest holders of any block together
	// serve more than f Byzantine authors can get certified.
	servedBytesPerSecond, servedBurstBytes = 8 << 20, 16 << 20
	// excludedBytesPerSecond still lets an excluded replica catch up, so that it can be reinstated.
	excludedBytesPerSecond = 1 << 20
	// requestsPerSecond limits the requests and reports of one peer. The surplus is dropped.
	requestsPerSecond = 256
	// A log request covers the records up to the next multiple of logSegmentRecords, so that the
	// requester knows where its next request begins. A segment of decisions has about 2 MiB.
	logSegmentRecords         = 4096
	maxLogResponsesPerRequest = 4
)

// serveRequest answers the requests of peers that recover or catch up. It answers in every
// stage of the replica's own recovery, so that a full restart cannot deadlock.
func (r *Replica) serveRequest(peer int, request *wire.PeerMessage) {
	if !r.chargeRequest(peer) {
		return
	}
	switch content := request.GetKind().(type) {
	case *wire.PeerMessage_RecoveryRequest:
		r.sendResponse(peer, r.buildRecoveryReport(peer, content.RecoveryRequest))
	case *wire.PeerMessage_SyncRequest:
		r.serveSync(peer, content.SyncRequest)
	case *wire.PeerMessage_SnapshotOfferRequest:
		if r.certifier.snapshot.Note != nil && r.hasBudget(peer) {
			offer := &wire.SnapshotOffer{Checkpoint: r.certifier.snapshot.Note, EpochCertificates: r.GetEpochCertificates()}
			r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
		}
	case *wire.PeerMessage_SnapshotChunkRequest:
		if state, requested := &r.peers[peer], content.SnapshotChunkRequest; len(state.requestedChunks) < maxRequestedChunks {
			state.requestedChunks = append(state.requestedChunks, &wire.SnapshotChunk{CommitIndex: requested.GetCommitIndex(), Offset: requested.GetOffset()})
		}
		r.serveSnapshotChunks(peer)
	case *wire.PeerMessage_LogRequest:
		r.serveLog(peer, content.LogRequest)
	case *wire.PeerMessage_ArchiveRequest:
		if !r.hasBudget(peer) {
			return
		}
		if response, err := r.ledger.ServeArchive(content.ArchiveRequest); r.checkStorageError(err) && response != nil {
			r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveResponse{ArchiveResponse: response}})
		}
	}
}

// serveSnapshotChunks answers with empty data for a snapshot that it lacks, which moves the
// requester to the next peer without a timeout. Requests over the budget wait for a later tick,
// because the requester may need the whole snapshot from one peer.
func (r *Replica) serveSnapshotChunks(peer int) {
	for state := &r.peers[peer]; len(state.requestedChunks) > 0 && r.hasBudget(peer); state.requestedChunks = state.requestedChunks[1:] {
		chunk := state.requestedChunks[0]
		var err error
		if chunk.Data, err = r.ledger.ReadSnapshot(chunk.CommitIndex, chunk.Offset); r.checkStorageError(err) {
			r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
		}
	}
}

// serveLog answers with an empty range if it lacks the records or the budget, which moves the
// requester to the next peer.
func (r *Replica) serveLog(peer int, request *wire.LogRequest) {
	first, treeSize := request.GetFirstIndex(), request.GetTreeSize()
	sendRange := func(logRange *wire.LogRange) {
		response := &wire.LogResponse{TreeSize: treeSize, Range: logRange}
		r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_LogResponse{LogResponse: response}})
	}
	if first >= treeSize || treeSize > r.ledger.GetLogSize() || !r.hasBudget(peer) {
		sendRange(nil)
		return
	}
	end := min(treeSize, computeSegmentEnd(first))
	for responseCount := 0; first < end && responseCount < maxLogResponsesPerRequest; responseCount++ {
		logRange, err := r.ledger.ReadRange(first, end-first, treeSize)
		if !r.checkStorageError(err) {
			return
		}
		first += uint64(len(logRange.Records))
		sendRange(logRange)
	}
}

func computeSegmentEnd(recordIndex uint64) uint64 {
	return (recordIndex/logSegmentRecords + 1) * logSegmentRecords
}

func (r *Replica) sendResponse(peer int, response *wire.PeerMessage) {
	r.chargeBytes(peer, response.SizeVT())
	r.sendMessage(peer, response)
}

// chargeRequest reports whether the peer's request rate admits one more request.
func (r *Replica) chargeRequest(peer int) bool {
	return r.peers[peer].requestRate.AllowN(r.getLimiterTime(), 1)
}

func (r *Replica) hasBudget(peer int) bool {
	return r.peers[peer].budget.TokensAt(r.getLimiterTime()) > 0
}

func (r *Replica) chargeBytes(peer, byteCount int) {
	r.peers[peer].budget.ReserveN(r.getLimiterTime(), min(byteCount, servedBurstBytes))
}

// getLimiterTime maps the host's monotonic time to the absolute time that rate.Limiter takes.
func (r *Replica) getLimiterTime() time.Time { return time.Unix(0, int64(r.now)) }
