package replica

import (
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// A log request covers the records up to the next multiple of logSegmentRecords, so that the
	// requester knows where its next request begins. A segment of decisions has about 4 MiB, and a response 1 MiB.
	logSegmentRecords         = 4096
	maxLogResponsesPerRequest = 8
)

// server is the stage that serves snapshots, records and the archive to peers that catch up. It reads only
// rows that never change, so its disk reads delay neither ordering nor execution. It answers in every
// step of the replica's own recovery, so that a full restart cannot deadlock. It also syncs the snapshots.
type server struct {
	self int
	// store is the ledger's. The server never writes to it.
	store        *replicastore.FailStop
	ledger       *ledger.Ledger
	durability   *snapshotDurability
	peers        peering.Table
	getExecution func() executionState

	// requestedChunks holds each peer's responses, still without data, that wait for its budget.
	requestedChunks [][]*wire.SnapshotChunk
	responses       []peering.Message
}

// AcceptsMessage implements Stage.
func (*server) AcceptsMessage(message Inbound) bool {
	switch message.Content.GetKind().(type) {
	case *wire.PeerMessage_SnapshotOfferRequest, *wire.PeerMessage_SnapshotChunkRequest, *wire.PeerMessage_LogRequest, *wire.PeerMessage_ArchiveRequest:
		return true
	}
	return false
}

// Receive implements Stage.
func (s *server) Receive(now time.Duration, peer int, message Inbound) {
	if peer != s.self && s.store.GetError() == nil && s.peers.ChargeRequest(now, peer) {
		s.responses = append(s.responses, s.serveRequest(now, peer, message.Content)...)
	}
}

// SetConnected implements Stage.
func (*server) SetConnected(int, bool) {}

// Advance implements Stage.
func (s *server) Advance(now time.Duration) (Output, error) {
	output := Output{Messages: s.responses, Deadline: now + time.Hour}
	s.responses = nil
	if savedIndex := s.durability.savedIndex.Load(); savedIndex != s.durability.syncedIndex.Load() {
		output.UnsyncedStore, output.handOver = s.store, func() { s.durability.syncedIndex.Store(savedIndex) }
	}
	for peer := range s.peers {
		if len(s.requestedChunks[peer]) == 0 {
			continue
		}
		if output.Messages = append(output.Messages, s.serveSnapshotChunks(now, peer)...); len(s.requestedChunks[peer]) > 0 {
			output.Deadline = now + peering.TickInterval/4
		}
	}
	if s.store.GetError() != nil {
		return Output{}, fmt.Errorf("storage failed: %w", s.store.GetError())
	}
	return output, nil
}

func (s *server) serveRequest(now time.Duration, peer int, request *wire.PeerMessage) []peering.Message {
	w := s.peers.NewResponseWriter(now, peer)
	switch content := request.GetKind().(type) {
	case *wire.PeerMessage_SnapshotOfferRequest:
		if execution := s.getExecution(); execution.snapshot.Note != nil && w.HasBudget() {
			offer := &wire.SnapshotOffer{Checkpoint: execution.snapshot.Note, EpochCertificates: execution.chain.EncodedCertificates}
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
		if !w.HasBudget() {
			return nil
		}
		if response, err := s.ledger.GetAuditLog().ServeEntries(content.ArchiveRequest); s.store.CheckError(err) && response != nil {
			w.AddResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveResponse{ArchiveResponse: response}})
		}
	}
	return w.Messages
}

// serveSnapshotChunks answers with empty data for a snapshot that it lacks, which moves the
// requester to the next peer without a timeout. Requests over the budget wait for a later Advance,
// because the requester may need the whole snapshot from one peer.
func (s *server) serveSnapshotChunks(now time.Duration, peer int) []peering.Message {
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
func (s *server) serveLog(w *peering.ResponseWriter, request *wire.LogRequest) {
	first, treeSize := request.GetFirstIndex(), request.GetTreeSize()
	sendRange := func(logRange *wire.LogRange) {
		response := &wire.LogResponse{TreeSize: treeSize, Range: logRange}
		w.AddResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_LogResponse{LogResponse: response}})
	}
	if first >= treeSize || treeSize > s.getExecution().logSize || !w.HasBudget() {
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
