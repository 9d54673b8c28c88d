package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A pack stores any byte strings without loss, and JSON records compactly. Each record is cut before every member name.
// A label is such a name with its punctuation, like `,"verdict":`, and the bytes up to the next label are its value.
// Column 0 has an empty label and begins each record. Values of one label resemble each other, so each column is compressed alone.
//
//	pack:    version 1 (1) | frames: the layout, the three streams of pack_values.go, then each column
//	frame:   varint length | zstd frame
//	layout:  for each value in order, its column (1), followed by varint length | label at the column's first use
const (
	packVersion = 1
	// maxColumnCount bounds the frames. A further label stays part of the preceding value.
	maxColumnCount = 128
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
	errTruncatedPack = errors.New("a length or an index exceeds the pack")
)

func encodePack(records [][]byte) []byte {
	var streams [streamCount][]byte
	layout, columns, columnsByLabel := []byte(nil), []columnEncoder{{indexes: map[string]int{}}}, map[string]byte{}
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
				next, columns = byte(len(columns)), append(columns, columnEncoder{indexes: map[string]int{}})
				columnsByLabel[string(label)], layout = next, appendSized(append(layout, next), label)
			default:
				continue
			}
			columns[column].addValue(encoded[valueStart:labelStart], &streams)
			column, valueStart = next, searchStart
		}
		columns[column].addValue(encoded[valueStart:], &streams)
	}
	contents := append([][]byte{layout}, streams[:]...)
	for _, column := range columns {
		contents = append(contents, column.codes)
	}
	pack, frame := []byte{packVersion}, []byte(nil)
	for _, content := range contents {
		frame = getEncoder().EncodeAll(content, frame[:0])
		pack = appendSized(pack, frame)
	}
	return pack
}

func appendSized(buffer, content []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(content))), content...)
}

// packReader consumes a byte string. After an error, which it keeps, it returns nothing.
type packReader struct {
	remaining []byte
	err       error
}

func (r *packReader) readVarint() uint64 {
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

func decodePack(pack []byte) (records [][]byte, err error) {
	if len(pack) == 0 || pack[0] != packVersion {
		return nil, fmt.Errorf("the pack does not begin with version %d", packVersion)
	}
	var frames []packReader
	byteCount := 0
	for source := (packReader{remaining: pack[1:]}); len(source.remaining) > 0; {
		content, err := getDecoder().DecodeAll(source.readBytes(source.readVarint()), nil)
		if err := errors.Join(source.err, err); err != nil {
			return nil, err
		}
		frames, byteCount = append(frames, packReader{remaining: content}), byteCount+len(content)
	}
	if len(frames) < 2+streamCount {
		return nil, errTruncatedPack
	}
	layout, streams, labels := &frames[0], frames[1:1+streamCount], [][]byte{nil}
	columns := make([]columnDecoder, len(frames)-1-streamCount)
	for index := range columns {
		columns[index].codes = &frames[1+streamCount+index]
	}
	const expectedExpansion = 4
	buffer, starts := make([]byte, 0, expectedExpansion*byteCount), []int(nil)
	for len(layout.remaining) > 0 {
		column := int(layout.readBytes(1)[0])
		switch {
		case column > len(labels) || column >= len(columns):
			return nil, fmt.Errorf("the layout names the undefined column %d", column)
		case column == len(labels):
			labels = append(labels, layout.readBytes(layout.readVarint()))
		case column == 0:
			starts = append(starts, len(buffer))
		}
		buffer = columns[column].appendNextValue(append(buffer, labels[column]...), streams)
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
