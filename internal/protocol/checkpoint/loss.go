package checkpoint

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

const (
	// RoundsPerGeneration separates the DAGs of two log generations. The blocks and acknowledgements
	// of the lost rounds still have valid signatures, so no epoch of a new generation reuses those rounds.
	// Generation 0 has two ranges, because the migration from format 1 also starts a new DAG.
	RoundsPerGeneration = 1 << 40
	// MaxGeneration keeps every round below 2^53.
	MaxGeneration = 1<<13 - 2
	// maxLossAcceptanceBytes has space for all admin signatures and a thousand epochs.
	maxLossAcceptanceBytes = 64 << 10
)

// LossAcceptance is the admin's statement that a committee continues from one commit, although a
// quorum has certified records that the log of this commit lacks. It starts a new generation of
// the log. Nodes and clients that hold it ignore the checkpoints of all earlier generations.
type LossAcceptance struct {
	Origin     string `json:"origin"`
	Generation uint32 `json:"generation"`
	// CommitIndex is the last commit that the generation inherits. Size and Root describe its log.
	CommitIndex uint64   `json:"commit_index"`
	Size        uint64   `json:"log_size"`
	Root        [32]byte `json:"log_root"`
	// EpochDigests holds the SHA-256 digest of each epoch record in that log, from epoch 1. Any
	// other key change of an earlier generation is void.
	EpochDigests [][]byte                 `json:"epoch_digests"`
	Signatures   []cluster.AdminSignature `json:"signatures"`
}

// ParseLossAcceptance decodes the result of Encode. It checks no signature.
func ParseLossAcceptance(encoded []byte) (*LossAcceptance, error) {
	if len(encoded) > maxLossAcceptanceBytes {
		return nil, fmt.Errorf("the loss acceptance has %d bytes; the limit is %d", len(encoded), maxLossAcceptanceBytes)
	}
	var acceptance LossAcceptance
	if err := json.Unmarshal(encoded, &acceptance, json.RejectUnknownMembers(true)); err != nil {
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
		a.Signatures = append(a.Signatures, cluster.AdminSignature{PublicKey: publicKey, Signature: signing.SignMessage(key, a.buildMessage())})
	}
}

// Verify returns nil if the required number of admin keys have signed the acceptance for origin.
func (a *LossAcceptance) Verify(config *cluster.Config, origin string) error {
	if a.Origin != origin {
		return errors.New("the loss acceptance is not for committee " + origin)
	}
	if err := config.VerifyAdminSignatures(a.buildMessage(), a.Signatures); err != nil {
		return fmt.Errorf("loss acceptance of generation %d: %w", a.Generation, err)
	}
	return nil
}

func (a *LossAcceptance) buildMessage() []byte {
	text := fmt.Appendf(nil, "generation %d\ncommit %d\nlog %d %x\n", a.Generation, a.CommitIndex, a.Size, a.Root)
	for _, digest := range a.EpochDigests {
		text = fmt.Appendf(text, "epoch %x\n", digest)
	}
	return signing.BuildMessage(signing.DomainLoss, a.Origin, sha256.Sum256(text))
}
