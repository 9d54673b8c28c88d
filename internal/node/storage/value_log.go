package storage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// A value file is complete at maxValueFileBytes, or maxValueFileBatches after its first batch. Files
// are removed whole, so the second limit bounds how long a rarely used one keeps deleted values.
const (
	maxValueFileBytes   = 64 << 20
	maxValueFileBatches = 1 << 18
)

// maxPendingBytes bounds the memory of the queued records while no Sync occurs or the disk is slow.
const maxPendingBytes = 32 << 20

// writeBufferBytes joins the writes of small records.
const writeBufferBytes = 32 << 10

// valueLog appends records to value files and reads them. An append only queues its record, so that
// a commit does not wait for the file system.
type valueLog struct {
	fileSystem vfs.FS
	directory  string
	// heads holds the file that takes the next record of each key prefix. A process never appends to the
	// files of an earlier one, so a torn record needs no repair. Database.commitMutex guards the map.
	heads     map[byte]*valueFileHead
	idleFiles idleValueFiles

	// syncMutex serializes syncRecords.
	syncMutex    sync.Mutex
	pendingMutex sync.Mutex
	// pending holds the records that are not durable yet, oldest first.
	pending      []pendingRecord
	pendingBytes atomic.Int64
}

type valueFileHead struct {
	id             valueFileID
	byteCount      uint32
	minKey, maxKey []byte
}

type pendingRecord struct {
	reference valueReference
	record    []byte
}

func (l *valueLog) getPath(file valueFileID) string {
	return filepath.Join(l.directory, file.getName())
}

// appendRecord queues the record of key. It returns its reference and its file.
func (l *valueLog) appendRecord(batchNumber uint64, key, record []byte) (reference valueReference, head *valueFileHead) {
	head = l.heads[key[0]]
	// A batch does not span files, because its number is the name of a new file.
	if head == nil || head.byteCount >= maxValueFileBytes && batchNumber > head.id.firstBatch || batchNumber-head.id.firstBatch >= maxValueFileBatches {
		head = &valueFileHead{id: valueFileID{key[0], batchNumber}}
		l.heads[key[0]] = head
	}
	reference = newValueReference(head.id, head.byteCount, record)
	head.byteCount += reference.length
	if bytes.Compare(key, head.maxKey) > 0 {
		head.maxKey = key
	}
	if head.minKey == nil || bytes.Compare(key, head.minKey) < 0 {
		head.minKey = key
	}
	l.pendingMutex.Lock()
	defer l.pendingMutex.Unlock()
	l.pending = append(l.pending, pendingRecord{reference, record})
	l.pendingBytes.Add(int64(cap(record)))
	return reference, head
}

// listPending returns a slice whose elements never change.
func (l *valueLog) listPending() []pendingRecord {
	l.pendingMutex.Lock()
	defer l.pendingMutex.Unlock()
	return l.pending
}

// syncRecords makes every queued record durable.
func (l *valueLog) syncRecords() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	pending := l.listPending()
	if len(pending) == 0 {
		return nil
	}
	recordsByFile, byteCount := map[valueFileID][]pendingRecord{}, 0
	for _, next := range pending {
		byteCount += cap(next.record)
		recordsByFile[next.reference.file] = append(recordsByFile[next.reference.file], next)
	}
	var writers errgroup.Group
	for _, records := range recordsByFile {
		writers.Go(func() error { return l.writeRecords(records) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	l.pendingMutex.Lock()
	defer l.pendingMutex.Unlock()
	l.pending = slices.Clone(l.pending[len(pending):])
	l.pendingBytes.Add(-int64(byteCount))
	return nil
}

// writeRecords durably writes consecutive records of one file.
func (l *valueLog) writeRecords(records []pendingRecord) error {
	first := records[0].reference
	file, err := l.fileSystem.OpenReadWrite(l.getPath(first.file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(io.NewOffsetWriter(file, int64(first.offset)), writeBufferBytes)
	for _, next := range records {
		_, _ = writer.Write(next.record) // Flush returns the error.
	}
	if err := writer.Flush(); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(file.SyncData(), file.Close()); err != nil || first.offset > 0 {
		return err
	}
	return SyncDirectory(l.fileSystem, l.directory)
}

// readValue returns the value at reference. An error that wraps errCorruptValue is not the operating system's.
func (l *valueLog) readValue(reference valueReference) ([]byte, error) {
	for _, next := range l.listPending() {
		if next.reference == reference {
			return reference.decodeRecord(next.record)
		}
	}
	record := make([]byte, reference.length)
	err := l.readRecord(reference, record)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: %s is missing or truncated", errCorruptValue, reference.file.getName())
	} else if err != nil {
		return nil, err
	}
	return reference.decodeRecord(record)
}

// readRecord fills record from the file of reference.
func (l *valueLog) readRecord(reference valueReference, record []byte) (err error) {
	file, found := l.idleFiles.takeFile(reference.file)
	if !found {
		file = openValueFile{id: reference.file, openTime: time.Now()}
		if file.File, err = l.fileSystem.Open(l.getPath(reference.file)); err != nil {
			return err
		}
	}
	defer l.idleFiles.putFile(file)
	_, err = io.ReadFull(io.NewSectionReader(file, int64(reference.offset), int64(len(record))), record)
	return err
}
