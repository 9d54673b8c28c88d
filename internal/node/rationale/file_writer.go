package rationale

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// fileWriter appends to one file.
type fileWriter struct {
	file   vfs.File
	marker [markerBytes]byte
	// end is the position after the buffered records.
	end position
	// buffer holds the bytes before end that are not written yet.
	buffer []byte
}

// createFile creates a file with a number above lastNumber and makes its name durable. Numbers
// come from the clock, so that a position is not reused after the disk is lost or rolled back.
func (f shardFiles) createFile(lastNumber uint64) (*fileWriter, error) {
	writer := &fileWriter{end: position{max(lastNumber+1, uint64(time.Now().UnixNano())), fileHeaderBytes}}
	_, _ = rand.Read(writer.marker[:])
	header := append(binary.BigEndian.AppendUint32([]byte(fileMagic), fileVersion), writer.marker[:]...)
	writer.buffer = binary.BigEndian.AppendUint32(header, crc32.Checksum(header, checksumTable))
	var err error
	if writer.file, err = f.FileSystem.Create(f.getPath(writer.end.file), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err := storage.SyncDirectory(f.FileSystem, f.directory); err != nil {
		return nil, errors.Join(err, writer.file.Close())
	}
	return writer, nil
}

// addRecord buffers shard and returns its index entry.
func (w *fileWriter) addRecord(shard *wire.Shard) entry {
	start, length := len(w.buffer), recordHeaderBytes+shard.SizeVT()
	w.buffer = slices.Grow(w.buffer, length)[:start+length]
	record := w.buffer[start:]
	payload := record[recordHeaderBytes:]
	if _, err := shard.MarshalToSizedBufferVT(payload); err != nil {
		panic(err) // The buffer has the size that the encoder asked for.
	}
	copy(record, w.marker[:])
	binary.BigEndian.PutUint32(record[markerBytes:], uint32(len(payload)))
	binary.BigEndian.PutUint32(record[markerBytes+4:], crc32.Checksum(payload, checksumTable))
	added := newEntry(shard, w.end, length)
	w.end.offset += uint32(length)
	return added
}

// syncRecords makes the buffered records durable.
func (w *fileWriter) syncRecords() error {
	if _, err := w.file.Write(w.buffer); err != nil {
		return err
	}
	w.buffer = w.buffer[:0]
	return w.file.SyncData()
}
