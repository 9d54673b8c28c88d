package recordlog

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A pack stores any byte strings without loss, and JSON records compactly. Each record is cut before every member name.
// A label is such a name with its punctuation, like `,"verdict":`, and the bytes up to the next label are its value.
// Column 0 has an empty label and begins each record. Values of one label resemble each other, so each column is compressed alone.
//
//	pack:    version 1 (1) | frames: the layout, then each column
//	frame:   varint length | zstd frame
//	layout:  for each value in order, its column (1), followed by varint length | label at the column's first use
//	column:  for each value, varint (length+1) | value, or 0 | 32 bytes for a JSON string of 64 lower-case hex digits
const (
	packVersion = 1
	// maxColumnCount bounds the frames. A further label stays part of the preceding value.
	maxColumnCount = 128
	digestBytes    = 32
)

var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		// Only invalid options fail. The store has its own checksums.
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<18))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil)
		return decoder
	})
	errTruncatedPack = errors.New("a length exceeds the remaining bytes")
)

func encodePack(records [][]byte) []byte {
	layout, columns, columnsByLabel := []byte(nil), [][]byte{nil}, map[string]byte{}
	for _, encoded := range records {
		column, valueStart := byte(0), 0
		layout = append(layout, 0)
		for searchStart := 0; ; {
			offset := bytes.Index(encoded[searchStart:], []byte(`":`))
			if offset < 0 {
				break
			}
			searchStart += offset + 2
			labelStart := bytes.LastIndexByte(encoded[:searchStart-2], '"') - 1
			if labelStart < valueStart {
				continue
			}
			label := encoded[labelStart:searchStart]
			next, found := columnsByLabel[string(label)]
			switch {
			case found:
				layout = append(layout, next)
			case len(columns) < maxColumnCount:
				next, columns = byte(len(columns)), append(columns, nil)
				columnsByLabel[string(label)], layout = next, appendSized(append(layout, next), label)
			default:
				continue
			}
			columns[column] = appendValue(columns[column], encoded[valueStart:labelStart])
			column, valueStart = next, searchStart
		}
		columns[column] = appendValue(columns[column], encoded[valueStart:])
	}
	pack, frame := []byte{packVersion}, []byte(nil)
	for _, content := range append([][]byte{layout}, columns...) {
		frame = getEncoder().EncodeAll(content, frame[:0])
		pack = appendSized(pack, frame)
	}
	return pack
}

func appendSized(buffer, content []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(content))), content...)
}

func appendValue(column, value []byte) []byte {
	if len(value) == 2*digestBytes+2 && value[0] == '"' && value[len(value)-1] == '"' && !bytes.ContainsAny(value, "ABCDEF") {
		if extended, err := hex.AppendDecode(append(column, 0), value[1:len(value)-1]); err == nil {
			return extended
		}
	}
	return append(binary.AppendUvarint(column, uint64(len(value)+1)), value...)
}

// packReader consumes a byte string. After an error, which it keeps, it returns nothing.
type packReader struct {
	remaining []byte
	err       error
}

func (r *packReader) readLength() uint64 {
	length, byteCount := binary.Uvarint(r.remaining)
	if byteCount <= 0 {
		r.remaining, r.err = nil, errTruncatedPack
		return 0
	}
	r.remaining = r.remaining[byteCount:]
	return length
}

func (r *packReader) readBytes(length uint64) (content []byte) {
	if length > uint64(len(r.remaining)) {
		r.remaining, r.err = nil, errTruncatedPack
		return nil
	}
	content, r.remaining = r.remaining[:length], r.remaining[length:]
	return content
}

func (r *packReader) appendNextValue(buffer []byte) []byte {
	if length := r.readLength(); length > 0 {
		return append(buffer, r.readBytes(length-1)...)
	}
	return append(hex.AppendEncode(append(buffer, '"'), r.readBytes(digestBytes)), '"')
}

func decodePack(pack []byte) (records [][]byte, err error) {
	if len(pack) == 0 || pack[0] != packVersion {
		return nil, fmt.Errorf("the pack does not begin with version %d", packVersion)
	}
	var frames []packReader
	byteCount := 0
	for source := (packReader{remaining: pack[1:]}); len(source.remaining) > 0; {
		content, err := getDecoder().DecodeAll(source.readBytes(source.readLength()), nil)
		if err := errors.Join(source.err, err); err != nil {
			return nil, err
		}
		frames, byteCount = append(frames, packReader{remaining: content}), byteCount+len(content)
	}
	if len(frames) < 2 {
		return nil, errTruncatedPack
	}
	layout, columns, labels := &frames[0], frames[1:], [][]byte{nil}
	const expectedExpansion = 3
	buffer, starts := make([]byte, 0, expectedExpansion*byteCount), []int(nil)
	for len(layout.remaining) > 0 {
		column := int(layout.readBytes(1)[0])
		switch {
		case column > len(labels) || column >= len(columns):
			return nil, fmt.Errorf("the layout names the undefined column %d", column)
		case column == len(labels):
			labels = append(labels, layout.readBytes(layout.readLength()))
		case column == 0:
			starts = append(starts, len(buffer))
		}
		buffer = columns[column].appendNextValue(append(buffer, labels[column]...))
	}
	for _, frame := range frames {
		if frame.err != nil {
			return nil, frame.err
		}
	}
	for position, end := range append(starts, len(buffer))[1:] {
		records = append(records, buffer[starts[position]:end:end])
	}
	return records, nil
}
