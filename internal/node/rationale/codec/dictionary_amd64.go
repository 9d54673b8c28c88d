package codec

import (
	"slices"

	"golang.org/x/sys/cpu"
)

var hasVectorInstructions = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// encodePrefix appends the first tokens of text to streams, as encodeTokens would, and returns the remaining text.
func (v *Dictionary) encodePrefix(streams *tokenStreams, text []byte) []byte {
	if !hasVectorInstructions {
		return text
	}
	streams.reserveBytes(len(text))
	return text[encodeWindows(&v.slots, streams, text):]
}

// encodeWindows requires len(text) bytes of unused capacity in each stream.
//
//go:noescape
func encodeWindows(slots *[1 << slotBits]uint64, streams *tokenStreams, text []byte) (consumedBytes int)

// decodePrefix appends the text of the first symbols of s, as decodeTokens would, and consumes them. It stops at
// a symbol that is invalid or near the end of another stream.
func (s *tokenStreams) decodePrefix(text, stored []byte) []byte {
	if !hasVectorInstructions {
		return text
	}
	text = slices.Grow(text, tokenBytes*len(s.symbols))
	symbolCount, offsetCount, literalBytes, textBytes := decodeSymbols(s, stored, text[len(text):cap(text)])
	*s = tokenStreams{s.symbols[symbolCount:], s.offsets[offsetCount:], s.literals[literalBytes:]}
	return text[:len(text)+textBytes]
}

// decodeSymbols requires tokenBytes of text for each symbol.
//
//go:noescape
func decodeSymbols(streams *tokenStreams, stored, text []byte) (symbolCount, offsetCount, literalBytes, textBytes int)
