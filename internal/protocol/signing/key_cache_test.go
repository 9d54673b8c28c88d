package signing

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func drawBytes(random *rand.ChaCha8, byteCount int) []byte {
	drawn := make([]byte, byteCount)
	_, _ = random.Read(drawn)
	return drawn
}

func reduceScalar(t *testing.T, wideBytes []byte) *edwards25519.Scalar {
	scalar, err := edwards25519.NewScalar().SetUniformBytes(wideBytes)
	require.NoError(t, err)
	return scalar
}

// compareVerifiers returns the result on which both verifiers agree.
func compareVerifiers(t *testing.T, key ed25519.PublicKey, message, signature []byte) bool {
	expected := VerifyMessage(key, message, signature)
	require.Equal(t, expected, VerifyReplicaMessage(key, message, signature), "key %x, message %x, signature %x", key, message, signature)
	return expected
}

func TestReplicaVerificationRejectsEveryChange(t *testing.T) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("block")
	publicKey, signature := GetPublicKey(key), ed25519.Sign(key, message)
	require.True(t, compareVerifiers(t, publicKey, message, signature))
	for _, input := range [][]byte{publicKey, message, signature} {
		for bit := range 8 * len(input) {
			input[bit/8] ^= 1 << (bit % 8)
			require.False(t, compareVerifiers(t, publicKey, message, signature))
			input[bit/8] ^= 1 << (bit % 8)
		}
	}
	require.False(t, compareVerifiers(t, publicKey[1:], message, signature))
	require.False(t, compareVerifiers(t, publicKey, message, signature[1:]))

	// Adding the group order to S keeps the equation true.
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := signature[32:]
	slices.Reverse(response)
	slices.Reverse(order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response))
	require.False(t, compareVerifiers(t, publicKey, message, signature))
}

// Implementations of Ed25519 differ on exactly these points, which a Byzantine replica can choose.
func TestReplicaVerificationAgreesOnPointsOfSmallOrder(t *testing.T) {
	var encodings [][]byte
	for _, text := range []string{
		"01" + strings.Repeat("00", 31), "ec" + strings.Repeat("ff", 30) + "7f", strings.Repeat("00", 32),
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		// These encodings are not canonical.
		"01" + strings.Repeat("00", 30) + "80", "ee" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 31),
	} {
		encoded, err := hex.DecodeString(text)
		require.NoError(t, err)
		encodings = append(encodings, encoded)
	}
	random, resultCounts := rand.NewChaCha8([32]byte{2}), map[bool]int{}
	// drawPoint returns encoded itself, or its sum with a random multiple of the generator.
	drawPoint := func(encoded []byte) (*edwards25519.Scalar, []byte) {
		if random.Uint64()%2 == 0 {
			return edwards25519.NewScalar(), encoded
		}
		point, err := new(edwards25519.Point).SetBytes(encoded)
		require.NoError(t, err)
		scalar := reduceScalar(t, drawBytes(random, 64))
		return scalar, point.Add(point, new(edwards25519.Point).ScalarBaseMult(scalar)).Bytes()
	}
	for index := range 8 * len(encodings) * len(encodings) {
		secret, key := drawPoint(encodings[index%len(encodings)])
		nonce, commitment := drawPoint(encodings[index/len(encodings)%len(encodings)])
		message := drawBytes(random, 8)
		digest := sha512.Sum512(slices.Concat(commitment, key, message))
		response := edwards25519.NewScalar().MultiplyAdd(reduceScalar(t, digest[:]), secret, nonce)
		resultCounts[compareVerifiers(t, key, message, slices.Concat(commitment, response.Bytes()))]++
	}
	require.Greater(t, min(resultCounts[true], resultCounts[false]), 40)
}

// BenchmarkVerify rotates through the keys of a large committee.
func BenchmarkVerify(b *testing.B) {
	const keyCount, signatureCount = 49, 49 * 64
	random := rand.NewChaCha8([32]byte{3})
	var keys []ed25519.PrivateKey
	var messages, signatures [][]byte
	for index := range signatureCount {
		if index < keyCount {
			keys = append(keys, ed25519.NewKeyFromSeed(drawBytes(random, ed25519.SeedSize)))
		}
		messages = append(messages, drawBytes(random, 96))
		signatures = append(signatures, ed25519.Sign(keys[index%keyCount], messages[index]))
	}
	for name, verify := range map[string]func(ed25519.PublicKey, []byte, []byte) bool{"standard": VerifyMessage, "cached": VerifyReplicaMessage} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index = (index + 1) % signatureCount {
				require.True(b, verify(GetPublicKey(keys[index%keyCount]), messages[index], signatures[index]))
			}
		})
	}
}
