package storage

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A frame starts at a multiple of PageBytes in its segment, so that no write touches a page of an
// earlier frame. Its integers are big-endian:
//
//	CRC-32C of the rest (4) | length (4) | sequence (8) | sequence of the oldest frame that the log needs (8) | operations
//
// An operation is kind (1) | key length (4) | value length (4) | key | value. The kind is 1 for a put, 2 for a
// range deletion, whose value is its upper bound, and 3 for a put whose value is a MinLZ block.
//
// A segment's file is named by its first frame and a random salt,
// from which each CRC starts. Only the last frame can be torn, so any other gap in the sequence is corruption.
//
// A copy follows each frame at the next page, in the same write, so that damage to the last frame is not taken
// for a torn write. Its CRC starts from the complement of the salt. Earlier releases wrote no copies, and skip them.
const (
	frameHeaderBytes     = 24
	operationHeaderBytes = 9

	operationPut           = 1
	operationDeleteRange   = 2
	operationPutCompressed = 3
)

// logFrame holds the batches between two calls of Sync.
type logFrame struct {
	segment     *logSegment
	sequence    uint64
	offset      int
	hasDeletion bool
	// data holds the frame until it is durable, and is nil afterwards.
	data []byte
}

type logOperation struct {
	logRow
	upperBound string
}

func appendOperation(encoded []byte, kind byte, key, value []byte) []byte {
	encoded = append(slices.Grow(encoded, operationHeaderBytes+len(key)+len(value)), kind)
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, uint32(len(key))), uint32(len(value)))
	return append(append(encoded, key...), value...)
}

// parseOperations returns the operations from offset in data, which is the verified content of frame.
func parseOperations(frame *logFrame, data []byte, offset int) (operations []logOperation) {
	for offset < len(data) {
		keyOffset := offset + operationHeaderBytes
		valueOffset := keyOffset + int(binary.BigEndian.Uint32(data[offset+1:]))
		value := data[valueOffset:][:binary.BigEndian.Uint32(data[offset+5:])]
		operation := logOperation{logRow: logRow{
			kind: data[offset], key: string(data[keyOffset:valueOffset]), frame: frame, offset: valueOffset, length: len(value), checksum: crc32.Checksum(value, checksumTable),
		}}
		if operation.kind == operationDeleteRange {
			operation.upperBound = string(value)
		}
		operations, offset = append(operations, operation), valueOffset+len(value)
	}
	return operations
}

// sealFrame fills in the header of data.
func sealFrame(data []byte, salt uint32, sequence, oldestSequence uint64) {
	binary.BigEndian.PutUint32(data[4:], uint32(len(data)))
	binary.BigEndian.PutUint64(data[8:], sequence)
	binary.BigEndian.PutUint64(data[16:], oldestSequence)
	binary.BigEndian.PutUint32(data, crc32.Update(salt, checksumTable, data[4:]))
}

// parseFrame returns the frame at the start of content, or nil data if there is no valid one.
func parseFrame(content []byte, salt uint32) (data []byte, sequence, oldestSequence uint64) {
	if len(content) < frameHeaderBytes {
		return nil, 0, 0
	}
	length := int(binary.BigEndian.Uint32(content[4:]))
	if length < frameHeaderBytes || length > len(content) || crc32.Update(salt, checksumTable, content[4:length]) != binary.BigEndian.Uint32(content) {
		return nil, 0, 0
	}
	return content[:length], binary.BigEndian.Uint64(content[8:]), binary.BigEndian.Uint64(content[16:])
}
