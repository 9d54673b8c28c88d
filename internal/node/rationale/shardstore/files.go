package shardstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A shard file is a header followed by records. Integers are big-endian and checksums are CRC-32C.
//
//	header: magic (8) | version (4) | marker (8) | checksum of the preceding bytes (4)
//	record: marker (8) | payload length (4) | payload checksum (4) | wire.Shard
//
// The marker is random and never leaves the node. A replay searches for it to continue after a
// corrupt record, and a peer cannot plant a record inside its shard data.
//
// Zeros may follow the last record. A process never writes to the files of an earlier
// one, so a torn tail needs no repair.
const (
	fileMagic         = "QRTSHARD"
	fileVersion       = 1
	FileSuffix        = ".shards"
	markerBytes       = 8
	fileHeaderBytes   = 24
	recordHeaderBytes = 16
	maxRecordBytes    = codec.MaxSegmentBytes
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// position is a byte offset in a shard file.
type position struct {
	file   uint64
	offset uint32
}

// shardFiles is the directory of shard files.
type shardFiles struct {
	storage.Environment
	directory string
}

func (f shardFiles) getPath(number uint64) string {
	return filepath.Join(f.directory, fmt.Sprintf("%020d%s", number, FileSuffix))
}

// listNumbers returns the numbers of the files in ascending order.
func (f shardFiles) listNumbers() ([]uint64, error) {
	names, err := f.FileSystem.List(f.directory)
	var numbers []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, FileSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

var errCorruptHeader = errors.New("the file header is torn or corrupt")

// readMarker verifies the header of file and returns its marker.
func readMarker(file vfs.File) ([]byte, error) {
	header := make([]byte, fileHeaderBytes)
	if count, err := file.ReadAt(header, 0); count < len(header) && !errors.Is(err, io.EOF) {
		return nil, err
	}
	checked := header[:fileHeaderBytes-4]
	if binary.BigEndian.Uint32(header[len(checked):]) != crc32.Checksum(checked, checksumTable) {
		return nil, errCorruptHeader
	}
	if version := binary.BigEndian.Uint32(header[len(fileMagic):]); version != fileVersion {
		return nil, fmt.Errorf("the file has format version %d; this binary reads version %d", version, fileVersion)
	}
	return checked[len(checked)-markerBytes:], nil
}

// parseRecord returns the shard in record. The shard refers to the bytes of record.
func parseRecord(record, marker []byte) (*wire.Shard, error) {
	payload := record[recordHeaderBytes:]
	if !bytes.HasPrefix(record, marker) || binary.BigEndian.Uint32(record[markerBytes:]) != uint32(len(payload)) ||
		binary.BigEndian.Uint32(record[markerBytes+4:]) != crc32.Checksum(payload, checksumTable) {
		return nil, errors.New("the record has a wrong marker, length or checksum")
	}
	shard := &wire.Shard{}
	if err := shard.UnmarshalVTUnsafe(payload); err != nil {
		return nil, err
	}
	return shard, nil
}

// replayFile returns the entries of the intact records from start to the end of its file. It
// syncs the file, whose last records may only be in the page cache.
func (f shardFiles) replayFile(start position) (entries []Entry, err error) {
	path := f.getPath(start.file)
	file, err := f.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	marker, err := readMarker(file)
	if errors.Is(err, errCorruptHeader) {
		f.Logger.Warn("skipping a shard file", "path", path, "error", err)
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	start.offset = max(start.offset, fileHeaderBytes)
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return scanRecords(io.NewSectionReader(file, int64(start.offset), max(0, information.Size()-int64(start.offset))), start, marker)
}

func scanRecords(source *io.SectionReader, next position, marker []byte) (entries []Entry, err error) {
	reader := bufio.NewReaderSize(source, int(min(source.Size(), maxRecordBytes)))
	for {
		record, err := reader.Peek(recordHeaderBytes)
		if errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		consumed := 1
		length := recordHeaderBytes + int64(binary.BigEndian.Uint32(record[markerBytes:]))
		if bytes.HasPrefix(record, marker) && length <= int64(reader.Size()) {
			if record, err = reader.Peek(int(length)); err != nil && !errors.Is(err, io.EOF) {
				return nil, err
			}
			if shard, err := parseRecord(record, marker); err == nil {
				entries = append(entries, newEntry(shard, next, len(record)))
				consumed = len(record)
			}
		}
		_, _ = reader.Discard(consumed) // The bytes are buffered.
		next.offset += uint32(consumed)
	}
}
