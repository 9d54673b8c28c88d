package storage

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentNameFormat = "%020d-%08x.blocks"
	// A segment ends at maxSegmentBytes or with a deletion. Files are removed whole, so a deleted value
	// leaves the disk at the latest with the values that were written before the next deletion.
	maxSegmentBytes = 64 << 20
	// maxSegmentFrames bounds that time after a start, when the first deletion is several snapshots away.
	maxSegmentFrames = 2048
)

// logSegment is one file of a blockLog. A process never appends to the files of an earlier one, so a
// torn frame needs no repair.
type logSegment struct {
	firstSequence uint64
	// salt starts the checksum of each frame, so that no stored value can have the form of a frame.
	salt uint32
	// file is nil before the first frame.
	file      vfs.File
	appender  Appender
	liveBytes int
}

func newLogSegment(firstSequence uint64) *logSegment {
	return &logSegment{firstSequence: firstSequence, salt: rand.Uint32()}
}

func (s *logSegment) getName() string { return fmt.Sprintf(segmentNameFormat, s.firstSequence, s.salt) }

func (s *logSegment) readBytes(buffer []byte, offset int) error {
	_, err := io.ReadFull(io.NewSectionReader(s.file, int64(offset), int64(len(buffer))), buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s is truncated", errCorruptValue, s.getName())
	}
	return err
}

func (l *blockLog) getPath(segment *logSegment) string {
	return filepath.Join(l.directory, segment.getName())
}

// writeFrame makes frame durable, and returns the buffer that it has written.
func (l *blockLog) writeFrame(frame *logFrame, oldestSequence uint64) (buffer []byte, err error) {
	segment, buffer := frame.segment, frame.data
	sealFrame(buffer, segment.salt, frame.sequence, oldestSequence)
	buffer = append(buffer, make([]byte, RoundUpToPage(len(buffer))-len(buffer))...)
	buffer = append(buffer, buffer...)
	sealFrame(buffer[len(buffer)/2:][:len(frame.data)], ^segment.salt, frame.sequence, oldestSequence)
	if segment.file == nil {
		if segment.file, err = l.environment.FileSystem.Create(l.getPath(segment), vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
	}
	if err := segment.appender.WritePages(segment.file, buffer, int64(frame.offset)); err != nil || frame.offset > 0 {
		return buffer, err
	}
	return buffer, SyncDirectory(l.environment.FileSystem, l.directory)
}

// removeObsoleteFiles leaves the files to a later call while a read is in progress.
func (l *blockLog) removeObsoleteFiles() (err error) {
	if len(l.obsolete) == 0 || !l.removalMutex.TryLock() {
		return nil
	}
	obsolete := l.obsolete
	l.obsolete = nil
	l.removalMutex.Unlock()
	for _, segment := range obsolete {
		err = errors.Join(err, segment.closeFile(), l.environment.FileSystem.Remove(l.getPath(segment)))
	}
	return err
}

func (s *logSegment) closeFile() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func (l *blockLog) closeFiles() (err error) {
	for _, segment := range slices.Concat(l.segments, l.obsolete) {
		err = errors.Join(err, segment.closeFile())
	}
	return err
}

// storedFrame is a valid frame of a file.
type storedFrame struct {
	sequence, oldestSequence uint64
	operations               []logOperation
}

// loadSegments builds the index from the files. A frame is written only once its predecessor is durable,
// so only the last one can be torn, and any other gap in the sequence is corruption.
func (l *blockLog) loadSegments() (nextSequence uint64, err error) {
	names, err := l.environment.FileSystem.List(l.directory)
	if err != nil {
		return 0, err
	}
	slices.Sort(names)
	var frames []storedFrame
	for _, name := range slices.Backward(names) {
		segment := &logSegment{}
		if _, err := fmt.Sscanf(name, segmentNameFormat, &segment.firstSequence, &segment.salt); err != nil || name != segment.getName() {
			continue
		}
		var segmentFrames []storedFrame
		if len(frames) == 0 || frames[0].sequence > frames[len(frames)-1].oldestSequence {
			if segmentFrames, err = l.readSegment(segment); err != nil {
				return 0, errors.Join(err, segment.closeFile())
			}
		}
		if len(segmentFrames) == 0 {
			l.obsolete = append(l.obsolete, segment)
		} else {
			l.segments, frames = slices.Insert(l.segments, 0, segment), append(segmentFrames, frames...)
		}
	}
	if l.spareBuffer = nil; len(frames) == 0 {
		return 1, nil
	}
	nextSequence = frames[len(frames)-1].oldestSequence
	for _, frame := range frames {
		if frame.sequence != nextSequence {
			return 0, fmt.Errorf("%w: frame %d is missing or damaged", errCorruptValue, nextSequence)
		}
		nextSequence++
		for _, operation := range frame.operations {
			l.applyOperation(operation)
		}
	}
	// The previous process may have ended between the write and the fdatasync of its last frame.
	return nextSequence, errors.Join(l.segments[len(l.segments)-1].file.SyncData(), SyncDirectory(l.environment.FileSystem, l.directory))
}

// readSegment opens the file of segment, and returns all valid frames in it.
func (l *blockLog) readSegment(segment *logSegment) (frames []storedFrame, err error) {
	if segment.file, err = l.environment.FileSystem.OpenReadWrite(l.getPath(segment), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	info, err := segment.file.Stat()
	if err != nil {
		return nil, err
	}
	l.spareBuffer = slices.Grow(l.spareBuffer[:0], int(info.Size()))
	content := l.spareBuffer[:info.Size()]
	if err := segment.readBytes(content, 0); err != nil {
		return nil, err
	}
	for offset := 0; offset < len(content); {
		data, sequence, oldestSequence := parseFrame(content[offset:], segment.salt)
		if data == nil {
			data, sequence, oldestSequence = parseFrame(content[offset:], ^segment.salt)
		}
		if data != nil && (len(frames) == 0 || frames[len(frames)-1].sequence != sequence) {
			frame := &logFrame{segment: segment, sequence: sequence, offset: offset}
			frames = append(frames, storedFrame{sequence, oldestSequence, parseOperations(frame, data, frameHeaderBytes)})
		}
		offset += RoundUpToPage(max(len(data), 1))
	}
	return frames, nil
}
