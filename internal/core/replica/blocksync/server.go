package blocksync

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/replica/blockstore"
	"github.com/lorvane/quorate/internal/core/replica/dag"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxSyncResponseBytes covers what f Byzantine authors can withhold during timing.MaxPropagation.
	maxSyncResponseBytes = 16 << 20
	// roundReadBytes is charged for reading the certificate of a round, whether or not it is sent.
	roundReadBytes = 8 << 10
	// A request that finds any budget is served up to overdraftBytes. It first pays for reading the 64 or more rounds that
	// it describes, so frequent requests would otherwise use each refill without reaching a new round.
	overdraftBytes = 2 << 20
	// maxSyncRounds bounds the rounds of a response beyond those that the request describes. It is twice the
	// rounds that complete in a round trip of 10 s.
	maxSyncRounds = 512
)

// Server answers the requests for the DAG and the block log. It only reads the orderer's state, and
// returns the responses, which it has charged to the requester's budget.
type Server struct {
	self   int
	store  *replicastore.FailStop
	epochs epochstore.View
	blocks *blockstore.Store
	dag    *dag.DAG
	peers  peering.Table
	served []*servedSlots
}

// NewServer returns the server of replica self. It records a failure of blocks in store.
func NewServer(self int, store *replicastore.FailStop, epochs epochstore.View, blocks *blockstore.Store, graph *dag.DAG, peers peering.Table) *Server {
	s := &Server{self: self, store: store, epochs: epochs, blocks: blocks, dag: graph, peers: peers}
	for range peers {
		s.served = append(s.served, newServedSlots())
	}
	return s
}

// ServeRequest answers in every step of the replica's own recovery, so that a full restart cannot deadlock.
func (s *Server) ServeRequest(now time.Duration, peer int, request *wire.PeerMessage) []peering.Message {
	if !s.peers.ChargeRequest(now, peer) {
		return nil
	}
	w := s.peers.NewResponseWriter(now, peer)
	switch content := request.GetKind().(type) {
	case *wire.PeerMessage_RecoveryRequest:
		w.AddResponse(s.buildRecoveryReport(peer, content.RecoveryRequest))
	case *wire.PeerMessage_SyncRequest:
		s.serveSync(w, content.SyncRequest)
	}
	return w.Messages
}

// serveSync sends what the requester lacks in round order, each certificate before its blocks, so
// that the requester can accept every block on arrival.
func (s *Server) serveSync(w *peering.ResponseWriter, request *wire.SyncRequest) {
	response := &wire.SyncResponse{RequestNumber: request.GetRequestNumber()}
	if request.GetMaxBytes() > 0 {
		response.IsTruncated = s.sendCertifiedBlocks(w, request)
		if !response.IsTruncated && !request.IsPipelined {
			s.sendUncertifiedMessages(w, request, s.served[w.Peer].answeredOwnRound)
			s.returnLostBlocks(w, request)
		}
	}
	if s.dag.IsRunning() {
		s.served[w.Peer].answeredOwnRound = s.dag.Core.GetOwnRound()
	}
	w.AddResponse(&wire.PeerMessage{Kind: &wire.PeerMessage_SyncResponse{SyncResponse: response}})
}

func (s *Server) sendCertifiedBlocks(w *peering.ResponseWriter, request *wire.SyncRequest) (isTruncated bool) {
	remainingBytes, usedBytes, served := int(min(request.MaxBytes, maxSyncResponseBytes)), 0, s.served[w.Peer]
	trySend := func(sent *replicaset.Set, authors replicaset.Set, message *wire.PeerMessage, isInDAG bool) bool {
		isNew := authors&^*sent != 0
		if request.IsPipelined && !isNew {
			return true
		}
		if remainingBytes <= 0 || !served.admitMessage(w.Now, sent, authors, message.SizeVT()) {
			return false
		}
		remainingBytes, usedBytes = remainingBytes-message.SizeVT(), usedBytes+message.SizeVT()
		// The authors' budgets bound the first copies of recent slots, and an honest peer may need all of them.
		if isNew && isInDAG {
			w.Messages = append(w.Messages, peering.Message{Peer: w.Peer, Content: message})
		} else {
			w.AddResponse(message)
		}
		return true
	}
	membership := s.epochs.GetChain().FindMembership(request.Epoch)
	if membership == nil {
		return false
	}
	hadBudget := w.HasBudget()
	describedCount, lastRound := len(request.CertifiedAuthors), request.LastRound
	if s.dag.IsRunningEpoch(request.Epoch) {
		lastRound = min(lastRound, s.dag.Core.GetQuorumRound()+1)
	}
	for index := range describedCount + maxSyncRounds {
		round := request.FirstRound + uint64(index)
		if round > lastRound {
			return false
		}
		certified, held := consensus.GetRequesterSlots(request, round)
		isInDAG := s.dag.IsRunningEpoch(request.Epoch) && round > s.dag.Core.GetGarbageRound()
		if isInDAG && s.dag.Core.GetAcceptedAuthors(round)&^(certified&held) == 0 {
			continue
		}
		if !w.HasBudget() && (!hadBudget || usedBytes >= overdraftBytes) {
			return true
		}
		usedBytes += roundReadBytes
		s.peers.ChargeBytes(w.Now, w.Peer, roundReadBytes)
		certificate, err := s.blocks.ReadCertificate(block.EpochRound{Epoch: request.Epoch, Round: round})
		if !s.store.CheckError(err) || certificate == nil && index >= describedCount {
			return false
		}
		references, record := certificate.ListCertified(membership.GetQuorum()), served.getRound(block.EpochRound{Epoch: request.Epoch, Round: round})
		var authors replicaset.Set
		for _, reference := range references {
			authors.Add(reference.Author)
		}
		if authors&^certified != 0 &&
			!trySend(&record.certificates, authors, &wire.PeerMessage{Kind: &wire.PeerMessage_RoundCertificate{RoundCertificate: certificate.ToWire()}}, isInDAG) {
			return true
		}
		for _, reference := range references {
			if consensus.RequesterHasBlock(request, reference) {
				continue
			}
			encoded, err := s.blocks.GetBlock(request.Epoch, reference)
			if len(encoded) > maxRepeatedBlockBytes && isAcknowledgedSinceRequest(w.Peer, request, certificate, reference) {
				continue
			}
			if s.store.CheckError(err) && encoded != nil && !trySend(&record.blocks, 1<<reference.Author, peering.WrapBlock(encoded), isInDAG) {
				return true
			}
		}
	}
	return true
}

// Repeating a block of up to maxRepeatedBlockBytes costs less than the further request of a peer that has lost it.
// Only a test changes it.
var maxRepeatedBlockBytes = 16 << 10

// isAcknowledgedSinceRequest reports whether peer sent request during the round of reference, and has acknowledged that
// block in certificate. The block has then arrived while request was queued. If peer has instead lost the block,
// its next request lists the certificate and gets the block.
func isAcknowledgedSinceRequest(peer int, request *wire.SyncRequest, certificate block.RoundCertificate, reference block.Reference) bool {
	certified, held := consensus.GetRequesterSlots(request, reference.Round)
	return held.Contains(peer) && !certified.Contains(reference.Author) &&
		slices.ContainsFunc(certificate, func(a *block.Acknowledgement) bool { return a.Signer == peer && a.CoversBlock(reference) })
}

// sendUncertifiedMessages repeats the own blocks and acknowledgements of the slots for which the
// requester has no certificate, the blocks only up to lastBlockRound. No other replica may hold them.
func (s *Server) sendUncertifiedMessages(w *peering.ResponseWriter, request *wire.SyncRequest, lastBlockRound uint64) {
	if !s.dag.IsRunningEpoch(request.Epoch) {
		return
	}
	for _, own := range s.dag.Core.ListOwnBlocks() {
		_, held := consensus.GetRequesterSlots(request, own.Round)
		if own.Round <= min(request.LastRound, lastBlockRound) && !(held | s.dag.Core.GetAcceptedAuthors(own.Round)).Contains(s.self) && s.admitUncertified(w, own) {
			w.AddResponse(peering.WrapBlock(own.Encoded))
		}
	}
	for _, own := range s.dag.Core.ListOwnAcknowledgements() {
		if certified, _ := consensus.GetRequesterSlots(request, own.Round); own.Round <= request.LastRound && own.Authors&^certified != 0 {
			w.AddResponse(peering.WrapAcknowledgement(own))
		}
	}
}

// returnLostBlocks sends the requester its own uncertified blocks that it lacks. It signs no second
// block in their rounds, so after a restore of more than f disks those rounds could not complete.
func (s *Server) returnLostBlocks(w *peering.ResponseWriter, request *wire.SyncRequest) {
	if !s.dag.IsRunningEpoch(request.Epoch) {
		return
	}
	for _, lost := range s.dag.Core.ListHeldBlocks(w.Peer) {
		_, held := consensus.GetRequesterSlots(request, lost.Round)
		if lost.Round <= request.LastRound && !(held | s.dag.Core.GetAcceptedAuthors(lost.Round)).Contains(w.Peer) && s.admitUncertified(w, lost) {
			w.AddResponse(peering.WrapBlock(lost.Encoded))
		}
	}
}

// admitUncertified counts b as a repetition, because its author has broadcast it.
func (s *Server) admitUncertified(w *peering.ResponseWriter, b *block.Block) bool {
	return w.HasBudget() && s.served[w.Peer].repeatBudget.AllowN(peering.ToLimiterTime(w.Now), len(b.Encoded))
}

// RepeatUncertifiedMessages is for a peer that could not receive this replica's broadcasts.
func (s *Server) RepeatUncertifiedMessages(now time.Duration, peer int) []peering.Message {
	w := s.peers.NewResponseWriter(now, peer)
	s.sendUncertifiedMessages(w, &wire.SyncRequest{Epoch: s.epochs.GetActiveMembership().Epoch, LastRound: ^uint64(0)}, ^uint64(0))
	return w.Messages
}

func (s *Server) buildRecoveryReport(peer int, request *wire.RecoveryRequest) *wire.PeerMessage {
	report := &wire.RecoveryReport{
		Incarnation:     request.GetIncarnation(),
		Epoch:           s.epochs.GetActiveMembership().Epoch,
		HighestRound:    s.dag.GetRound(),
		RequesterHeader: s.blocks.GetHighestHeader(peer),
	}
	// A block is stored only once a quorum has proposed in its round. A second block there would split the acknowledgements.
	if s.dag.IsRunning() {
		for _, held := range s.dag.Core.ListHeldBlocks(peer) {
			if block.GetHeaderRound(report.RequesterHeader).IsBefore(block.GetHeaderRound(held.Header)) {
				report.RequesterHeader = held.Header
			}
		}
	}
	if certificate, err := s.blocks.ReadCertificate(block.GetReportRound(report)); s.store.CheckError(err) && certificate != nil {
		report.Certificate = certificate.ToWire()
	}
	return &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryReport{RecoveryReport: report}}
}
