package codec

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
)

// A text is split into tokens of at most tokenBytes, and each token becomes one symbol byte:
//
//	below firstPageSymbol     the dictionary entry with that index
//	below firstLiteralSymbol  entry 128 + 256*(symbol-128) + the next offset byte
//	otherwise                 the next symbol-247 literal bytes
//
// A dictionary is stored as its entries, most frequent first, each zero-padded to tokenBytes.
const (
	tokenBytes         = 8
	firstPageSymbol    = 128
	firstLiteralSymbol = 256 - tokenBytes
	maxEntryCount      = firstPageSymbol + (firstLiteralSymbol-firstPageSymbol)<<8
	slotBits           = 16
	// hashMultiplier is odd, so no two tokens have the same hash.
	hashMultiplier = 0x9e3779b97f4a7c15
	// A code is a symbol plus 256 times its offset, and is below codeLimit.
	codeLimit = 1<<slotBits - 1
)

// tokenStreams holds an encoded text. Each stream has its own distribution of bytes.
type tokenStreams struct{ symbols, offsets, literals []byte }

// Dictionary maps frequent tokens to codes. It is immutable, so all sealers share its cache lines.
type Dictionary struct {
	Locator Locator
	// SegmentByteLimit is the size from which a segment is smaller without the dictionary.
	SegmentByteLimit int
	// slots is indexed by the first slotBits bits of a token's hash. A used slot holds the other bits
	// of that hash, and then the complement of the code.
	slots [1 << slotBits]uint64
}

// readToken returns the token at the start of the 8 bytes of window, zero-padded, and its length.
// A token ends before the next byte below '0', which covers white space and most punctuation.
func readToken(window uint64) (token uint64, length int) {
	const highBits, zeroDigits = 0x8080808080808080, 0x3030303030303030
	delimiters := ^((window | highBits) - zeroDigits | window) & (highBits &^ 0xff)
	return window & ((delimiters&-delimiters)>>7 - 1), bits.TrailingZeros64(delimiters) >> 3
}

// findCode returns the code of token, or at least codeLimit if it has none.
func (v *Dictionary) findCode(token uint64) uint64 {
	hash := token * hashMultiplier
	return v.slots[hash>>(64-slotBits)] ^ hash<<slotBits ^ codeLimit
}

// MinTokenReplyCount is the number of replies that must share a token of a dictionary. An erasure leaves
// dictionaries as they are, so they must hold no name or number of a single history.
const MinTokenReplyCount = 4

// countSharedTokens counts the tokens that occur in MinTokenReplyCount of replies, or in all if there are fewer.
func countSharedTokens(replies [][]byte) map[uint64]int {
	type usage struct{ count, replyCount, lastReply int }
	usages := map[uint64]usage{}
	for index, reply := range replies {
		for len(reply) >= tokenBytes {
			token, length := readToken(binary.LittleEndian.Uint64(reply))
			current := usages[token]
			if current.count++; current.lastReply != index+1 {
				current.replyCount, current.lastReply = current.replyCount+1, index+1
			}
			usages[token], reply = current, reply[length:]
		}
	}
	counts := map[uint64]int{}
	for token, current := range usages {
		if current.replyCount >= min(len(replies), MinTokenReplyCount) {
			counts[token] = current.count
		}
	}
	return counts
}

// BuildDictionary returns the dictionary of a sample of replies, and its stored form.
func BuildDictionary(replies ...[]byte) (v *Dictionary, stored []byte) {
	counts := countSharedTokens(replies)
	counts[' ']++ // This guarantees that entry 0 exists.
	v = &Dictionary{}
	for _, token := range slices.SortedFunc(maps.Keys(counts), func(a, b uint64) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }) {
		// Of two tokens with one slot, the rarer remains a literal.
		code, hash := uint64(len(stored)/tokenBytes), token*hashMultiplier
		if slot := &v.slots[hash>>(64-slotBits)]; code < maxEntryCount && *slot == 0 {
			if code >= firstPageSymbol {
				code = firstPageSymbol + uint64(bits.ReverseBytes16(uint16(code-firstPageSymbol)))
			}
			*slot = hash<<slotBits | code ^ codeLimit
			stored = binary.LittleEndian.AppendUint64(stored, token)
		}
	}
	return v, stored
}

// encodeText appends text to streams.
func (v *Dictionary) encodeText(streams *tokenStreams, text []byte) {
	v.encodeTokens(streams, v.encodePrefix(streams, text))
}

// encodeTokens is encodeText without vector instructions.
func (v *Dictionary) encodeTokens(streams *tokenStreams, text []byte) {
	streams.reserveBytes(len(text))
	symbols, offsets := streams.symbols[len(streams.symbols):][:len(text)], streams.offsets[len(streams.offsets):][:len(text)]
	symbolCount, offsetCount, position := 0, 0, 0
	for ; position+tokenBytes <= len(text); symbolCount++ {
		token, length := readToken(binary.LittleEndian.Uint64(text[position : position+tokenBytes]))
		position += length
		code := v.findCode(token)
		if code >= codeLimit {
			symbols[symbolCount] = byte(firstLiteralSymbol - 1 + length)
			streams.literals = binary.LittleEndian.AppendUint64(streams.literals, token)[:len(streams.literals)+length]
			continue
		}
		// Half of the tokens have an offset, so a branch would be mispredicted.
		symbols[symbolCount], offsets[offsetCount] = byte(code), byte(code>>8)
		offsetCount += int(byte(code) / firstPageSymbol)
	}
	streams.symbols, streams.offsets = streams.symbols[:len(streams.symbols)+symbolCount], streams.offsets[:len(streams.offsets)+offsetCount]
	if tail := text[position:]; len(tail) > 0 {
		streams.symbols, streams.literals = append(streams.symbols, byte(firstLiteralSymbol-1+len(tail))), append(streams.literals, tail...)
	}
}

// reserveBytes ensures byteCount bytes of unused capacity in each stream.
func (s *tokenStreams) reserveBytes(byteCount int) {
	*s = tokenStreams{slices.Grow(s.symbols, byteCount), slices.Grow(s.offsets, byteCount), slices.Grow(s.literals, byteCount)}
}

// appendTokens consumes the symbols of s, and appends their text. stored is the stored form of the dictionary.
func (s *tokenStreams) appendTokens(text, stored []byte) ([]byte, error) {
	return s.decodeTokens(s.decodePrefix(text, stored), stored)
}

// decodeTokens is appendTokens without assembly code.
func (s *tokenStreams) decodeTokens(text, stored []byte) ([]byte, error) {
	text = slices.Grow(text, tokenBytes*len(s.symbols))
	for _, symbol := range s.symbols {
		index := int(symbol)
		switch {
		case symbol >= firstLiteralSymbol:
			length := index - firstLiteralSymbol + 1
			if length > len(s.literals) {
				return nil, errors.New("the literal stream is truncated")
			}
			text, s.literals = append(text, s.literals[:length]...), s.literals[length:]
			continue
		case symbol >= firstPageSymbol:
			if len(s.offsets) == 0 {
				return nil, errors.New("the offset stream is truncated")
			}
			index, s.offsets = firstPageSymbol+(index-firstPageSymbol)<<8+int(s.offsets[0]), s.offsets[1:]
		}
		if index >= len(stored)/tokenBytes {
			return nil, fmt.Errorf("the dictionary has %d entries, so none has index %d", len(stored)/tokenBytes, index)
		}
		// A zero byte is a delimiter, so only the first byte of a token can be zero.
		token := binary.LittleEndian.Uint64(stored[index*tokenBytes:])
		text = binary.LittleEndian.AppendUint64(text, token)[:len(text)+(bits.Len64(token|1)+7)/8]
	}
	return text, nil
}

// MeasureSegmentByteLimit returns the size below which a segment of text like sample is smaller
// with a dictionary. zstd gains on repeated phrases, and the more so the larger the segment.
func MeasureSegmentByteLimit(sample [][]byte) int {
	const smallSegmentBytes = 16 << 10
	training, heldOut := sample[:len(sample)*3/4], slices.Concat(sample[len(sample)*3/4:]...)
	candidate, _ := BuildDictionary(training...)
	measurePackedBytes := func(dictionary *Dictionary, segmentBytes int) (byteCount int) {
		for text := range slices.Chunk(heldOut, segmentBytes) {
			PackSegment([][]byte{text}, dictionary, func(segment []byte) { byteCount += len(segment) })
		}
		return byteCount
	}
	switch {
	case measurePackedBytes(candidate, len(heldOut)) < measurePackedBytes(nil, len(heldOut)):
		return math.MaxInt
	case measurePackedBytes(candidate, smallSegmentBytes) < measurePackedBytes(nil, smallSegmentBytes):
		return 4 * smallSegmentBytes
	default:
		return 0
	}
}
