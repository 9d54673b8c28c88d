package checkpoint

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

const (
	// RoundsPerGeneration separates the DAGs of two log generations. The blocks and acknowledgements
	// of the lost rounds still have valid signatures, so no epoch of a new generation reuses those rounds.
	// Generation 0 has two ranges, because the migration from format 1 also starts a new DAG.
	RoundsPerGeneration = 1 << 40
	// MaxGeneration keeps every round below 2^53.
	MaxGeneration = 1<<13 - 2
	// maxLossAcceptanceBytes has space for all signatures and the certificates of the newest epochs.
	maxLossAcceptanceBytes = 512 << 10
)

// The roles in which a key signs a loss acceptance.
const (
	adminRole   = "admin"
	replicaRole = "replica"
)

// LossAcceptance is the admin's statement that a committee continues from one commit, although a
// quorum has certified records that the log of this commit lacks. It starts a new generation of
// the log. Nodes and clients that hold it ignore the checkpoints of all earlier generations.
//
// It takes effect only with the endorsements of a quorum of the keys that the new generation has, which can
// therefore run. An honest replica endorses it only before Expiry and while it has halted at that commit, and then
// signs nothing more in an earlier generation. An acceptance that is withheld thus cannot void a later log.
type LossAcceptance struct {
	Origin     string `json:"origin"`
	Generation uint32 `json:"generation"`
	// IsRehearsal means that a copy of the cluster has signed it, for which alone it is valid.
	IsRehearsal bool `json:"rehearsal,omitzero"`
	// SkippedGenerationCount is the number of generations between that of the commit at CommitIndex and Generation.
	SkippedGenerationCount uint32 `json:"skipped_generation_count,omitzero"`
	// CommitIndex is the last commit that the generation inherits. Size and Root describe its log.
	CommitIndex uint64   `json:"commit_index"`
	Size        uint64   `json:"log_size"`
	Root        [32]byte `json:"log_root"`
	// StateDigest is the SHA-256 digest of the ledger's snapshot at that commit. An acceptance of an earlier
	// release has none, and needs only f+1 endorsements.
	StateDigest []byte `json:"state_digest,omitempty"`
	// DiscardsAttempts discards the open attempts, as records beyond the commit always do, because the nodes have lost their claims.
	DiscardsAttempts bool `json:"discards_attempts,omitzero"`
	// RevokedClientKeys holds the public keys that stay revoked even if their revocation is among the lost records.
	RevokedClientKeys [][]byte `json:"revoked_client_keys,omitempty"`
	// EarlierLosses lists the acceptances before this one, oldest first. No draft sets it, but the signatures of a stored acceptance may cover it.
	EarlierLosses []EarlierLoss `json:"earlier_losses,omitempty"`
	// VoidRecordCount is the number of records at the end of the log that an earlier accepted loss may have voided.
	VoidRecordCount uint64 `json:"void_record_count,omitzero"`
	// EpochOffset is the number of the first epochs, which the generation keeps and only OmittedEpochsDigest names.
	// A reader needs their certificates from another source.
	EpochOffset         uint32 `json:"epoch_offset,omitzero"`
	OmittedEpochsDigest []byte `json:"omitted_epochs_digest,omitempty"`
	// EpochDigests holds the SHA-256 digest of each further epoch record that the generation keeps. It
	// appends those that its log lacks. Any other key change of an earlier generation is void.
	EpochDigests [][]byte                 `json:"epoch_digests"`
	Expiry       time.Time                `json:"expiry"`
	Signatures   []cluster.AdminSignature `json:"signatures"`
	// EpochCertificates, of the epochs after EpochOffset, prove the keys of the admins and of the endorsing replicas. They
	// may include epochs that the acceptance voids. Endorsements is indexed by replica.
	EpochCertificates []jsontext.Value `json:"epoch_certificates,omitempty"`
	Endorsements      [][]byte         `json:"endorsements,omitempty"`
}

// EarlierLoss states that Generation has voided the records of all earlier generations from index InheritedSize on.
type EarlierLoss struct {
	Generation    uint32 `json:"generation"`
	InheritedSize uint64 `json:"inherited_size"`
}

// GetInheritedSize returns the number of kept records that provably no earlier loss has voided.
func (a *LossAcceptance) GetInheritedSize() uint64 { return a.Size - a.VoidRecordCount }

// DescribeUndecidedClaims tells an operator what becomes of the attempts without a decision. Kept records beyond
// the commit discard them too, which the acceptance alone does not show.
func (a *LossAcceptance) DescribeUndecidedClaims() string {
	verb := "may discard"
	if a.DiscardsAttempts {
		verb = "discards"
	}
	return "the loss " + verb + " the undecided attempts, so clients must submit those claims again"
}

// GetLastKeptEpoch returns the epoch in which the generation starts.
func (a *LossAcceptance) GetLastKeptEpoch() uint32 {
	return a.EpochOffset + uint32(len(a.EpochDigests))
}

// SetGeneration makes the acceptance start generation from a commit of inheritedGeneration.
func (a *LossAcceptance) SetGeneration(generation, inheritedGeneration uint32) {
	a.Generation, a.SkippedGenerationCount = generation, generation-min(generation, inheritedGeneration+1)
}

// GetInheritedGeneration returns the generation that ends at CommitIndex.
func (a *LossAcceptance) GetInheritedGeneration() uint32 {
	return a.Generation - 1 - a.SkippedGenerationCount
}

// ParseLossAcceptance decodes the result of Encode. It checks no signature.
func ParseLossAcceptance(encoded []byte) (*LossAcceptance, error) {
	if len(encoded) > maxLossAcceptanceBytes {
		return nil, fmt.Errorf("the loss acceptance has %d bytes; the limit is %d", len(encoded), maxLossAcceptanceBytes)
	}
	var acceptance LossAcceptance
	if err := jsonbound.Unmarshal(encoded, &acceptance, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("not a loss acceptance: %w", err)
	}
	if acceptance.Generation == 0 || acceptance.Generation > MaxGeneration {
		return nil, fmt.Errorf("generation is %d; it must be from 1 to %d", acceptance.Generation, MaxGeneration)
	}
	return &acceptance, nil
}

// Encode returns the acceptance as one line of JSON.
func (a *LossAcceptance) Encode() []byte {
	encoded, err := json.Marshal(a)
	if err != nil {
		panic(err) // Only invalid UTF-8 can fail, and an origin is ASCII or was decoded from JSON.
	}
	return encoded
}

// AddSignature signs the acceptance with an admin key, unless that key has already signed it.
func (a *LossAcceptance) AddSignature(key ed25519.PrivateKey) {
	publicKey := signing.GetPublicKey(key)
	if !slices.ContainsFunc(a.Signatures, func(signature cluster.AdminSignature) bool { return publicKey.Equal(signature.PublicKey) }) {
		a.Signatures = append(a.Signatures, cluster.AdminSignature{PublicKey: publicKey, Signature: signing.SignMessage(key, a.buildMessage(adminRole))})
	}
}

// VerifyAdminSignatures returns nil if the required number of the admins of membership have signed.
func (a *LossAcceptance) VerifyAdminSignatures(membership *cluster.Membership) error {
	if a.Origin != membership.Origin {
		return errors.New("the loss acceptance is not for committee " + membership.Origin)
	}
	if err := membership.Admins.VerifySignatures(a.buildMessage(adminRole), a.Signatures); err != nil {
		return fmt.Errorf("loss acceptance of generation %d: %w", a.Generation, err)
	}
	return nil
}

// SignEndorsement returns the endorsement of the replica that has key.
func (a *LossAcceptance) SignEndorsement(key ed25519.PrivateKey) []byte {
	return signing.SignMessage(key, a.buildMessage(replicaRole))
}

// VerifyEndorsements returns nil if a quorum of membership have endorsed the acceptance.
func (a *LossAcceptance) VerifyEndorsements(membership *cluster.Membership) error {
	message, validCount := a.buildMessage(replicaRole), 0
	for replica := range min(len(a.Endorsements), membership.GetSize()) {
		if signing.VerifyMessage(membership.Keys[replica], message, a.Endorsements[replica]) {
			validCount++
		}
	}
	requiredCount := membership.GetQuorum()
	if len(a.StateDigest) == 0 {
		requiredCount = membership.GetFaultLimit() + 1
	}
	if validCount < requiredCount {
		return fmt.Errorf("%d halted nodes have endorsed the loss acceptance of generation %d; %d are required", validCount, a.Generation, requiredCount)
	}
	return nil
}

// ComputeDigest identifies what the acceptance states, apart from its expiry.
func (a *LossAcceptance) ComputeDigest() []byte {
	statement := *a
	statement.Expiry = time.Time{}
	digest := sha256.Sum256(statement.buildMessage(replicaRole))
	return digest[:]
}

func (a *LossAcceptance) buildMessage(role string) []byte {
	text := fmt.Appendf(nil, "%s\ngeneration %d\ncommit %d\nlog %d %x\nexpiry %d\n", role, a.Generation, a.CommitIndex, a.Size, a.Root, a.Expiry.Unix())
	if a.EpochOffset > 0 || len(a.OmittedEpochsDigest) > 0 {
		text = fmt.Appendf(text, "omitted %d %x\n", a.EpochOffset, a.OmittedEpochsDigest)
	}
	for _, digest := range a.EpochDigests {
		text = fmt.Appendf(text, "epoch %x\n", digest)
	}
	if len(a.StateDigest) > 0 {
		text = fmt.Appendf(text, "state %x\n", a.StateDigest)
	}
	for _, key := range a.RevokedClientKeys {
		text = fmt.Appendf(text, "revoked %x\n", key)
	}
	for _, loss := range a.EarlierLosses {
		text = fmt.Appendf(text, "earlier %d %d\n", loss.Generation, loss.InheritedSize)
	}
	if a.VoidRecordCount > 0 {
		text = fmt.Appendf(text, "void %d\n", a.VoidRecordCount)
	}
	if a.SkippedGenerationCount > 0 {
		text = fmt.Appendf(text, "skipped %d\n", a.SkippedGenerationCount)
	}
	if a.DiscardsAttempts {
		text = append(text, "discards attempts\n"...)
	}
	if a.IsRehearsal {
		text = append(text, "rehearsal\n"...)
	}
	return signing.BuildMessage(signing.DomainLoss, a.Origin, sha256.Sum256(text))
}
