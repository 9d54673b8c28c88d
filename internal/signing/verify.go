package signing

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

// A node verifies nearly all signatures against the same few keys. A table of a key's multiples
// removes the 253 point doublings of each verification (journal/low-load.md).
const (
	windowBits = 6
	// windowCount covers a scalar of 253 bits and the carry of its signed digits.
	windowCount = 253/windowBits + 1
	// maxCachedKeys exceeds the keys of the largest committee. A table takes 220 KB.
	maxCachedKeys = 128
)

// multipleTable holds (j+1) × 2^(i×windowBits) × P at [i][j], for one point P.
type multipleTable [windowCount][1 << (windowBits - 1)]edwards25519.Point

var (
	getGeneratorTable = sync.OnceValue(func() *multipleTable { return newMultipleTable(edwards25519.NewGeneratorPoint()) })
	// negatedKeyTables cannot fail, because its size is positive.
	negatedKeyTables, _ = lru.New[[ed25519.PublicKeySize]byte, *multipleTable](maxCachedKeys)
)

// VerifyMessage accepts exactly what ed25519.Verify does: the cofactorless verification equation
// of RFC 8032, which is also the rule of OpenSSL and therefore of most third-party verifiers.
// All inputs are public, so it need not run in constant time.
func VerifyMessage(key ed25519.PublicKey, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	encodedCommitment := signature[:32]
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	negatedKeyTable := getNegatedKeyTable(key)
	if err != nil || negatedKeyTable == nil {
		return false
	}
	hasher := sha512.New()
	hasher.Write(encodedCommitment)
	hasher.Write(key)
	hasher.Write(message)
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(hasher.Sum(nil)) // It fails only on a length other than 64.

	commitment := edwards25519.NewIdentityPoint()
	getGeneratorTable().addMultiple(commitment, response)
	negatedKeyTable.addMultiple(commitment, challenge)
	return bytes.Equal(commitment.Bytes(), encodedCommitment)
}

// getNegatedKeyTable returns nil if key encodes no point.
func getNegatedKeyTable(key ed25519.PublicKey) *multipleTable {
	table, isCached := negatedKeyTables.Get([ed25519.PublicKeySize]byte(key))
	if !isCached {
		point, err := new(edwards25519.Point).SetBytes(key)
		if err != nil {
			return nil
		}
		table = newMultipleTable(point.Negate(point))
		negatedKeyTables.Add([ed25519.PublicKeySize]byte(key), table)
	}
	return table
}

// newMultipleTable overwrites point.
func newMultipleTable(point *edwards25519.Point) *multipleTable {
	table := new(multipleTable)
	for window := range table {
		row := &table[window]
		row[0].Set(point)
		for index := 1; index < len(row); index++ {
			row[index].Add(&row[index-1], point)
		}
		point.Add(&row[len(row)-1], &row[len(row)-1])
	}
	return table
}

// addMultiple adds scalar × P to sum, with one addition for each signed digit of scalar.
func (t *multipleTable) addMultiple(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var encoded [33]byte
	copy(encoded[:], scalar.Bytes())
	carry := 0
	for window := range t {
		offset := window * windowBits
		digit := carry + int(binary.LittleEndian.Uint16(encoded[offset/8:])>>(offset%8))&(1<<windowBits-1)
		carry = 0
		if digit > len(t[window]) {
			digit, carry = digit-1<<windowBits, 1
		}
		if digit > 0 {
			sum.Add(sum, &t[window][digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &t[window][-digit-1])
		}
	}
}
