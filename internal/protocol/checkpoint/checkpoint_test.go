package checkpoint

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

var example = Checkpoint{Origin: "quorate/test/0", Size: 5822, Root: [32]byte{1}, CommitIndex: 977, StateDigest: [32]byte{2}, StateLength: 4096}

func signByReplicas(signed Checkpoint, signerCount int) ([]byte, *cluster.Membership) {
	committee := simkeys.NewCommittee(example.Origin, 13)
	signatures := map[int][]byte{}
	for index, key := range committee.Keys[:signerCount] {
		signatures[index] = ed25519.Sign(key, signed.FormatText())
	}
	return Assemble(signed, committee.Membership, signatures), committee.Membership
}

func TestTextFormat(t *testing.T) {
	require.Equal(t, `quorate/test/0
5822
AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=
commit 977
epoch 0
state AgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA= 4096
`, string(example.FormatText()))

	later := example
	later.Generation = 3
	require.Equal(t, string(example.FormatText())+"generation 3\n", string(later.FormatText()))
	_, err := ParseText(append(example.FormatText(), "generation 0\n"...))
	require.ErrorContains(t, err, "canonical")
}

func TestAssembledNoteOpensWithGenericVerifier(t *testing.T) {
	for _, expected := range []Checkpoint{
		example, {Origin: example.Origin}, {Origin: example.Origin, Generation: 2}, {Origin: example.Origin, Generation: 2, StateLength: 1},
	} {
		signedNote, membership := signByReplicas(expected, 13)
		verified, err := Verify(signedNote, membership)
		require.NoError(t, err)
		require.Equal(t, expected, verified)

		var verifiers []note.Verifier
		for _, replica := range membership.Replicas {
			verifier, err := note.NewVerifier(replica.VerifierKey)
			require.NoError(t, err)
			verifiers = append(verifiers, verifier)
		}
		opened, err := note.Open(signedNote, note.VerifierList(verifiers...))
		require.NoError(t, err)
		require.Len(t, opened.Sigs, 9)
	}
}

func TestVerifyCountsDistinctReplicas(t *testing.T) {
	repeatLastLine := func(signedNote []byte) []byte {
		return slices.Concat(signedNote, signedNote[bytes.LastIndex(signedNote, []byte("— ")):])
	}
	signedNote, membership := signByReplicas(example, 8)
	for _, candidate := range [][]byte{signedNote, repeatLastLine(signedNote)} {
		_, err := Verify(candidate, membership)
		require.ErrorContains(t, err, "8 distinct replicas; a quorum is 9")
	}
	signedNote, _ = signByReplicas(example, 9)
	for _, candidate := range [][]byte{repeatLastLine(signedNote), slices.Concat(signedNote, []byte("— other AAAAAAAA\n"))} {
		_, err := Verify(candidate, membership)
		require.ErrorContains(t, err, "repeated, unknown or non-canonical")
	}
}

func TestVerifyRejectsOtherOriginAndEpoch(t *testing.T) {
	for message, signed := range map[string]Checkpoint{
		`origin "quorate/test/1"`: {Origin: "quorate/test/1"},
		"of epoch 1, not 0":       {Origin: example.Origin, Epoch: 1},
	} {
		_, err := Verify(signByReplicas(signed, 9))
		require.ErrorContains(t, err, message)
	}
}

func TestVerifyRejectsEveryChangedByte(t *testing.T) {
	signedNote, membership := signByReplicas(example, 9)
	for offset := range signedNote {
		changed := slices.Clone(signedNote)
		changed[offset]++
		_, err := Verify(changed, membership)
		require.Error(t, err, "offset %d", offset)
	}
}

func BenchmarkVerify(b *testing.B) {
	signedNote, membership := signByReplicas(example, 9)
	for b.Loop() {
		_, err := Verify(signedNote, membership)
		require.NoError(b, err)
	}
}
