package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// servedBytesPerSecond limits the responses to one peer. Requests over the limit are dropped.
	servedBytesPerSecond = 64 << 20
	// requestCostBytes is charged for every request, and so limits their rate as well.
	requestCostBytes = 32 << 10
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
		if r.certifier.snapshot.Note != nil {
			offer := &wire.SnapshotOffer{Checkpoint: r.certifier.snapshot.Note, EpochCertificates: r.GetEpochCertificates()}
			r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
		}
	case *wire.PeerMessage_SnapshotChunkRequest:
		r.serveSnapshotChunk(peer, content.SnapshotChunkRequest)
	case *wire.PeerMessage_LogRequest:
		r.serveLog(peer, content.LogRequest)
	case *wire.PeerMessage_ArchiveRequest:
		if response, err := r.ledger.ServeArchive(content.ArchiveRequest); r.checkStorageError(err) && response != nil {
			r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveResponse{ArchiveResponse: response}})
		}
	}
}

// serveSnapshotChunk answers with empty data for a snapshot that it lacks, which moves the
// requester to the next peer without a timeout. serveLog does the same with an empty range.
func (r *Replica) serveSnapshotChunk(peer int, request *wire.SnapshotChunkRequest) {
	data, err := r.ledger.ReadSnapshot(request.GetCommitIndex(), request.GetOffset())
	if r.checkStorageError(err) {
		chunk := &wire.SnapshotChunk{CommitIndex: request.GetCommitIndex(), Offset: request.GetOffset(), Data: data}
		r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
	}
}

func (r *Replica) serveLog(peer int, request *wire.LogRequest) {
	first, treeSize := request.GetFirstIndex(), request.GetTreeSize()
	sendRange := func(logRange *wire.LogRange) {
		response := &wire.LogResponse{TreeSize: treeSize, Range: logRange}
		r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_LogResponse{LogResponse: response}})
	}
	if first >= treeSize || treeSize > r.ledger.GetLogSize() {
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

// chargeRequest reports whether the peer's budget admits one more request.
func (r *Replica) chargeRequest(peer int) bool {
	if !r.hasBudget(peer) {
		return false
	}
	r.chargeBytes(peer, requestCostBytes)
	return true
}

func (r *Replica) hasBudget(peer int) bool {
	return r.peers[peer].budget.TokensAt(r.getLimiterTime()) > 0
}

func (r *Replica) chargeBytes(peer, byteCount int) {
	r.peers[peer].budget.ReserveN(r.getLimiterTime(), byteCount)
}

// getLimiterTime maps the host's monotonic time to the absolute time that rate.Limiter takes.
func (r *Replica) getLimiterTime() time.Time { return time.Unix(0, int64(r.now)) }
