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

// packValue locates a distinct value: a digest or an array in its streams, and any other in the codes of its column.
type packValue struct {
	offset, length uint32
	column, kind   byte
}

// plainKind is the kind of a value that is stored as it is. The kind of any other is its code.
const plainKind = 2

// readValue consumes the next code of column, and returns the index of its value in p.values. earlier lists the column's values.
func (p *decodedPack) readValue(column int, codes *packReader, streams []packReader, earlier *[]uint32) uint32 {
	code := codes.readVarint()
	value, source, content := packValue{column: byte(column), kind: plainKind}, codes, p.columns[column].codes
	length := code/2 - 1
	switch {
	case code == digestCode:
		value.kind, source, content, length = digestCode, &streams[digestStream], p.streams[digestStream], digestBytes
	case code == arrayCode:
		value.kind, source, content, length = arrayCode, &streams[lowStream], p.streams[lowStream], codes.readVarint()
		streams[highStream].readBytes(length)
	case code%2 == 0:
	case code/2-1 < uint64(len(*earlier)):
		return (*earlier)[code/2-1]
	default:
		codes.err = errTruncatedPack
	}
	value.offset = uint32(len(content) - len(source.remaining))
	value.length = uint32(len(source.readBytes(length)))
	index := uint32(len(p.values))
	p.values, *earlier = append(p.values, value), append(*earlier, index)
	return index
}

// appendValue appends value with its label.
func (p *decodedPack) appendValue(output []byte, value packValue) []byte {
	column, start, end := &p.columns[value.column], value.offset, value.offset+value.length
	output = append(output, column.label...)
	switch value.kind {
	case digestCode:
		return append(hex.AppendEncode(append(output, '"'), p.streams[digestStream][start:end]), '"')
	case arrayCode:
		separator := byte('[')
		for position, low := range p.streams[lowStream][start:end] {
			high := p.streams[highStream][int(start)+position]
			output, separator = strconv.AppendInt(append(output, separator), int64(high)<<8+int64(low)-1, 10), ','
		}
		return append(output, ']')
	}
	return append(output, column.codes[start:end]...)
}
