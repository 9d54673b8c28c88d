package statesync

import (
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// A log request covers the records up to the next multiple of logSegmentRecords, so that the
	// requester knows where its next request begins. A segment of decisions has about 4 MiB, and a response 1 MiB.
	logSegmentRecords         = 4096
	maxLogResponsesPerRequest = 8
)

// ServedState is what the executor has last published of the ledger.
type ServedState struct {
	LogSize uint64
	// SnapshotNote is the note of the newest certified snapshot, or nil.
	SnapshotNote []byte
	Chain        *epochchain.Chain
}

// Server answers the requests of a Transfer and a Backfill. It reads only rows that never change, so it may run
// concurrently with the executor.
type Server struct {
	store          *replicastore.FailStop
	ledger         *ledger.Ledger
	peers          peering.Table
	getServedState func() ServedState
	// requestedChunks holds each peer's responses, still without data, that wait for its budget.
	requestedChunks [][]*wire.SnapshotChunk
}

// NewServer returns a server that records a failed read of state in store.
func NewServer(store *replicastore.FailStop, state *ledger.Ledger, peers peering.Table, getServedState func() ServedState) *Server {
	return &Server{store: store, ledger: state, peers: peers, getServedState: getServedState, requestedChunks: make([][]*wire.SnapshotChunk, len(peers))}
}

// ServeWaitingChunks returns the responses for which their peers now have the budget, and reports whether others still wait.
func (s *Server) ServeWaitingChunks(now time.Duration) (responses []peering.Message, hasMore bool) {
	for peer := range s.peers {
		if len(s.requestedChunks[peer]) > 0 {
			responses = append(responses, s.serveSnapshotChunks(now, peer)...)
			hasMore = hasMore || len(s.requestedChunks[peer]) > 0
		}
	}
	return responses, hasMore
}

// ServeRequest returns the responses to request, which it has charged to the budget of peer.
func (s *Server) ServeRequest(now time.Duration, peer int, request *wire.PeerMessage) []peering.Message {
	w := s.peers.NewResponseWriter(now, peer)
	switch content := request.GetKind().(type) {
	case *wire.PeerMessage_SnapshotOfferRequest:
		if served := s.getServedState(); served.SnapshotNote != nil && w.HasBudget() {
			newest := served.Chain.SelectNewestPage()
			offer := &wire.SnapshotOffer{Checkpoint: served.SnapshotNote, EpochOffset: newest.Offset, EpochCertificates: newest.Certificates}
			w.AddResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
		}
	case *wire.PeerMessage_SnapshotChunkRequest:
		if requested := content.SnapshotChunkRequest; len(s.requestedChunks[peer]) < maxRequestedChunks {
			s.requestedChunks[peer] = append(s.requestedChunks[peer], &wire.SnapshotChunk{CommitIndex: requested.GetCommitIndex(), Offset: requested.GetOffset()})
		}
		return s.serveSnapshotChunks(now, peer)
	case *wire.PeerMessage_LogRequest:
		s.serveLog(w, content.LogRequest)
	case *wire.PeerMessage_ArchiveRequest:
		s.serveArchive(w, content.ArchiveRequest)
	}
	return w.Messages
}

// serveArchive does not answer without budget.
func (s *Server) serveArchive(w *peering.ResponseWriter, request *wire.ArchiveRequest) {
	remaining := &wire.ArchiveRequest{FirstIndex: request.GetFirstIndex(), EndIndex: request.GetEndIndex()}
	for count, isDue := min(request.GetContinuationCount(), maxContinuationCount), w.HasBudget(); isDue; count-- {
		response, err := s.ledger.GetAuditLog().ServeEntries(remaining)
		if !s.store.CheckError(err) || response == nil {
			return
		}
		remaining.EndIndex -= uint64(len(response.Entries))
		isDue = count > 0 && remaining.EndIndex > remaining.FirstIndex && response.SizeVT() >= fullArchiveResponseBytes && w.HasBudget()
		response.HasContinuation = isDue
		w.AddResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveResponse{ArchiveResponse: response}})
	}
}

// serveSnapshotChunks answers with empty data for a snapshot that it lacks, which moves the
// requester to the next peer without a timeout. Requests over the budget wait for a later Advance,
// because the requester may need the whole snapshot from one peer.
func (s *Server) serveSnapshotChunks(now time.Duration, peer int) []peering.Message {
	w := s.peers.NewResponseWriter(now, peer)
	for ; len(s.requestedChunks[peer]) > 0 && w.HasBudget(); s.requestedChunks[peer] = s.requestedChunks[peer][1:] {
		chunk := s.requestedChunks[peer][0]
		var err error
		if chunk.Data, err = s.ledger.ReadSnapshot(chunk.CommitIndex, chunk.Offset); s.store.CheckError(err) {
			w.AddResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
		}
	}
	return w.Messages
}

// serveLog answers with an empty range if it lacks the records or the budget, which moves the
// requester to the next peer.
func (s *Server) serveLog(w *peering.ResponseWriter, request *wire.LogRequest) {
	first, treeSize := request.GetFirstIndex(), request.GetTreeSize()
	sendRange := func(logRange *wire.LogRange) {
		response := &wire.LogResponse{TreeSize: treeSize, Range: logRange}
		w.AddResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_LogResponse{LogResponse: response}})
	}
	if first >= treeSize || treeSize > s.getServedState().LogSize || !w.HasBudget() {
		sendRange(nil)
		return
	}
	end := min(treeSize, computeSegmentEnd(first))
	for responseCount := 0; first < end && responseCount < maxLogResponsesPerRequest; responseCount++ {
		logRange, err := s.ledger.ReadRange(first, end-first, treeSize)
		if !s.store.CheckError(err) {
			return
		}
		first += uint64(len(logRange.Records))
		sendRange(logRange)
	}
}

func computeSegmentEnd(recordIndex uint64) uint64 {
	return (recordIndex/logSegmentRecords + 1) * logSegmentRecords
}
