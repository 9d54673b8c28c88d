// Package epochchain decides which checkpoints of a committee are valid. It follows the certified
// key changes from cluster.json, and the log generation that the admin has signed. Nodes and
// clients share it.
package epochchain

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/verify"
)

// ErrLaterGeneration means that a checkpoint needs a loss acceptance that the chain lacks.
var ErrLaterGeneration = errors.New("the checkpoint is of a later log generation")

// Chain is the verified sequence of a committee's memberships in one log generation. It is
// immutable, so goroutines can share it; Extend and AcceptLoss return a new one.
type Chain struct {
	// Certificates[e] proves the record that began epoch e+1. EncodedCertificates[e] is its JSON.
	Certificates        []verify.Certificate
	EncodedCertificates [][]byte
	// Acceptance started the generation, and EncodedAcceptance is its JSON. Both are nil in generation 0.
	Acceptance        *checkpoint.LossAcceptance
	EncodedAcceptance []byte

	// memberships is indexed by epoch.
	memberships []*cluster.Membership
	// prefixDigests is indexed by epoch, and covers the records of all epochs up to it.
	prefixDigests [][sha256.Size]byte
	// isAcceptanceUnproven holds until the chain has the epochs that Acceptance omits. It verifies no note until then.
	isAcceptanceUnproven bool
	// initialRulesVersion is the rules_version of cluster.json.
	initialRulesVersion uint32
}

// New returns the chain of committee in epoch 0 and generation 0.
func New(config *cluster.Config, committee int) (*Chain, error) {
	genesis, err := config.NewMembership(committee)
	if err != nil {
		return nil, err
	}
	return &Chain{memberships: []*cluster.Membership{genesis}, prefixDigests: make([][sha256.Size]byte, 1), initialRulesVersion: config.RulesVersion}, nil
}

// GetMembership returns the membership of the newest epoch.
func (c *Chain) GetMembership() *cluster.Membership { return c.memberships[len(c.memberships)-1] }

// FindMembership returns the membership of epoch, or nil if the chain does not reach it.
func (c *Chain) FindMembership(epoch uint32) *cluster.Membership {
	if epoch > c.GetMembership().Epoch {
		return nil
	}
	return c.memberships[epoch]
}

// GetGeneration returns the log generation, which is 0 until the admin accepts a loss.
func (c *Chain) GetGeneration() uint32 {
	if c.Acceptance == nil {
		return 0
	}
	return c.Acceptance.Generation
}

// GetEpoch returns the newest epoch.
func (c *Chain) GetEpoch() uint32 { return uint32(len(c.Certificates)) }

// ShareEpochs spares verifier the check of the chain's certificates.
func (c *Chain) ShareEpochs(verifier *verify.Verifier) {
	verifier.AdoptEpochs(c.Certificates, c.memberships)
}

// ListEpochDigests returns the SHA-256 digest of the record of each epoch after knownEpoch, up to lastEpoch.
func (c *Chain) ListEpochDigests(knownEpoch, lastEpoch uint32) [][]byte {
	var digests [][]byte
	for index := knownEpoch; index < min(lastEpoch, c.GetEpoch()); index++ {
		digest := sha256.Sum256(c.Certificates[index].Record)
		digests = append(digests, digest[:])
	}
	return digests
}

// VerifyNote returns the checkpoint in signedNote if it is of the chain's generation and a quorum
// of its epoch has signed it.
func (c *Chain) VerifyNote(signedNote []byte) (checkpoint.Checkpoint, error) {
	asserted, err := checkpoint.ParseUnverified(signedNote)
	membership := c.FindMembership(asserted.Epoch)
	switch {
	case err != nil:
	case asserted.Generation > c.GetGeneration():
		err = ErrLaterGeneration
	case asserted.Generation < c.GetGeneration():
		err = fmt.Errorf("the checkpoint is of log generation %d, which generation %d has replaced", asserted.Generation, c.GetGeneration())
	case c.isAcceptanceUnproven:
		err = fmt.Errorf("the loss acceptance of generation %d needs the first %d epochs, which are not proven", c.GetGeneration(), c.Acceptance.EpochOffset)
	case membership == nil:
		err = fmt.Errorf("the checkpoint is of epoch %d, whose keys are not proven", asserted.Epoch)
	default:
		return checkpoint.Verify(signedNote, membership)
	}
	return checkpoint.Checkpoint{}, err
}

// PrecedesGeneration reports whether signed is of an earlier generation and not beyond the accepted commit.
func (c *Chain) PrecedesGeneration(signed checkpoint.Checkpoint) bool {
	return signed.Generation < c.GetGeneration() && signed.CommitIndex <= c.Acceptance.CommitIndex && signed.Size <= c.Acceptance.Size
}

// VerifySnapshotNote is VerifyNote that also accepts a checkpoint for which PrecedesGeneration holds. A backup
// from before the accepted loss has no other. Such a checkpoint may be of the discarded side of a fork.
func (c *Chain) VerifySnapshotNote(signedNote []byte) (checkpoint.Checkpoint, error) {
	asserted, err := checkpoint.ParseUnverified(signedNote)
	if membership := c.FindMembership(asserted.Epoch); err == nil && membership != nil && !c.isAcceptanceUnproven && c.PrecedesGeneration(asserted) {
		return checkpoint.Verify(signedNote, membership)
	}
	return c.VerifyNote(signedNote)
}

// Extend appends the JSON certificates of the epochs after knownEpoch, except those that the chain
// already has or that an accepted loss has voided. With an error it returns the chain up to the
// first invalid certificate. It returns c itself if nothing is appended.
func (c *Chain) Extend(knownEpoch uint32, encodedCertificates [][]byte) (*Chain, error) {
	extended := c.copyPrefix(c.GetEpoch())
	for offset, encoded := range encodedCertificates {
		if int(knownEpoch)+offset != len(c.Certificates) {
			continue
		}
		next, err := extended.appendEpoch(encoded)
		if err == nil && next.isAcceptanceUnproven && next.GetEpoch() == next.Acceptance.EpochOffset {
			next, err = next.proveAcceptance()
		}
		if err != nil {
			return c, fmt.Errorf("certificate of epoch %d: %w", len(c.memberships), err)
		}
		if next != extended {
			c, extended = next, next
		}
	}
	return c, nil
}

// copyPrefix returns the chain up to lastEpoch. Its slices have no spare capacity, so the caller may pass it to appendEpoch.
func (c *Chain) copyPrefix(lastEpoch uint32) *Chain {
	prefix := *c
	prefix.Certificates, prefix.EncodedCertificates = slices.Clip(c.Certificates[:lastEpoch]), slices.Clip(c.EncodedCertificates[:lastEpoch])
	prefix.memberships, prefix.prefixDigests = slices.Clip(c.memberships[:lastEpoch+1]), slices.Clip(c.prefixDigests[:lastEpoch+1])
	return &prefix
}

// appendEpoch writes to the spare capacity of c, which therefore must not be shared yet.
func (c *Chain) appendEpoch(encoded []byte) (*Chain, error) {
	var certificate verify.Certificate
	if err := jsonbound.Unmarshal(encoded, &certificate); err != nil {
		return nil, err
	}
	if c.isVoid(c.GetEpoch(), &certificate) {
		return c, nil
	}
	membership, err := verify.AdvanceEpoch(c.GetMembership(), &certificate)
	if err != nil {
		return nil, err
	}
	// The sender's encoding may hold line breaks or padding, which nothing above has verified.
	certificate.Epochs = nil
	if encoded, err = json.Marshal(certificate); err != nil {
		return nil, err
	}
	extended := *c
	extended.memberships = append(extended.memberships, membership)
	extended.Certificates = append(extended.Certificates, certificate)
	extended.EncodedCertificates = append(extended.EncodedCertificates, encoded)
	extended.prefixDigests = append(extended.prefixDigests, sha256.Sum256(slices.Concat(c.prefixDigests[c.GetEpoch()][:], certificate.Record)))
	return &extended, extended.checkLastPredecessor()
}

// isVoid reports whether certificate, which ends endedEpoch, is of an earlier generation and proves
// a record that the current generation has not inherited. The epochs that the acceptance omits are compared together.
func (c *Chain) isVoid(endedEpoch uint32, certificate *verify.Certificate) bool {
	signed, err := checkpoint.ParseUnverified([]byte(certificate.Checkpoint))
	if err != nil || signed.Generation >= c.GetGeneration() || endedEpoch < c.Acceptance.EpochOffset {
		return false
	}
	digest := sha256.Sum256(certificate.Record)
	return endedEpoch >= c.Acceptance.GetLastKeptEpoch() || !bytes.Equal(c.Acceptance.EpochDigests[endedEpoch-c.Acceptance.EpochOffset], digest[:])
}
