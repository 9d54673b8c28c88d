package recordlog

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
)

// A column holds one varint code for each value:
//
//	0:     a JSON string of 64 lower-case hex digits, whose 32 bytes are the next ones of the digest stream
//	1:     a JSON array of integers from -1 to 65534. Their count follows, and each plus 1 has its next byte in the low and the high stream.
//	2n+2:  n bytes, which follow
//	2n+3:  the value that the column's n-th other code, counted from 0, has produced
//
// The three streams are shared by all columns.
const (
	digestCode, arrayCode = 0, 1
	digestBytes           = 32
)

const (
	digestStream = iota
	lowStream
	highStream
	streamCount
)

type columnEncoder struct {
	codes []byte
	// indexes numbers the distinct values.
	indexes map[string]int
}

func (c *columnEncoder) addValue(value []byte, streams *[streamCount][]byte) {
	if index, found := c.indexes[string(value)]; found {
		c.codes = binary.AppendUvarint(c.codes, uint64(2*index+3))
		return
	}
	c.indexes[string(value)] = len(c.indexes)
	if len(value) == 2*digestBytes+2 && value[0] == '"' && value[len(value)-1] == '"' && !bytes.ContainsAny(value, "ABCDEF") {
		if extended, err := hex.AppendDecode(streams[digestStream], value[1:len(value)-1]); err == nil {
			c.codes, streams[digestStream] = append(c.codes, digestCode), extended
			return
		}
	}
	if low, high, isArray := appendArray(streams[lowStream], streams[highStream], value); isArray {
		c.codes = binary.AppendUvarint(append(c.codes, arrayCode), uint64(len(low)-len(streams[lowStream])))
		streams[lowStream], streams[highStream] = low, high
		return
	}
	c.codes = append(binary.AppendUvarint(c.codes, uint64(2*len(value)+2)), value...)
}

// appendArray accepts only the canonical form of a non-empty array, and only if its text exceeds its encoding.
func appendArray(low, high, value []byte) (_, _ []byte, isArray bool) {
	if len(value) < 2 || value[0] != '[' || value[len(value)-1] != ']' || len(value) <= 3*(1+bytes.Count(value, []byte{','})) {
		return nil, nil, false
	}
	var buffer [8]byte
	for element := range bytes.SplitSeq(value[1:len(value)-1], []byte{','}) {
		number, err := strconv.Atoi(string(element))
		if err != nil || number < -1 || number >= math.MaxUint16 || !bytes.Equal(strconv.AppendInt(buffer[:0], int64(number), 10), element) {
			return nil, nil, false
		}
		low, high = append(low, byte(number+1)), append(high, byte((number+1)>>8))
	}
	return low, high, true
}

type columnDecoder struct {
	codes *packReader
	// extents locates each distinct value in the output.
	extents [][2]int
}

// appendNextValue requires that output holds the results of all earlier calls.
func (c *columnDecoder) appendNextValue(output []byte, streams []packReader) []byte {
	start := len(output)
	switch code := c.codes.readVarint(); {
	case code == digestCode:
		output = append(hex.AppendEncode(append(output, '"'), streams[digestStream].readBytes(digestBytes)), '"')
	case code == arrayCode:
		count, separator := c.codes.readVarint(), byte('[')
		low, high := streams[lowStream].readBytes(count), streams[highStream].readBytes(count)
		for position := range min(len(low), len(high)) {
			output, separator = strconv.AppendInt(append(output, separator), int64(high[position])<<8+int64(low[position])-1, 10), ','
		}
		output = append(output, ']')
	case code%2 == 0:
		output = append(output, c.codes.readBytes(code/2-1)...)
	case code/2-1 < uint64(len(c.extents)):
		extent := c.extents[code/2-1]
		return append(output, output[extent[0]:extent[1]]...)
	default:
		c.codes.err = errTruncatedPack
	}
	c.extents = append(c.extents, [2]int{start, len(output)})
	return output
}
