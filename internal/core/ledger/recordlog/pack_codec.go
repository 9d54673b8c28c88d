package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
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
	if len(r.remaining) > 0 && r.remaining[0] < 0x80 {
		number := r.remaining[0]
		r.remaining = r.remaining[1:]
		return uint64(number)
	}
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

// decodedPack is a decompressed and checked pack. It formats a record only on request, because most reads need one of them.
type decodedPack struct {
	streams [streamCount][]byte
	columns []packColumn
	values  []packValue
	// valueIndexes lists the values of all records in order. Those of record i begin at recordStarts[i], and end at the next start.
	valueIndexes []uint32
	recordStarts []int
}

type packColumn struct{ label, codes []byte }

// decodeBuffers holds the temporary memory of decodePack.
type decodeBuffers struct {
	content []byte
	values  []packValue
	// columnValues lists, for each column, the indexes in values of its distinct values.
	columnValues [maxColumnCount][]uint32
}

var decodeBufferPool = sync.Pool{New: func() any { return new(decodeBuffers) }}

// decompressFrames returns frames that do not refer to b.
func (b *decodeBuffers) decompressFrames(compressed []byte) (frames []packReader, err error) {
	ends := make([]int, 0, 1+streamCount+maxColumnCount)
	b.content = b.content[:0]
	for source := (packReader{remaining: compressed}); len(source.remaining) > 0; ends = append(ends, len(b.content)) {
		b.content, err = getDecoder().DecodeAll(source.readBytes(source.readVarint()), b.content)
		if err := errors.Join(source.err, err); err != nil {
			return nil, err
		}
	}
	frames = make([]packReader, len(ends))
	content, start := bytes.Clone(b.content), 0
	for index, end := range ends {
		frames[index].remaining, start = content[start:end], end
	}
	return frames, nil
}

func decodePack(pack []byte) (*decodedPack, error) {
	if len(pack) == 0 || pack[0] != packVersion {
		return nil, fmt.Errorf("the pack does not begin with version %d", packVersion)
	}
	buffers := decodeBufferPool.Get().(*decodeBuffers)
	defer decodeBufferPool.Put(buffers)
	frames, err := buffers.decompressFrames(pack[1:])
	if err != nil {
		return nil, err
	}
	columnCount := len(frames) - 1 - streamCount
	if columnCount < 1 || columnCount > maxColumnCount {
		return nil, errTruncatedPack
	}
	layout, streams, codes := &frames[0], frames[1:1+streamCount], frames[1+streamCount:]
	p := &decodedPack{
		columns: make([]packColumn, columnCount), values: buffers.values[:0],
		valueIndexes: make([]uint32, 0, len(layout.remaining)), recordStarts: make([]int, 0, PackSize+1),
	}
	for index := range p.streams {
		p.streams[index] = streams[index].remaining
	}
	for index := range p.columns {
		p.columns[index].codes, buffers.columnValues[index] = codes[index].remaining, buffers.columnValues[index][:0]
	}
	for labelCount := 1; len(layout.remaining) > 0; {
		column := int(layout.readBytes(1)[0])
		switch {
		case column > labelCount || column >= columnCount:
			return nil, fmt.Errorf("the layout names the undefined column %d", column)
		case column == labelCount:
			p.columns[column].label = layout.readBytes(layout.readVarint())
			labelCount++
		case column == 0:
			p.recordStarts = append(p.recordStarts, len(p.valueIndexes))
		}
		p.valueIndexes = append(p.valueIndexes, p.readValue(column, &codes[column], streams, &buffers.columnValues[column]))
	}
	for _, frame := range frames {
		if frame.err != nil {
			return nil, frame.err
		}
	}
	buffers.values, p.values = p.values, slices.Clone(p.values)
	p.recordStarts = append(p.recordStarts, len(p.valueIndexes))
	return p, nil
}

func (p *decodedPack) getRecordCount() int { return len(p.recordStarts) - 1 }

// appendRecord appends the record at position, which is counted from the start of the pack.
func (p *decodedPack) appendRecord(output []byte, position int) []byte {
	for _, index := range p.valueIndexes[p.recordStarts[position]:p.recordStarts[position+1]] {
		output = p.appendValue(output, p.values[index])
	}
	return output
}

// formatRecords returns the records from firstPosition to endPosition.
func (p *decodedPack) formatRecords(firstPosition, endPosition int) [][]byte {
	const expectedRecordBytes = 1 << 10
	records, buffer := make([][]byte, endPosition-firstPosition), make([]byte, 0, expectedRecordBytes)
	for index := range records {
		buffer = p.appendRecord(buffer[:0], firstPosition+index)
		records[index] = bytes.Clone(buffer)
	}
	return records
}
