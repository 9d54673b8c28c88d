package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// A log request covers the records up to the next multiple of logSegmentRecords, so that the
	// requester knows where its next request begins. A segment of decisions has about 2 MiB.
	logSegmentRecords         = 4096
	maxLogResponsesPerRequest = 4
)

// server answers the requests of peers that recover or catch up. It only reads the replica's state,
// and returns the responses, which it has charged to the requester's budget.
type server struct {
	self   int
	store  *failStopStore
	ledger *ledger.Ledger
	epochs *epochStore
	blocks *blockStore
	dag    *dag
	peers  peerTable

	// requestedChunks holds each peer's responses, still without data, that wait for its budget.
	requestedChunks [][]*wire.SnapshotChunk
}

// responseWriter collects the responses to one peer, and charges each to that peer's budget.
type responseWriter struct {
	peers    peerTable
	peer     int
	now      time.Duration
	messages []Message
}

func (w *responseWriter) addResponse(response *wire.PeerMessage) {
	w.messages = append(w.messages, w.peers.chargeResponse(w.now, w.peer, response))
}

func (w *responseWriter) hasBudget() bool { return w.peers.hasBudget(w.now, w.peer) }

// serveRequest answers in every stage of the replica's own recovery, so that a full restart cannot
// deadlock. snapshotNote is the note of the newest certified snapshot, or nil.
func (s *server) serveRequest(now time.Duration, peer int, request *wire.PeerMessage, snapshotNote []byte) []Message {
	if !s.peers.chargeRequest(now, peer) {
		return nil
	}
	w := &responseWriter{peers: s.peers, peer: peer, now: now}
	switch content := request.GetKind().(type) {
	case *wire.PeerMessage_RecoveryRequest:
		w.addResponse(s.buildRecoveryReport(peer, content.RecoveryRequest))
	case *wire.PeerMessage_SyncRequest:
		s.serveSync(w, content.SyncRequest)
	case *wire.PeerMessage_SnapshotOfferRequest:
		if snapshotNote != nil && w.hasBudget() {
			offer := &wire.SnapshotOffer{Checkpoint: snapshotNote, EpochCertificates: s.epochs.getChain().EncodedCertificates}
			w.addResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
		}
	case *wire.PeerMessage_SnapshotChunkRequest:
		if requested := content.SnapshotChunkRequest; len(s.requestedChunks[peer]) < maxRequestedChunks {
			s.requestedChunks[peer] = append(s.requestedChunks[peer], &wire.SnapshotChunk{CommitIndex: requested.GetCommitIndex(), Offset: requested.GetOffset()})
		}
		return s.serveSnapshotChunks(now, peer)
	case *wire.PeerMessage_LogRequest:
		s.serveLog(w, content.LogRequest)
	case *wire.PeerMessage_ArchiveRequest:
		if !w.hasBudget() {
			return nil
		}
		if response, err := s.ledger.ServeArchive(content.ArchiveRequest); s.store.checkError(err) && response != nil {
			w.addResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveResponse{ArchiveResponse: response}})
		}
	}
	return w.messages
}

// serveSnapshotChunks answers with empty data for a snapshot that it lacks, which moves the
// requester to the next peer without a timeout. Requests over the budget wait for a later tick,
// because the requester may need the whole snapshot from one peer.
func (s *server) serveSnapshotChunks(now time.Duration, peer int) []Message {
	w := &responseWriter{peers: s.peers, peer: peer, now: now}
	for ; len(s.requestedChunks[peer]) > 0 && w.hasBudget(); s.requestedChunks[peer] = s.requestedChunks[peer][1:] {
		chunk := s.requestedChunks[peer][0]
		var err error
		if chunk.Data, err = s.ledger.ReadSnapshot(chunk.CommitIndex, chunk.Offset); s.store.checkError(err) {
			w.addResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
		}
	}
	return w.messages
}

// serveLog answers with an empty range if it lacks the records or the budget, which moves the
// requester to the next peer.
func (s *server) serveLog(w *responseWriter, request *wire.LogRequest) {
	first, treeSize := request.GetFirstIndex(), request.GetTreeSize()
	sendRange := func(logRange *wire.LogRange) {
		response := &wire.LogResponse{TreeSize: treeSize, Range: logRange}
		w.addResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_LogResponse{LogResponse: response}})
	}
	if first >= treeSize || treeSize > s.ledger.GetLogSize() || !w.hasBudget() {
		sendRange(nil)
		return
	}
	end := min(treeSize, computeSegmentEnd(first))
	for responseCount := 0; first < end && responseCount < maxLogResponsesPerRequest; responseCount++ {
		logRange, err := s.ledger.ReadRange(first, end-first, treeSize)
		if !s.store.checkError(err) {
			return
		}
		first += uint64(len(logRange.Records))
		sendRange(logRange)
	}
}

func computeSegmentEnd(recordIndex uint64) uint64 {
	return (recordIndex/logSegmentRecords + 1) * logSegmentRecords
}

func (s *server) buildRecoveryReport(peer int, request *wire.RecoveryRequest) *wire.PeerMessage {
	report := &wire.RecoveryReport{
		Incarnation:     request.GetIncarnation(),
		Epoch:           s.epochs.getActiveMembership().Epoch,
		HighestRound:    s.dag.getRound(),
		RequesterHeader: s.blocks.highest[peer],
	}
	if certificate, err := s.blocks.readCertificate(getReportRound(report)); s.store.checkError(err) && certificate != nil {
		report.Certificate = certificate.ToWire()
	}
	return &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryReport{RecoveryReport: report}}
}
