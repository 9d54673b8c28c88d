package adversary

import (
	"crypto/ed25519"
	"math"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	forgeryInterval = 500 * time.Millisecond
	// distantRounds puts a block far beyond every buffer of its receiver.
	distantRounds = 1 << 30
)

var oversizedBlock = sync.OnceValue(func() *wire.PeerMessage { return wrapBlock(make([]byte, block.MaxEncodedBytes+1)) })

// peerForger sends its peers forged, replayed and oversized messages, none of which is evidence
// against it, so it keeps its status and its payloads are executed.
type peerForger struct {
	self identity

	mutex sync.Mutex
	// captured holds blocks with payload of other replicas, in order of arrival.
	captured []*block.Block
	// forgeries are sent to each peer ahead of the own block of forgeryRound.
	forgeries    []*wire.PeerMessage
	forgeryRound uint64
	forgeryTime  time.Time
	forgeryCount int
}

func newPeerForger(self identity) behavior {
	forger := &peerForger{self: self}
	return behavior{send: forger.sendForgeries, receive: forger.captureBlocks}
}

func (f *peerForger) captureBlocks(_ int, messages []*wire.PeerMessage) []*wire.PeerMessage {
	const maxCapturedCount = 64
	for _, received := range messages {
		if decoded, err := block.Decode(received.GetBlock()); err == nil && decoded.Author != f.self.Replica && len(decoded.Items) > 0 {
			f.mutex.Lock()
			// The first half is never replaced, so its replays become ever more stale.
			if len(f.captured) == maxCapturedCount {
				f.captured = append(f.captured[:maxCapturedCount/2], f.captured[maxCapturedCount/2+1:]...)
			}
			f.captured = append(f.captured, decoded)
			f.mutex.Unlock()
		}
	}
	return messages
}

func (f *peerForger) sendForgeries(next transport.Sender, peer int, message *wire.PeerMessage) {
	if own := f.self.decodeOwnBlock(message); own != nil {
		for _, forgery := range f.getForgeries(own, peer) {
			next.Send(peer, forgery)
		}
	}
	next.Send(peer, f.falsifyMessage(message))
}

func (f *peerForger) getForgeries(own *block.Block, peer int) []*wire.PeerMessage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if own.Round > f.forgeryRound && time.Since(f.forgeryTime) >= forgeryInterval {
		f.forgeryRound, f.forgeryTime = own.Round, time.Now()
		f.forgeryCount++
		f.forgeries = f.buildForgeries(own)
	}
	switch {
	case own.Round != f.forgeryRound:
		return nil
	case peer == f.forgeryCount%f.self.getReplicaCount():
		return append([]*wire.PeerMessage{oversizedBlock()}, f.forgeries...)
	}
	return f.forgeries
}

func (f *peerForger) buildForgeries(own *block.Block) []*wire.PeerMessage {
	falseNote, falseCertificate := f.buildFalseNote(own.Epoch), f.buildFalseCertificate(own)
	forgeries := []*wire.PeerMessage{
		// The node's own blocks cannot be edited without equivocating, so a block of another
		// incarnation carries the forged items. It arrives first, and honest blocks reference it.
		f.self.signVariant(own, func(draft *block.Draft) {
			draft.Incarnation++
			draft.Items = append(draft.Items, f.buildForgedItems()...)
		}),
		f.self.signVariant(own, func(draft *block.Draft) {
			draft.Author = f.forgeryCount % (f.self.getReplicaCount() + 1)
			draft.Incarnation += 2
		}),
		f.self.signVariant(own, func(draft *block.Draft) {
			draft.Round += distantRounds
		}),
		{Kind: &wire.PeerMessage_CertifiedCheckpoint{CertifiedCheckpoint: falseNote}},
		{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: &wire.SnapshotOffer{Checkpoint: falseNote}}},
		{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: &wire.CheckpointSignature{CommitIndex: math.MaxUint64}}},
		{Kind: &wire.PeerMessage_RoundCertificate{RoundCertificate: falseCertificate}},
		{Kind: &wire.PeerMessage_Acknowledgement{Acknowledgement: falseCertificate.Acknowledgements[f.forgeryCount%f.self.getReplicaCount()]}},
		{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: &wire.SyncRequest{
			Epoch: own.Epoch, FirstRound: math.MaxUint64, LastRound: math.MaxUint64, MaxBytes: math.MaxUint64,
		}}},
		{Kind: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{FirstIndex: math.MaxUint64, TreeSize: 1}}},
		{Kind: &wire.PeerMessage_SnapshotChunkRequest{SnapshotChunkRequest: &wire.SnapshotChunkRequest{Offset: math.MaxUint64}}},
		{Kind: &wire.PeerMessage_ArchiveRequest{ArchiveRequest: &wire.ArchiveRequest{FirstIndex: 1, EndIndex: math.MaxUint64}}},
		{},
	}
	if len(f.captured) > 0 {
		forgeries = append(forgeries, wrapBlock(f.captured[f.forgeryCount%len(f.captured)].Encoded))
	}
	return forgeries
}

// buildFalseCertificate certifies a nonexistent block of another replica in the round after own,
// with the own signature under every name.
func (f *peerForger) buildFalseCertificate(own *block.Block) *wire.RoundCertificate {
	var certificate block.RoundCertificate
	for signer := range f.self.getReplicaCount() {
		forged := &block.Acknowledgement{
			Epoch: own.Epoch, Round: own.Round + 1, Signer: signer, Authors: 1 << ((own.Author + 1) % f.self.getReplicaCount()), Digests: own.Digest[:],
		}
		forged.Sign(f.self.getMembership(own.Epoch), f.self.Key)
		certificate = append(certificate, forged)
	}
	return certificate.ToWire()
}

// buildFalseNote returns the checkpoint of an invented state, with the own signature under every name.
func (f *peerForger) buildFalseNote(epoch uint32) []byte {
	membership, err := f.self.Cluster.NewMembership(f.self.Committee)
	if err != nil {
		panic(err) // Loading the node's configuration has validated the committee.
	}
	invented := checkpoint.Checkpoint{Origin: membership.Origin, Size: distantRounds, Epoch: epoch, CommitIndex: distantRounds, StateLength: 1}
	signature := ed25519.Sign(f.self.Key, invented.FormatText())
	signatures := map[int][]byte{}
	for replica := range membership.GetSize() {
		signatures[replica] = signature
	}
	return checkpoint.Assemble(invented, membership, signatures)
}

// falsifyMessage claims to be far ahead, and invalidates the checkpoint signatures.
func (f *peerForger) falsifyMessage(message *wire.PeerMessage) *wire.PeerMessage {
	switch content := message.GetKind().(type) {
	case *wire.PeerMessage_Status:
		return &wire.PeerMessage{Kind: &wire.PeerMessage_Status{Status: &wire.PeerStatus{
			Epoch: content.Status.GetEpoch(), HighestRound: math.MaxUint64, CertifiedLogSize: math.MaxUint64, SnapshotCommitIndex: math.MaxUint64,
		}}}
	case *wire.PeerMessage_RecoveryReport:
		return &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryReport{RecoveryReport: &wire.RecoveryReport{
			Incarnation: content.RecoveryReport.GetIncarnation(), Epoch: content.RecoveryReport.GetEpoch(), HighestRound: math.MaxUint64,
		}}}
	case *wire.PeerMessage_CheckpointSignature:
		return &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: &wire.CheckpointSignature{
			CommitIndex: content.CheckpointSignature.GetCommitIndex(), Signature: corruptBytes(content.CheckpointSignature.GetSignature()),
		}}}
	}
	return message
}
