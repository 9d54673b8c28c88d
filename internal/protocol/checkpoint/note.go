package checkpoint

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

// maxNoteBytes has space for the signatures of the largest committee.
const maxNoteBytes = 32 << 10

// Assemble returns the signed note of c. signatures maps replica indexes to signatures of
// c.FormatText() that the caller has verified. The note holds no more than a quorum of them,
// because every reader pays for each one.
func Assemble(c Checkpoint, membership *cluster.Membership, signatures map[int][]byte) []byte {
	signers := slices.Sorted(maps.Keys(signatures))
	signed := &note.Note{Text: string(c.FormatText())}
	for _, replica := range signers[:min(len(signers), membership.GetQuorum())] {
		verifier := newReplicaVerifier(membership, replica)
		signature := append(binary.BigEndian.AppendUint32(nil, verifier.KeyHash()), signatures[replica]...)
		signed.Sigs = append(signed.Sigs, note.Signature{
			Name: verifier.Name(), Hash: verifier.KeyHash(), Base64: base64.StdEncoding.EncodeToString(signature),
		})
	}
	encoded, err := note.Sign(signed)
	if err != nil {
		panic(err) // The text ends in a newline, and the membership validated the key names.
	}
	return encoded
}

// Verify returns the checkpoint in signedNote if a quorum of distinct replicas of membership
// signed it. Unlike a generic note verifier it also rejects repeated and unknown signatures, so
// that no byte of a certificate is unchecked.
func Verify(signedNote []byte, membership *cluster.Membership) (Checkpoint, error) {
	parsed, err := ParseUnverified(signedNote)
	switch {
	case err != nil:
		return Checkpoint{}, err
	case parsed.Origin != membership.Origin:
		return Checkpoint{}, fmt.Errorf("checkpoint has origin %q, not %q", parsed.Origin, membership.Origin)
	case parsed.Epoch != membership.Epoch:
		return Checkpoint{}, fmt.Errorf("checkpoint is of epoch %d, not %d", parsed.Epoch, membership.Epoch)
	}
	verifiers := make([]note.Verifier, 0, membership.GetVoterCount())
	for replica := range membership.GetVoters().All() {
		verifiers = append(verifiers, newReplicaVerifier(membership, replica))
	}
	// Open lists each known key at most once in Sigs, and a membership has distinct keys.
	opened, err := note.Open(signedNote, note.VerifierList(verifiers...))
	if err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint signatures: %w", err)
	}
	if len(opened.Sigs) < membership.GetQuorum() {
		return Checkpoint{}, fmt.Errorf("checkpoint has valid signatures of %d distinct replicas; a quorum is %d", len(opened.Sigs), membership.GetQuorum())
	}
	if !isCanonical(signedNote, opened) {
		return Checkpoint{}, errors.New("checkpoint has a repeated, unknown or non-canonical signature line")
	}
	return parsed, nil
}

func isCanonical(signedNote []byte, opened *note.Note) bool {
	for _, signature := range opened.Sigs {
		if _, err := base64.StdEncoding.Strict().DecodeString(signature.Base64); err != nil {
			return false
		}
	}
	encoded, err := note.Sign(&note.Note{Text: opened.Text, Sigs: opened.Sigs})
	return err == nil && bytes.Equal(encoded, signedNote)
}

// replicaVerifier is a note verifier that applies the validity rule of the signing package.
type replicaVerifier struct {
	note.Verifier
	key ed25519.PublicKey
}

func newReplicaVerifier(membership *cluster.Membership, replica int) replicaVerifier {
	verifier, err := note.NewVerifier(membership.Replicas[replica].VerifierKey)
	if err != nil {
		panic(err) // cluster.NewMembership parsed the same key.
	}
	return replicaVerifier{Verifier: verifier, key: membership.Keys[replica]}
}

func (v replicaVerifier) Verify(message, signature []byte) bool {
	return signing.VerifyMessage(v.key, message, signature)
}
