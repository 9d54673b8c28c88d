package replica

import (
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/core/replica/statesync"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// server is the stage that serves snapshots, records and the archive to peers that catch up. It reads only
// rows that never change, so its disk reads delay neither ordering nor execution. It answers in every
// step of the replica's own recovery, so that a full restart cannot deadlock. It also syncs the snapshots.
type server struct {
	self int
	// store is the ledger's. The server never writes to it.
	store      *replicastore.FailStop
	state      *statesync.Server
	durability *snapshotDurability
	peers      peering.Table
	responses  []peering.Message
}

func newServer(base stage, store kv.Store, state *ledger.Ledger, durability *snapshotDurability) *server {
	s := &server{self: base.self, store: &replicastore.FailStop{Store: store}, durability: durability, peers: base.peers}
	s.state = statesync.NewServer(s.store, state, s.peers, func() statesync.ServedState {
		execution := base.toOrderer.getState()
		return statesync.ServedState{LogSize: execution.logSize, SnapshotNote: execution.snapshot.Note, Chain: execution.chain}
	})
	return s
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
		s.responses = append(s.responses, s.state.ServeRequest(now, peer, message.Content)...)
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
	chunks, hasMore := s.state.ServeWaitingChunks(now)
	if output.Messages = append(output.Messages, chunks...); hasMore {
		output.Deadline = now + peering.TickInterval/4
	}
	if s.store.GetError() != nil {
		return Output{}, fmt.Errorf("storage failed: %w", s.store.GetError())
	}
	return output, nil
}
