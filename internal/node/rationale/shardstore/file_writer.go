package shardstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// fileWriter appends to one file. It bypasses the page cache, because shards are rarely read, and
// allocating pages for them costs more CPU time than all other work of a holder.
type fileWriter struct {
	file     vfs.File
	appender storage.Appender
	marker   [markerBytes]byte
	// end is the position after the buffered records.
	end position
	// buffer holds the file's content from a multiple of storage.PageBytes to end. Its address and
	// capacity are multiples of storage.PageBytes.
	buffer []byte
}

// createFile creates a file with a number above lastNumber and makes its name durable. Numbers
// come from the clock, so that a position is not reused after the disk is lost or rolled back.
func (f shardFiles) createFile(lastNumber uint64) (*fileWriter, error) {
	writer := &fileWriter{end: position{max(lastNumber+1, uint64(time.Now().UnixNano())), fileHeaderBytes}}
	_, _ = rand.Read(writer.marker[:])
	header := append(binary.BigEndian.AppendUint32([]byte(fileMagic), fileVersion), writer.marker[:]...)
	copy(writer.extendBuffer(fileHeaderBytes), binary.BigEndian.AppendUint32(header, crc32.Checksum(header, checksumTable)))
	var err error
	if writer.file, err = f.FileSystem.Create(f.getPath(writer.end.file), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	enableDirectIO(writer.file)
	if err := storage.SyncDirectory(f.FileSystem, f.directory); err != nil {
		return nil, errors.Join(err, writer.file.Close())
	}
	return writer, nil
}

// extendBuffer appends byteCount bytes of undefined content to w.buffer, and returns them.
func (w *fileWriter) extendBuffer(byteCount int) []byte {
	start, end := len(w.buffer), len(w.buffer)+byteCount
	if end > cap(w.buffer) {
		w.buffer = append(storage.AllocatePages(2 * end)[:0], w.buffer...)
	}
	w.buffer = w.buffer[:end]
	return w.buffer[start:]
}

// addRecord buffers shard and returns its index entry.
func (w *fileWriter) addRecord(shard *wire.Shard) Entry {
	length := recordHeaderBytes + shard.SizeVT()
	record := w.extendBuffer(length)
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

// syncRecords makes the buffered records durable. The next call writes a partial last block again,
// with the same bytes for these records, so tearing that write cannot change them.
func (w *fileWriter) syncRecords() error {
	length := len(w.buffer)
	blocks := w.buffer[:storage.RoundUpToPage(length)]
	clear(blocks[length:])
	if err := w.appender.WritePages(w.file, blocks, int64(w.end.offset)-int64(length)); err != nil {
		return err
	}
	w.buffer = append(w.buffer[:0], w.buffer[length-length%storage.PageBytes:]...)
	return nil
}
