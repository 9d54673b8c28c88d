package signing

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// A scalar has 253 bits, so digitCount signed digits of digitBits leave room for the last carry.
	digitBits, digitCount = 6, 43
	maxDigit              = 1 << (digitBits - 1)
	// maxKeyTables covers the largest committee twice. A table has 215 KiB.
	maxKeyTables = 128
)

// pointTable holds the multiples of one point: element [i][j] is the point times (j+1)<<(i*digitBits).
// A product then needs no doublings, which are most of a verification.
type pointTable [digitCount][maxDigit]edwards25519.Point

var (
	getGeneratorTable = sync.OnceValue(func() *pointTable { return newPointTable(edwards25519.NewGeneratorPoint()) })
	keyTables, _      = lru.New[[ed25519.PublicKeySize]byte, *pointTable](maxKeyTables) // It fails only on a size below 1.
)

// newPointTable overwrites point.
func newPointTable(point *edwards25519.Point) *pointTable {
	table := &pointTable{}
	for digitIndex := range table {
		multiples := &table[digitIndex]
		multiples[0].Set(point)
		for index := 1; index < maxDigit; index++ {
			multiples[index].Add(&multiples[index-1], point)
		}
		point.Double(&multiples[maxDigit-1])
	}
	return table
}

// addProduct adds the point times scalar to sum. Its time depends on scalar, which must not be secret.
func (t *pointTable) addProduct(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var padded [34]byte
	copy(padded[:], scalar.Bytes())
	// The terms are copied before any is added, so that their cache misses overlap.
	var terms [digitCount]edwards25519.Point
	var digits [digitCount]int
	carry := 0
	for digitIndex := range t {
		bitOffset := digitIndex * digitBits
		digit := int(binary.LittleEndian.Uint16(padded[bitOffset/8:])>>(bitOffset%8))%(2*maxDigit) + carry
		if carry = 0; digit > maxDigit {
			digit, carry = digit-2*maxDigit, 1
		}
		digits[digitIndex], terms[digitIndex] = digit, t[digitIndex][max(digit, -digit, 1)-1]
	}
	for digitIndex, digit := range digits {
		if digit > 0 {
			sum.Add(sum, &terms[digitIndex])
		} else if digit < 0 {
			sum.Subtract(sum, &terms[digitIndex])
		}
	}
}

// verifyWithTable is ed25519.Verify with the same decoding and the same equation, R = [S]B + [k](-A), and
// so with the same result for every input. key must have ed25519.PublicKeySize bytes.
func verifyWithTable(key ed25519.PublicKey, message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	negatedKeyTable, found := keyTables.Get([ed25519.PublicKeySize]byte(key))
	if !found {
		point, err := new(edwards25519.Point).SetBytes(key)
		if err != nil {
			return false
		}
		negatedKeyTable = newPointTable(point.Negate(point))
		keyTables.Add([ed25519.PublicKeySize]byte(key), negatedKeyTable)
	}
	commitment := signature[:32]
	digest := sha512.Sum512(slices.Concat(commitment, key, message))
	challenge, challengeErr := edwards25519.NewScalar().SetUniformBytes(digest[:])
	response, responseErr := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if challengeErr != nil || responseErr != nil {
		return false
	}
	sum := edwards25519.NewIdentityPoint()
	getGeneratorTable().addProduct(sum, response)
	negatedKeyTable.addProduct(sum, challenge)
	return bytes.Equal(sum.Bytes(), commitment)
}
