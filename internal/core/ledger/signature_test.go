package ledger

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

func reverseBytes(data []byte) []byte {
	reversed := slices.Clone(data)
	slices.Reverse(reversed)
	return reversed
}

func decodeScalar(littleEndian []byte) *big.Int {
	return new(big.Int).SetBytes(reverseBytes(littleEndian))
}

func encodeScalar(scalar *big.Int) []byte { return reverseBytes(scalar.FillBytes(make([]byte, 32))) }

func deriveSecretScalar(key ed25519.PrivateKey) *big.Int {
	expanded := sha512.Sum512(key.Seed())
	expanded[0] &= 248
	expanded[31] = expanded[31]&63 | 64
	return decodeScalar(expanded[:32])
}

// signWithOtherNonce returns a valid Ed25519 signature that differs from that of ed25519.Sign.
func signWithOtherNonce(key ed25519.PrivateKey, message []byte) []byte {
	nonceKey := simkeys.DeriveKey("nonce")
	commitment := []byte(signing.GetPublicKey(nonceKey))
	challenge := sha512.Sum512(slices.Concat(commitment, signing.GetPublicKey(key), message))
	response := new(big.Int).Mul(decodeScalar(challenge[:]), deriveSecretScalar(key))
	return slices.Concat(commitment, encodeScalar(response.Mod(response.Add(response, deriveSecretScalar(nonceKey)), groupOrder)))
}

func (f *fixture) replaceSignature(signed *block.Block, signature []byte) (*block.Block, error) {
	var message wire.Block
	require.NoError(f.t, message.UnmarshalVT(signed.Encoded))
	message.Header.Signature = signature
	return block.Parse(wire.Encode(&message), f.GetMembership())
}

// Consensus agrees on references, so two blocks that change the log differently must not share one.
func TestSecondSignatureMakesAnotherBlock(t *testing.T) {
	f := newFixture(t, Options{})
	vote := encodeVote(f.admitClaim("A", 1), overpayment)
	first := f.signDraft(block.Draft{Round: 1, Author: 3, Items: [][]byte{vote}})
	content := block.HashContent(first.Header)
	message := slices.Concat([]byte(string(signing.DomainBlock)+"\x00"+f.GetMembership().Origin+"\x00"), content[:])
	second, err := f.replaceSignature(first, signWithOtherNonce(f.keys[3], message))
	require.NoError(t, err)

	other, accuser := f.replayCommits(t), f.replayCommits(t)
	f.executeCommit(first)
	other.executeCommit(second)
	require.NotEqual(t, f.GetLogRoot(), other.GetLogRoot(), "the exclusion record holds the signature")
	require.NotEqual(t, first.Reference, second.Reference)

	accuser.executeRound([]int{0}, encodeAccusation(evidence.NewBlockEquivocation(first.Header, second.Header)))
	require.True(t, accuser.IsExcluded(3))
}

// A second signature is evidence, so nobody but the author may be able to derive one.
func TestSignatureIsNotMalleable(t *testing.T) {
	f := newFixture(t, Options{})
	signed := f.signBlock(3)
	commitment, response := signed.Header.Signature[:32], decodeScalar(signed.Header.Signature[32:])
	_, err := f.replaceSignature(signed, slices.Concat(commitment, encodeScalar(response.Add(response, groupOrder))))
	require.ErrorContains(t, err, "no valid signature")
}
