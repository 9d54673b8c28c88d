package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/minio/minlz"

	"github.com/lorvane/quorate/internal/core/kv"
)

// A value file is a sequence of records, each of which is one value as a MinLZ block. The value's row
// holds a reference, whose integers are big-endian:
//
//	magic (8) | key prefix (1) | first batch of the file (8) | offset (4) | length (4) | CRC-32C of the record (4)
const (
	referenceMagic   = "\xffQRTVAL\x01"
	valueFileIDBytes = 9
	referenceBytes   = len(referenceMagic) + valueFileIDBytes + 12
	valueFileSuffix  = ".values"
)

var (
	errCorruptValue = kv.ErrUnreadableValue
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
)

// valueFileID names a value file by the first byte of its keys and the number of its first batch.
type valueFileID struct {
	prefix     byte
	firstBatch uint64
}

func (id valueFileID) getName() string {
	return fmt.Sprintf("%02x-%020d%s", id.prefix, id.firstBatch, valueFileSuffix)
}

func (id valueFileID) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, id.prefix), id.firstBatch)
}

func parseValueFileID(encoded []byte) valueFileID {
	return valueFileID{encoded[0], binary.BigEndian.Uint64(encoded[1:])}
}

// valueReference locates and authenticates one record.
type valueReference struct {
	file                     valueFileID
	offset, length, checksum uint32
}

func newValueReference(file valueFileID, offset uint32, record []byte) valueReference {
	return valueReference{file, offset, uint32(len(record)), crc32.Checksum(record, checksumTable)}
}

func (r valueReference) encodeRow() []byte {
	row := r.file.appendTo(append(make([]byte, 0, referenceBytes), referenceMagic...))
	for _, field := range []uint32{r.offset, r.length, r.checksum} {
		row = binary.BigEndian.AppendUint32(row, field)
	}
	return row
}

func isValueReference(row []byte) bool {
	return len(row) == referenceBytes && bytes.HasPrefix(row, []byte(referenceMagic))
}

func parseValueReference(row []byte) valueReference {
	file, fields := row[len(referenceMagic):], row[len(referenceMagic)+valueFileIDBytes:]
	return valueReference{parseValueFileID(file), binary.BigEndian.Uint32(fields), binary.BigEndian.Uint32(fields[4:]), binary.BigEndian.Uint32(fields[8:])}
}

// encodeRecord overwrites buffer, or allocates if that is too small.
func encodeRecord(buffer, value []byte) []byte {
	record, err := minlz.Encode(buffer, value, minlz.LevelFastest)
	if err != nil {
		panic(err) // A logged value has at most minlz.MaxBlockSize bytes.
	}
	return record
}

// decodeRecord verifies that record is the one that r refers to, and returns its value.
func (r valueReference) decodeRecord(record []byte) ([]byte, error) {
	if crc32.Checksum(record, checksumTable) != r.checksum {
		return nil, fmt.Errorf("%w: the record at offset %d of %s has a wrong checksum", errCorruptValue, r.offset, r.file.getName())
	}
	return minlz.Decode(nil, record)
}
