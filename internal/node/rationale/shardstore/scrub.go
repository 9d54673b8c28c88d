package shardstore

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ScrubShards reads every shard. It starts where the previous process stopped and wraps around, so
// that frequent restarts cannot keep a shard from being read. It marks the shards that satisfy isMisplaced as missing.
func (s *Store) ScrubShards(ctx context.Context, isMisplaced func(*wire.Shard) bool) error {
	start, err := s.getScrubCursor()
	if err == nil {
		err = s.scrubRange(ctx, start, nil, isMisplaced)
	}
	if err == nil && start != nil {
		err = s.scrubRange(ctx, nil, start, isMisplaced)
	}
	if err == nil {
		s.isScrubbed.Store(true)
	}
	return err
}

// scrubRange reads the shards that follow cursor, at least up to last. Either bound may be nil.
func (s *Store) scrubRange(ctx context.Context, cursor, last *codec.SegmentID, isMisplaced func(*wire.Shard) bool) error {
	isFirstPass := !s.isScrubbed.Load()
	for cursor == nil || last == nil || cursor.CompareTo(*last) < 0 {
		start := time.Now()
		entries, err := s.listEntries(cursor)
		if err != nil || len(entries) == 0 {
			return err
		}
		// A pass that waited for an empty page would never end on a busy node.
		if cursor = new(entries[len(entries)-1].id); sumLengths(entries) < BatchBytes {
			last = cursor
		}
		if isFirstPass {
			entries = slices.DeleteFunc(entries, func(stored Entry) bool { return stored.file >= s.firstOwnNumber })
		}
		shards, err := s.readEntries(entries)
		if err != nil {
			return err
		}
		maps.DeleteFunc(shards, func(_ codec.SegmentID, shard *wire.Shard) bool { return !isMisplaced(shard) })
		if err := s.markMisplaced(slices.Collect(maps.Keys(shards))); err != nil {
			return err
		}
		pause := storage.ScrubPauseFactor * time.Since(start)
		s.scrubbedBytes.Add(uint64(sumLengths(entries)))
		if err := s.SetScrubCursor(cursor); err != nil {
			return err
		}
		if !delay.Sleep(ctx, pause) {
			return ErrClosed
		}
	}
	return nil
}

// IsScrubbed reports whether this process has completed a call of ScrubShards.
func (s *Store) IsScrubbed() bool { return s.isScrubbed.Load() }

// GetScrubbedBytes returns the bytes that all calls of ScrubShards have read.
func (s *Store) GetScrubbedBytes() uint64 { return s.scrubbedBytes.Load() }
