package replica

import (
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	maxSyncResponseBytes = 4 << 20
	// roundReadBytes is charged for reading the certificate of a round, whether or not it is sent.
	roundReadBytes = 8 << 10
	// maxSyncRounds bounds the rounds of a response beyond those that the request describes.
	maxSyncRounds = 128
)

// serveSync sends what the requester lacks in round order, each certificate before its blocks, so
// that the requester can accept every block on arrival.
func (r *Replica) serveSync(peer int, request *wire.SyncRequest) {
	response := &wire.SyncResponse{RequestNumber: request.GetRequestNumber()}
	if request.GetMaxBytes() > 0 {
		response.IsTruncated = r.sendCertifiedBlocks(peer, request)
		if !response.IsTruncated {
			r.sendUncertifiedMessages(peer, request)
			r.returnLostBlocks(peer, request)
		}
	}
	r.sendResponse(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SyncResponse{SyncResponse: response}})
}

func (r *Replica) hasCoreOfEpoch(epoch uint32) bool {
	return r.core != nil && epoch == r.getActiveMembership().Epoch
}

func (r *Replica) sendCertifiedBlocks(peer int, request *wire.SyncRequest) (isTruncated bool) {
	remainingBytes := int(min(request.MaxBytes, maxSyncResponseBytes))
	send := func(message *wire.PeerMessage) {
		remainingBytes -= message.SizeVT()
		r.sendResponse(peer, message)
	}
	describedCount, lastRound := len(request.CertifiedAuthors), request.LastRound
	if r.hasCoreOfEpoch(request.Epoch) {
		lastRound = min(lastRound, r.core.GetQuorumRound()+1)
	}
	for index := range describedCount + maxSyncRounds {
		round := request.FirstRound + uint64(index)
		if round > lastRound {
			return false
		}
		certified, held := consensus.GetRequesterSlots(request, round)
		if r.hasCoreOfEpoch(request.Epoch) && round > r.core.GetGarbageRound() && r.core.GetAcceptedAuthors(round)&^(certified&held) == 0 {
			continue
		}
		if !r.hasBudget(peer) {
			return true
		}
		r.chargeBytes(peer, roundReadBytes)
		certificate, err := r.blocks.readCertificate(epochRound{request.Epoch, round})
		if !r.checkStorageError(err) || certificate == nil && index >= describedCount {
			return false
		}
		isCertificateSent := false
		for _, reference := range certificate.ListCertified(r.getActiveMembership().GetQuorum()) {
			if remainingBytes <= 0 {
				return true
			}
			if !certified.Contains(reference.Author) && !isCertificateSent {
				isCertificateSent = true
				send(&wire.PeerMessage{Kind: &wire.PeerMessage_RoundCertificate{RoundCertificate: certificate.ToWire()}})
			}
			if held.Contains(reference.Author) {
				continue
			}
			if encoded, err := r.blocks.getBlock(request.Epoch, reference); r.checkStorageError(err) && encoded != nil {
				send(wrapBlock(encoded))
			}
		}
	}
	return true
}

// sendUncertifiedMessages repeats the own blocks and acknowledgements of the slots for which the
// requester has no certificate. No other replica may hold them.
func (r *Replica) sendUncertifiedMessages(peer int, request *wire.SyncRequest) {
	if !r.hasCoreOfEpoch(request.Epoch) {
		return
	}
	for _, own := range r.core.ListOwnBlocks() {
		_, held := consensus.GetRequesterSlots(request, own.Round)
		if own.Round <= request.LastRound && !(held | r.core.GetAcceptedAuthors(own.Round)).Contains(r.self) && r.hasBudget(peer) {
			r.sendResponse(peer, wrapBlock(own.Encoded))
		}
	}
	for _, own := range r.core.ListOwnAcknowledgements() {
		if certified, _ := consensus.GetRequesterSlots(request, own.Round); own.Round <= request.LastRound && own.Authors&^certified != 0 {
			r.sendResponse(peer, wrapAcknowledgement(own))
		}
	}
}

// returnLostBlocks sends the requester its own uncertified blocks that it lacks. It signs no second
// block in their rounds, so after a restore of more than f disks those rounds could not complete.
func (r *Replica) returnLostBlocks(peer int, request *wire.SyncRequest) {
	if !r.hasCoreOfEpoch(request.Epoch) {
		return
	}
	for _, lost := range r.core.ListHeldBlocks(peer) {
		_, held := consensus.GetRequesterSlots(request, lost.Round)
		if lost.Round <= request.LastRound && !(held | r.core.GetAcceptedAuthors(lost.Round)).Contains(peer) && r.hasBudget(peer) {
			r.sendResponse(peer, wrapBlock(lost.Encoded))
		}
	}
}

// repeatUncertifiedMessages is for a peer that could not receive this replica's broadcasts.
func (r *Replica) repeatUncertifiedMessages(peer int) {
	r.sendUncertifiedMessages(peer, &wire.SyncRequest{Epoch: r.getActiveMembership().Epoch, LastRound: ^uint64(0)})
}

func wrapAcknowledgement(acknowledgement *block.Acknowledgement) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Acknowledgement{Acknowledgement: acknowledgement.ToWire()}}
}
