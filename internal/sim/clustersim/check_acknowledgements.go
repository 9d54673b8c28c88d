package clustersim

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// slotKey identifies the slot of one author in one round.
type slotKey struct {
	epochRound
	author int
}

// acknowledgedBlock is one block of a slot, with the honest machines that have acknowledged it.
type acknowledgedBlock struct {
	digest  [32]byte
	holders []holder
	// certificateSigners holds the honest replicas that have sent their own acknowledgement in a certificate.
	certificateSigners replicaset.Set
}

// holder is a machine that held a block durably at time.
type holder struct {
	machine *machine
	time    time.Duration
}

func (b *acknowledgedBlock) findHolder(m *machine) *holder {
	for index := range b.holders {
		if b.holders[index].machine == m {
			return &b.holders[index]
		}
	}
	return nil
}

func (h *signatureHistory) findAcknowledged(slot slotKey, digest [32]byte) *acknowledgedBlock {
	for _, candidate := range h.acknowledged[slot] {
		if candidate.digest == digest {
			return candidate
		}
	}
	added := &acknowledgedBlock{digest: digest}
	h.acknowledged[slot] = append(h.acknowledged[slot], added)
	return added
}

// countOtherSigners counts the holders and the certificate signers of b, except for m.
func (b *acknowledgedBlock) countOtherSigners(m *machine) int {
	signers := b.certificateSigners
	for _, earlier := range b.holders {
		signers.Add(earlier.machine.index)
	}
	signers.Remove(m.index)
	return signers.Count()
}

// isCertifiable reports whether the Byzantine replicas could complete a certificate of b.
func (s *simulation) isCertifiable(b *acknowledgedBlock, epoch uint32) bool {
	return s.canCompleteQuorum(len(b.holders), epoch)
}

// canCompleteQuorum reports whether signerCount honest replicas and the Byzantine ones are a quorum.
func (s *simulation) canCompleteQuorum(signerCount int, epoch uint32) bool {
	var byzantine replicaset.Set
	for _, m := range s.machines {
		if m.adversary != nil && s.log.memberships[epoch].GetVoterKey(m.index).Equal(m.key.Public()) {
			byzantine.Add(m.index)
		}
	}
	return signerCount+byzantine.Count() >= computeQuorum(s.getVoters(epoch))
}

// recordCertifyingAcknowledgements records m as a signer of each block that its own signature in message
// helps to certify. After a crash between the fsync and the broadcast, that signature is sent only there.
func (s *simulation) recordCertifyingAcknowledgements(m *machine, message *wire.RoundCertificate) {
	certificate := requireValue(block.ParseRoundCertificate(message, s.getIndexCount()))
	epoch := certificate[0].Epoch
	if !s.log.memberships[epoch].GetVoterKey(m.index).Equal(m.key.Public()) {
		return
	}
	for _, reference := range certificate.ListCertified(computeQuorum(s.getVoters(epoch))) {
		isOwn := func(a *block.Acknowledgement) bool { return a.Signer == m.index && a.CoversBlock(reference) }
		if slices.ContainsFunc(certificate, isOwn) {
			certified := s.signed.findAcknowledged(slotKey{epochRound{epoch, reference.Round}, reference.Author}, reference.Digest)
			certified.certificateSigners.Add(m.index)
		}
	}
}

// checkAcknowledgement checks the causes of a fork, which appear in far more runs than a fork does.
func (s *simulation) checkAcknowledgement(p *process, message *wire.Acknowledgement) {
	m, sent := p.machine, requireValue(block.ParseAcknowledgement(message, s.getIndexCount()))
	for author := range sent.Authors.All() {
		slot := slotKey{epochRound{sent.Epoch, sent.Round}, author}
		current := s.signed.findAcknowledged(slot, sent.GetReference(author).Digest)
		if current.findHolder(m) != nil {
			continue
		}
		s.checkDurability(p, "acknowledgement")
		wasCertifiable := len(s.signed.acknowledged[slot]) > 1 && s.canCompleteQuorum(current.countOtherSigners(m), sent.Epoch)
		current.holders = append(current.holders, holder{m, s.now})
		for _, other := range s.signed.acknowledged[slot] {
			if other == current {
				continue
			}
			s.countCoverage(CoverageSplitSlot, 1)
			if earlier := other.findHolder(m); earlier != nil && m.lossTime < earlier.time && !wasCertifiable {
				s.failCheck(CheckAcknowledgement, "%v acknowledges two blocks of %+v without a disk loss", m, slot)
			}
			if !s.exceedsFaultLimit && s.isCertifiable(current, sent.Epoch) && s.isCertifiable(other, sent.Epoch) {
				s.failCheck(CheckAcknowledgement, "%v makes a second block of %+v certifiable", m, slot)
			}
		}
	}
}
