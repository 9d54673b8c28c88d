package clustersim

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// adversary is the behavior of one Byzantine replica. Twins share it.
type adversary struct {
	hasTwin bool
	// incarnation, unless 0, is used by every process, which makes the twins' conflicts evidence.
	incarnation uint64
	// omittedPeers is a mask of the replicas that get no message.
	omittedPeers uint64
	// blockDelay is added to every block.
	blockDelay time.Duration
	// forgesBlocks sends peers different versions of each block, with false accusations.
	forgesBlocks bool
	// falsifiesData corrupts blocks, certificates, signatures, snapshots, records and archive entries.
	falsifiesData bool
	// falsifiesStatus lies in statuses and recovery reports.
	falsifiesStatus bool
	// withholdsSubmissions keeps client batches back and submits them much later.
	withholdsSubmissions bool
	voting               votingStrategy
}

func (s *simulation) assignAdversaries() {
	// The twins of all adversaries together are what a partition needs to attempt a fork.
	isForkAttempt := s.drawChance(0.35)
	for _, index := range s.random.Perm(s.parameters.replicaCount)[:s.parameters.byzantineCount] {
		behavior := &adversary{hasTwin: true, voting: voteWithDivergent}
		if !isForkAttempt {
			behavior = s.drawAdversary()
		}
		s.machines[index].adversary = behavior
		if behavior.hasTwin {
			s.addMachine(index, s.machines[index].key).adversary = behavior
		}
		s.traceEvent("replica %d is Byzantine: %+v", index, *behavior)
	}
}

func (s *simulation) drawAdversary() *adversary {
	// A replica that also misbehaves in other ways rarely has enough votes scored to become abstaining.
	if s.drawChance(0.15) {
		return &adversary{voting: voteAgainst}
	}
	// Commits wait only for a replica whose blocks do not get it excluded.
	if s.drawChance(0.3) {
		return &adversary{voting: voteLate, forgesBlocks: s.drawChance(0.5)}
	}
	return &adversary{
		hasTwin:              s.drawChance(0.4),
		incarnation:          s.random.Uint64N(2),
		omittedPeers:         drawElement(s.random, []uint64{0, 0, 0, s.random.Uint64(), s.random.Uint64(), ^uint64(0)}),
		blockDelay:           drawElement(s.random, []time.Duration{0, 0, 0, 0, s.parameters.leaderTimeout * 9 / 10, 900 * time.Millisecond}),
		forgesBlocks:         s.drawChance(0.3),
		falsifiesData:        s.drawChance(0.5),
		falsifiesStatus:      s.drawChance(0.5),
		withholdsSubmissions: s.drawChance(0.7),
		voting:               drawElement(s.random, []votingStrategy{voteWithDivergent, voteWithDivergent, voteAgainst, voteNever, voteInvalid, voteLate}),
	}
}

// alterMessage returns what the adversary sends to receiver in place of content, or nil, and the
// delay that it adds.
func (s *simulation) alterMessage(a *adversary, receiver int, content *wire.PeerMessage) (*wire.PeerMessage, time.Duration) {
	if a.omittedPeers>>receiver&1 != 0 {
		return nil, 0
	}
	var delay time.Duration
	if content.GetBlock() != nil {
		delay = a.blockDelay
	}
	if a.falsifiesData || a.falsifiesStatus {
		original := content
		content = &wire.PeerMessage{}
		if err := content.UnmarshalVT(wire.Encode(original)); err != nil {
			panic(err)
		}
	}
	if a.falsifiesData {
		s.falsifyData(content)
	}
	if a.falsifiesStatus {
		s.falsifyStatus(content)
	}
	return content, delay
}

func (s *simulation) falsifyData(content *wire.PeerMessage) {
	switch kind := content.Kind.(type) {
	case *wire.PeerMessage_Block:
		if s.drawChance(0.1) {
			kind.Block = s.corruptBytes(kind.Block)
		}
	case *wire.PeerMessage_CheckpointSignature:
		kind.CheckpointSignature.Signature = s.corruptBytes(kind.CheckpointSignature.Signature)
	case *wire.PeerMessage_CertifiedCheckpoint:
		kind.CertifiedCheckpoint = s.corruptBytes(kind.CertifiedCheckpoint)
	case *wire.PeerMessage_Acknowledgement:
		s.falsifyAcknowledgement(kind.Acknowledgement)
	case *wire.PeerMessage_RoundCertificate:
		s.falsifyCertificate(kind.RoundCertificate)
	case *wire.PeerMessage_SyncRequest, *wire.PeerMessage_SyncResponse, *wire.PeerMessage_ConflictingHeader:
		if s.drawChance(0.3) {
			falsifyFields(content.ProtoReflect(), s.random.Uint64())
		}
	case *wire.PeerMessage_SnapshotOffer:
		if certificates := kind.SnapshotOffer.EpochCertificates; len(certificates) > 0 && s.drawChance(0.5) {
			s.corruptElement(certificates)
		} else {
			kind.SnapshotOffer.Checkpoint = s.corruptBytes(kind.SnapshotOffer.Checkpoint)
		}
	case *wire.PeerMessage_SnapshotChunk:
		kind.SnapshotChunk.Data = s.corruptBytes(kind.SnapshotChunk.Data)
	case *wire.PeerMessage_LogResponse:
		s.corruptElement(kind.LogResponse.GetRange().GetRecords())
	case *wire.PeerMessage_ArchiveResponse:
		s.corruptElement(kind.ArchiveResponse.Entries)
	}
}

func (s *simulation) falsifyAcknowledgement(acknowledgement *wire.Acknowledgement) {
	if field := drawElement(s.random, []*[]byte{&acknowledgement.Digests, &acknowledgement.Signature}); s.drawChance(0.3) {
		*field = s.corruptBytes(*field)
	}
}

// falsifyCertificate corrupts one acknowledgement, or makes all of them name nonexistent blocks.
func (s *simulation) falsifyCertificate(certificate *wire.RoundCertificate) {
	if s.drawChance(0.5) {
		s.falsifyAcknowledgement(drawElement(s.random, certificate.Acknowledgements))
		return
	}
	for _, acknowledgement := range certificate.Acknowledgements {
		clear(acknowledgement.Digests)
	}
}

func (s *simulation) falsifyStatus(content *wire.PeerMessage) {
	switch kind := content.Kind.(type) {
	case *wire.PeerMessage_Status:
		status := kind.Status
		status.Epoch, status.RetainedEpoch = uint32(s.falsifyNumber(uint64(status.Epoch))), uint32(s.falsifyNumber(uint64(status.RetainedEpoch)))
		for _, field := range []*uint64{&status.HighestRound, &status.CertifiedLogSize, &status.SnapshotCommitIndex, &status.RetainedRound} {
			*field = s.falsifyNumber(*field)
		}
	case *wire.PeerMessage_RecoveryReport:
		report := kind.RecoveryReport
		report.HighestRound = s.falsifyNumber(report.HighestRound)
		for _, acknowledgement := range report.GetCertificate().GetAcknowledgements() {
			acknowledgement.Round = report.HighestRound
		}
		if report.RequesterHeader != nil && s.drawChance(0.5) {
			report.RequesterHeader.Round += 1000
		} else {
			report.RequesterHeader = nil
		}
	}
}

func (s *simulation) falsifyNumber(actual uint64) uint64 {
	return drawElement(s.random, []uint64{0, actual, actual + 1, actual + 1000, ^uint64(0)})
}

// corruptBytes flips one bit of data in place, or truncates it.
func (s *simulation) corruptBytes(data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	index := s.random.IntN(len(data))
	if s.drawChance(0.2) {
		return data[:index]
	}
	data[index] ^= 1 << s.random.IntN(8)
	return data
}

func (s *simulation) corruptElement(elements [][]byte) {
	if len(elements) > 0 {
		index := s.random.IntN(len(elements))
		elements[index] = s.corruptBytes(elements[index])
	}
}
