package shardstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/node/storage"
)

// damageTracker holds what this process knows of the state of its shard files. It is safe for concurrent use.
type damageTracker struct {
	// reportCount is the number of calls of reportDamage, each of which signals reported.
	reportCount atomic.Uint64
	reported    chan struct{}

	mutex sync.Mutex
	// suspectFiles have shown damage since they were last read in full.
	suspectFiles map[uint64]bool
	// verifiedEnds holds, by file, the highest end of a record that was read.
	verifiedEnds map[uint64]uint32
}

func newDamageTracker() *damageTracker {
	return &damageTracker{reported: make(chan struct{}, 1), suspectFiles: map[uint64]bool{}, verifiedEnds: map[uint64]uint32{}}
}

// reportDamage marks the redundancy as unverified until every record of file has been read again or rebuilt.
func (d *damageTracker) reportDamage(file uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.suspectFiles[file] = true
	delete(d.verifiedEnds, file)
	d.reportCount.Add(1)
	wakeup.Send(d.reported)
}

func (d *damageTracker) recordVerified(stored Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.verifiedEnds[stored.file] = max(d.verifiedEnds[stored.file], stored.getEnd())
}

// untrackFile must precede the intended removal of file.
func (d *damageTracker) untrackFile(file uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.verifiedEnds, file)
}

func (d *damageTracker) copyVerifiedEnds() map[uint64]uint32 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.verifiedEnds)
}

func (d *damageTracker) takeSuspectFiles() (files []uint64, reportCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	files = slices.Sorted(maps.Keys(d.suspectFiles))
	clear(d.suspectFiles)
	return files, d.reportCount.Load()
}

// VerifyDamagedFiles marks the unreadable records of each file that has vanished, shrunk or shown damage. It
// returns the value of damageTracker.reportCount that those marks cover.
func (s *Store) VerifyDamagedFiles(ctx context.Context) (reportCount uint64, err error) {
	for file, end := range s.damage.copyVerifiedEnds() {
		if !s.files.hasLength(file, end) {
			s.damage.reportDamage(file)
		}
	}
	for {
		files, reportCount := s.damage.takeSuspectFiles()
		if len(files) == 0 {
			return reportCount, nil
		}
		for _, file := range files {
			if err := s.verifyFile(ctx, file); err != nil {
				return 0, err
			}
		}
	}
}

func (s *Store) verifyFile(ctx context.Context, file uint64) error {
	records, err := s.listRecords(file)
	if err == nil {
		records, err = s.selectIndexed(records)
	}
	for err == nil && len(records) > 0 {
		var batch []Entry
		batch, records = splitRecords(records)
		start := time.Now()
		if _, err = s.readEntries(batch); !delay.Sleep(ctx, storage.ScrubPauseFactor*time.Since(start)) {
			return ErrClosed
		}
	}
	return err
}

// hasLength reports whether the path of file exists and has at least byteCount bytes.
func (f shardFiles) hasLength(file uint64, byteCount uint32) bool {
	information, err := f.FileSystem.Stat(f.getPath(file))
	return err == nil && information.Size() >= int64(byteCount)
}

// GetDamageCount returns how often this process has found a damaged file.
func (s *Store) GetDamageCount() uint64 { return s.damage.reportCount.Load() }

// GetDamageSignal returns the channel that signals each increase of GetDamageCount to one receiver.
func (s *Store) GetDamageSignal() <-chan struct{} { return s.damage.reported }
