package epochchain

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// firstRulesVersionWithStateDigest is the version with which the release that added LossAcceptance.StateDigest creates clusters.
const firstRulesVersionWithStateDigest = 4

// ErrRetiredSigners means that a certified key change had ended the epoch whose keys have signed a loss acceptance.
var ErrRetiredSigners = errors.New("the loss acceptance is signed with the keys of an epoch that had already ended")

// AcceptLoss returns the chain of the generation that the encoded acceptance starts, without the
// void epochs after minEpoch. It returns c itself if encoded is empty, invalid or not newer.
func (c *Chain) AcceptLoss(encoded []byte, minEpoch uint32) (*Chain, error) {
	next, proven, err := c.deriveGeneration(encoded, minEpoch)
	if next != c && c.hasEndedEpoch(proven, next.GetGeneration()) {
		return c, ErrRetiredSigners
	}
	return next, err
}

// CheckAcceptanceForm fails if acceptance is older than rulesVersion, which was active before its generation. Such an
// acceptance was withheld while the log continued, because its endorsements bound no replica.
func CheckAcceptanceForm(acceptance *checkpoint.LossAcceptance, rulesVersion uint32) error {
	if rulesVersion >= firstRulesVersionWithStateDigest && len(acceptance.StateDigest) == 0 {
		return errors.New("the loss acceptance has no state_digest")
	}
	return nil
}

// RestoreAcceptance is AcceptLoss for an acceptance that the caller has adopted before.
func (c *Chain) RestoreAcceptance(encoded []byte, minEpoch uint32) (*Chain, error) {
	next, _, err := c.deriveGeneration(encoded, minEpoch)
	return next, err
}

// hasEndedEpoch reports whether c extends other with an epoch that was certified before generation.
func (c *Chain) hasEndedEpoch(other *Chain, generation uint32) bool {
	epoch := other.GetMembership().Epoch
	if epoch >= c.GetMembership().Epoch || !slices.EqualFunc(c.ListEpochDigests(epoch), other.ListEpochDigests(epoch), bytes.Equal) {
		return false
	}
	signed, _ := checkpoint.ParseUnverified([]byte(c.Certificates[epoch].Checkpoint)) // appendEpoch has verified it.
	return signed.Generation < generation
}

func (c *Chain) deriveGeneration(encoded []byte, minEpoch uint32) (next, proven *Chain, err error) {
	if len(encoded) == 0 || bytes.Equal(encoded, c.EncodedAcceptance) {
		return c, nil, nil
	}
	acceptance, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil || acceptance.Generation <= c.GetGeneration() {
		return c, nil, err
	}
	if acceptance.IsRehearsal && !c.GetMembership().IsRehearsal {
		return c, nil, errors.New(`the loss acceptance is that of a rehearsal, and cluster.json lacks "rehearsal": true`)
	}
	if err := CheckAcceptanceForm(acceptance, c.initialRulesVersion); err != nil {
		return c, nil, err
	}
	if proven, err = c.ProveSigners(acceptance); err != nil {
		return c, nil, err
	}
	if err := acceptance.VerifyAdminSignatures(proven.GetMembership()); err != nil {
		return c, nil, err
	}
	if err := acceptance.VerifyEndorsements(proven.GetMembership()); err != nil {
		return c, nil, err
	}
	next = &Chain{Acceptance: acceptance, EncodedAcceptance: acceptance.Encode(), initialRulesVersion: c.initialRulesVersion}
	epoch := min(int(minEpoch), len(c.Certificates))
	for epoch < len(c.Certificates) && !next.isVoid(epoch, &c.Certificates[epoch]) {
		epoch++
	}
	next.memberships, next.Certificates, next.EncodedCertificates = c.memberships[:epoch+1], c.Certificates[:epoch], c.EncodedCertificates[:epoch]
	next, _ = next.Extend(0, proven.EncodedCertificates) // This fails only after a void epoch up to minEpoch, which halts the caller.
	return next, proven, nil
}

// ProveSigners returns the chain of the epoch certificates in acceptance, whose last membership must sign it.
func (c *Chain) ProveSigners(acceptance *checkpoint.LossAcceptance) (proven *Chain, err error) {
	proven = &Chain{memberships: c.memberships[:1]}
	for index, encoded := range acceptance.EpochCertificates {
		if proven, err = proven.appendEpoch(encoded); err != nil {
			return nil, fmt.Errorf("epoch_certificates[%d] of the loss acceptance: %w", index, err)
		}
	}
	return proven, nil
}

// DraftAcceptance returns the acceptance of the log that a halted node describes, without a generation, revoked
// client keys or an expiry. It keeps every epoch that the node proves. It returns nil if state describes no such log.
func (c *Chain) DraftAcceptance(state *wire.HistoryState) *checkpoint.LossAcceptance {
	if state.GetProblem() == "" || len(state.LogRoot) != sha256.Size || len(state.StateDigest) != sha256.Size {
		return nil
	}
	draft := &checkpoint.LossAcceptance{
		Origin: c.GetMembership().Origin, CommitIndex: state.CommitIndex, Size: state.LogSize, Root: [32]byte(state.LogRoot), StateDigest: state.StateDigest,
		IsRehearsal: c.GetMembership().IsRehearsal,
	}
	for _, certificate := range state.EpochCertificates {
		draft.EpochCertificates = append(draft.EpochCertificates, certificate)
	}
	proven, err := c.ProveSigners(draft)
	if err != nil {
		return nil
	}
	for index, canonical := range proven.EncodedCertificates {
		draft.EpochCertificates[index] = canonical
	}
	draft.EpochDigests = proven.ListEpochDigests(proven.GetMembership().Epoch)
	draft.VoidRecordCount = c.countVoidRecords(state)
	return draft
}

// MayEndorse reports whether the earlier endorsement of the node that has sent state allows it to endorse acceptance.
// Each generation thus has at most one acceptance with the endorsements of a quorum.
func MayEndorse(state *wire.HistoryState, acceptance *checkpoint.LossAcceptance) bool {
	return state.GetEndorsedGeneration() < acceptance.Generation || bytes.Equal(state.GetEndorsedDigest(), acceptance.ComputeDigest())
}
