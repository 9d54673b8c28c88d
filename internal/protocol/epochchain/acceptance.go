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

// ErrEpochsMissing means that a proof continues from a later epoch than the chain's. It can be repeated after further pages.
var ErrEpochsMissing = errors.New("earlier epoch certificates are missing")

var errOtherEpochs = errors.New("the loss acceptance continues other epochs than the known ones, which are from the other side of a fork; " +
	`follow "Repair a fork" in docs/guides/runbooks.md, which moves epochs-*.jsonl away`)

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

// RestoreAcceptance is AcceptLoss for an acceptance that the caller has adopted before. If c lacks the epochs that it
// omits, the result verifies no note until Extend has appended them.
func (c *Chain) RestoreAcceptance(encoded []byte, minEpoch uint32) (*Chain, error) {
	next, _, err := c.deriveGeneration(encoded, minEpoch)
	switch {
	case errors.Is(err, ErrEpochsMissing):
		next = c.copyPrefix(c.GetEpoch())
	case errors.Is(err, errOtherEpochs):
		next = c.copyPrefix(min(minEpoch, c.GetEpoch()))
	default:
		return next, err
	}
	next.Acceptance, _ = checkpoint.ParseLossAcceptance(encoded) // deriveGeneration has parsed it.
	next.EncodedAcceptance, next.isAcceptanceUnproven = next.Acceptance.Encode(), true
	return next, nil
}

// proveAcceptance completes RestoreAcceptance, once c ends with the last epoch that the acceptance omits.
func (c *Chain) proveAcceptance() (*Chain, error) {
	next, _, err := c.copyInitialGeneration(c.GetEpoch()).deriveGeneration(c.EncodedAcceptance, 0)
	return next, err
}

// copyInitialGeneration is copyPrefix without the acceptance, so that no epoch is void.
func (c *Chain) copyInitialGeneration(lastEpoch uint32) *Chain {
	prefix := c.copyPrefix(lastEpoch)
	prefix.Acceptance, prefix.EncodedAcceptance, prefix.isAcceptanceUnproven = nil, nil, false
	return prefix
}

// HasKeptEpochs reports whether the chain begins with the epochs that its acceptance keeps.
func (c *Chain) HasKeptEpochs() bool {
	digests := c.ListEpochDigests(c.Acceptance.EpochOffset, c.Acceptance.GetLastKeptEpoch())
	return !c.isAcceptanceUnproven && slices.EqualFunc(digests, c.Acceptance.EpochDigests, bytes.Equal)
}

// hasEndedEpoch reports whether c extends other with an epoch that was certified before generation.
func (c *Chain) hasEndedEpoch(other *Chain, generation uint32) bool {
	epoch := other.GetEpoch()
	if epoch >= c.GetEpoch() || c.prefixDigests[epoch] != other.prefixDigests[epoch] {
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
	generation := &Chain{Acceptance: acceptance}
	epoch := min(minEpoch, c.GetEpoch())
	for epoch < c.GetEpoch() && !generation.isVoid(epoch, &c.Certificates[epoch]) {
		epoch++
	}
	next = c.copyInitialGeneration(epoch)
	next.Acceptance, next.EncodedAcceptance = acceptance, acceptance.Encode()
	next, _ = next.Extend(0, proven.EncodedCertificates) // This fails only after a void epoch up to minEpoch, which halts the caller.
	return next, proven, nil
}

// ProveSigners returns the chain of the epoch certificates in acceptance, whose last membership must sign it.
// c supplies the epochs that acceptance omits.
func (c *Chain) ProveSigners(acceptance *checkpoint.LossAcceptance) (proven *Chain, err error) {
	switch offset := acceptance.EpochOffset; {
	case acceptance.Origin != c.GetMembership().Origin:
		return nil, errors.New("the loss acceptance is not for committee " + c.GetMembership().Origin)
	case offset > c.GetEpoch():
		return nil, fmt.Errorf("the loss acceptance continues from epoch %d: %w", offset, ErrEpochsMissing)
	case offset > 0 && !bytes.Equal(acceptance.OmittedEpochsDigest, c.prefixDigests[offset][:]):
		return nil, errOtherEpochs
	}
	proven = c.copyInitialGeneration(acceptance.EpochOffset)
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
	proven, err := c.copyInitialGeneration(min(state.EpochOffset, c.GetEpoch())).Extend(state.EpochOffset, state.EpochCertificates)
	if err != nil || proven.GetEpoch() < state.Epoch {
		return nil
	}
	newest := proven.SelectNewestPage()
	if draft.EpochOffset = newest.Offset; newest.Offset > 0 {
		draft.OmittedEpochsDigest = slices.Clone(proven.prefixDigests[newest.Offset][:])
	}
	for _, canonical := range newest.Certificates {
		draft.EpochCertificates = append(draft.EpochCertificates, canonical)
	}
	draft.EpochDigests = proven.ListEpochDigests(newest.Offset, proven.GetEpoch())
	draft.VoidRecordCount = c.countVoidRecords(state)
	return draft
}

// MayEndorse reports whether the earlier endorsement of the node that has sent state allows it to endorse acceptance.
// Each generation thus has at most one acceptance with the endorsements of a quorum.
func MayEndorse(state *wire.HistoryState, acceptance *checkpoint.LossAcceptance) bool {
	return state.GetEndorsedGeneration() < acceptance.Generation || bytes.Equal(state.GetEndorsedDigest(), acceptance.ComputeDigest())
}
