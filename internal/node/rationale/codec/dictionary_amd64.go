package codec

import "golang.org/x/sys/cpu"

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
