package replica

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Inbound is a peer's message after the checks that need no replica state.
type Inbound struct {
	Content *wire.PeerMessage
	// Block is set if Content is a block.
	Block *block.Block
	// ProofError is set if a loss acceptance or an epoch certificate was invalid, and so is missing from Content.
	ProofError error
}

// Decode hashes and verifies a message that has passed wire.CheckBounds, and reports false if it must be dropped.
// It may run concurrently with every other method, which keeps this work outside the host's lock.
func (r *Replica) Decode(content *wire.PeerMessage) (Inbound, bool) {
	chain := r.epochs.GetChain()
	switch kind := content.GetKind().(type) {
	case *wire.PeerMessage_ConflictingHeader:
		membership := chain.FindMembership(kind.ConflictingHeader.GetEpoch())
		if membership == nil {
			return Inbound{}, false
		}
		_, err := block.VerifyHeader(kind.ConflictingHeader, membership)
		return Inbound{Content: content}, err == nil
	case *wire.PeerMessage_Block:
		decoded, err := block.Decode(kind.Block)
		if err != nil {
			return Inbound{}, false
		}
		if membership := chain.FindMembership(decoded.Epoch); membership == nil || decoded.Verify(membership) != nil {
			return Inbound{}, false
		}
		return Inbound{Content: content, Block: decoded}, true
	case *wire.PeerMessage_HistoryReport:
		report := proto.CloneOf(cmp.Or(kind.HistoryReport, &wire.HistoryReport{}))
		page := epochchain.GetReportedPage(report)
		acceptance, certificates, err := selectValidProofs(chain, report.LossAcceptance, page)
		// The sender may know a checkpoint of an epoch beyond the page.
		if err == nil && len(page.Certificates) > 0 && page.GetLastEpoch() < uint64(report.Epoch) {
			err = epochchain.ErrEpochsMissing
		}
		if report.LossAcceptance, report.EpochCertificates = acceptance, certificates; report.EpochOffset != nil {
			report.EpochOffset = new(uint32(0))
		}
		if err != nil {
			report.Checkpoints = nil
			if note := chain.FindForkNote(page); note != nil {
				report.Checkpoints = [][]byte{note}
			}
		}
		return Inbound{Content: wrapHistoryReport(report), ProofError: err}, true
	case *wire.PeerMessage_SnapshotOffer:
		_, certificates, err := selectValidProofs(chain, nil, epochchain.Page{Offset: kind.SnapshotOffer.GetEpochOffset(), Certificates: kind.SnapshotOffer.GetEpochCertificates()})
		offer := &wire.SnapshotOffer{Checkpoint: kind.SnapshotOffer.GetCheckpoint(), EpochCertificates: certificates}
		return Inbound{Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotOffer{SnapshotOffer: offer}}, ProofError: err}, true
	}
	return Inbound{Content: content}, true
}

// selectValidProofs returns the canonical encodings of a loss acceptance and of the epoch certificates from epoch 1,
// each only if it is valid and adds to chain. The state machine thus decodes no JSON whose bytes a peer has chosen.
// The error is epochchain.ErrEpochsMissing only if nothing is invalid.
func selectValidProofs(chain *epochchain.Chain, acceptance []byte, page epochchain.Page) (validAcceptance []byte, validCertificates [][]byte, err error) {
	accepted, acceptanceErr := chain.AcceptLoss(acceptance, 0)
	if accepted != chain {
		validAcceptance = accepted.EncodedAcceptance
	}
	extended, certificateErr := accepted.Extend(page.Offset, page.Certificates)
	if extended != accepted {
		validCertificates = extended.EncodedCertificates
	}
	switch {
	case certificateErr != nil && errors.Is(acceptanceErr, epochchain.ErrEpochsMissing):
		acceptanceErr = nil
	case acceptanceErr == nil && page.Offset > extended.GetEpoch():
		certificateErr = epochchain.ErrEpochsMissing
	}
	return validAcceptance, validCertificates, errors.Join(acceptanceErr, certificateErr)
}

func wrapHistoryReport(report *wire.HistoryReport) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_HistoryReport{HistoryReport: report}}
}
