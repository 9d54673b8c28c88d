package signing

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func drawBytes(random *rand.ChaCha8, length int) []byte {
	drawn := make([]byte, length)
	_, _ = random.Read(drawn)
	return drawn
}

func reduceScalar(uniform []byte) *edwards25519.Scalar {
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(uniform)
	return scalar
}

func requireStandardResult(t *testing.T, key, message, signature []byte) bool {
	expected := ed25519.Verify(key, message, signature)
	require.Equal(t, expected, VerifyMessage(key, message, signature), "key %x, message %x, signature %x", key, message, signature)
	return expected
}

func TestVerifyMessageMatchesStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for index := range 2 * maxCachedKeys {
		key, message := ed25519.NewKeyFromSeed(drawBytes(random, 32)), drawBytes(random, 1+index)
		publicKey, signature := GetPublicKey(key), ed25519.Sign(key, message)
		require.True(t, requireStandardResult(t, publicKey, message, signature))
		for _, input := range [][]byte{publicKey, message, signature} {
			bit := random.Uint64() % uint64(8*len(input))
			input[bit/8] ^= 1 << (bit % 8)
			require.False(t, requireStandardResult(t, publicKey, message, signature))
			input[bit/8] ^= 1 << (bit % 8)
		}
		require.False(t, VerifyMessage(publicKey[1:], message, signature))
		require.False(t, requireStandardResult(t, publicKey, message, signature[1:]))
		require.False(t, requireStandardResult(t, publicKey, message, addGroupOrder(signature)))
	}
}

// addGroupOrder returns signature with a non-canonical encoding of the same response.
func addGroupOrder(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := slices.Clone(signature[32:])
	slices.Reverse(response)
	order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response)
	slices.Reverse(response)
	return slices.Concat(signature[:32], response)
}

// Validity rules of Ed25519 differ on points with a torsion component and on non-canonical encodings.
func TestVerifyMessageMatchesStandardLibraryOnEdgeCases(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	encodedTorsion, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	torsion, err := new(edwards25519.Point).SetBytes(encodedTorsion)
	require.NoError(t, err)

	type encodedPoint struct {
		logarithm *edwards25519.Scalar
		encoded   []byte
	}
	var points []encodedPoint
	for _, logarithm := range []*edwards25519.Scalar{edwards25519.NewScalar(), reduceScalar(drawBytes(random, 64))} {
		point := new(edwards25519.Point).ScalarBaseMult(logarithm)
		for range 8 {
			points = append(points, encodedPoint{logarithm, point.Add(point, torsion).Bytes()})
		}
	}
	// The identity with y = p+1, and with the sign bit set on x = 0.
	points = append(points,
		encodedPoint{edwards25519.NewScalar(), slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})},
		encodedPoint{edwards25519.NewScalar(), slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80})})

	results := map[bool]int{}
	for _, key := range points {
		for _, commitment := range points {
			for range 8 {
				message := drawBytes(random, 8)
				digest := sha512.Sum512(slices.Concat(commitment.encoded, key.encoded, message))
				response := edwards25519.NewScalar().MultiplyAdd(reduceScalar(digest[:]), key.logarithm, commitment.logarithm)
				results[requireStandardResult(t, key.encoded, message, slices.Concat(commitment.encoded, response.Bytes()))]++
			}
		}
	}
	require.Greater(t, results[true], 200)
	require.Greater(t, results[false], 200)
}

func TestAddMultipleCarriesThroughEveryWindow(t *testing.T) {
	one := reduceScalar(append([]byte{1}, make([]byte, 63)...))
	for power, exponent := edwards25519.NewScalar().Set(one), 0; exponent <= 252; exponent++ {
		for _, scalar := range []*edwards25519.Scalar{power, edwards25519.NewScalar().Subtract(power, one), edwards25519.NewScalar().Negate(power)} {
			sum := edwards25519.NewIdentityPoint()
			getGeneratorTable().addMultiple(sum, scalar)
			require.Equal(t, new(edwards25519.Point).ScalarBaseMult(scalar).Bytes(), sum.Bytes(), "scalar %x", scalar.Bytes())
		}
		power.Add(power, power)
	}
}

func BenchmarkVerify(b *testing.B) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, 32)), make([]byte, 100)
	publicKey, signature := GetPublicKey(key), ed25519.Sign(key, message)
	for name, verify := range map[string]func(ed25519.PublicKey, []byte, []byte) bool{"tables": VerifyMessage, "standard": ed25519.Verify} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				verify(publicKey, message, signature)
			}
		})
	}
}
