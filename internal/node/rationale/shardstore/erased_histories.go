package shardstore

import (
	"encoding/binary"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
)

// erasedPrefixes maps the prefix of the hash of each erased history to a number that exceeds those of its segments.
type erasedPrefixes map[[codec.HistoryPrefixBytes]byte]uint64

func (e erasedPrefixes) addHistory(history codec.HistoryHash, endNumber uint64) {
	prefix := [codec.HistoryPrefixBytes]byte(history[:])
	e[prefix] = max(e[prefix], endNumber)
}

// matchesEntry reports whether the segment of entry may hold a reply on one of the histories.
func (e erasedPrefixes) matchesEntry(entry Entry) bool {
	for rest := entry.historyPrefixes; len(rest) >= codec.HistoryPrefixBytes && len(e) > 0; rest = rest[codec.HistoryPrefixBytes:] {
		if entry.id.Number < e[[codec.HistoryPrefixBytes]byte([]byte(rest[:codec.HistoryPrefixBytes]))] {
			return true
		}
	}
	return false
}

func newErasedHistoryKey(history codec.HistoryHash) []byte {
	return append(newKey(prefixErasedHistory), history[:]...)
}

func newCandidateKey(id codec.SegmentID) []byte {
	return binary.BigEndian.AppendUint64(newKey(prefixErasureCandidate, byte(id.Author)), id.Number)
}

func (x *index) loadErasedPrefixes() error {
	x.erasedPrefixes = erasedPrefixes{}
	return x.scanRows(newKey(prefixErasedHistory), newKey(prefixErasedHistory+1), func(key, value []byte) bool {
		x.erasedPrefixes.addHistory(codec.HistoryHash(key[1:]), binary.BigEndian.Uint64(value))
		return true
	})
}

// IsHistoryErased reports whether AddErasedHistory has succeeded for history.
func (x *index) IsHistoryErased(history codec.HistoryHash) (bool, error) {
	value, err := x.getValue(newErasedHistoryKey(history))
	return value != nil, err
}

// AddErasedHistory durably makes each segment with a number in [firstNumber, endNumber) an erasure candidate if its shard
// has the prefix of history. That includes the shards which are stored later. A repeated call does nothing.
func (s *Store) AddErasedHistory(history codec.HistoryHash, firstNumber, endNumber uint64) error {
	if isErased, err := s.IsHistoryErased(history); isErased || err != nil {
		return err
	}
	if err := s.runOnWriter(func() error { s.erasedPrefixes.addHistory(history, endNumber); return nil }); err != nil {
		return err
	}
	added := erasedPrefixes{}
	added.addHistory(history, endNumber)
	var candidates []codec.SegmentID
	err := s.scanRows(newShardKey(codec.SegmentID{Number: firstNumber}), newShardKey(codec.SegmentID{Number: max(firstNumber, endNumber)}), func(key, value []byte) bool {
		if entry := parseEntry(codec.ParseSegmentID(key[1:]), value); added.matchesEntry(entry) {
			candidates = append(candidates, entry.id)
		}
		return true
	})
	if err != nil {
		return err
	}
	err = s.writeRows(func(batch kv.Batch) {
		for _, id := range candidates {
			batch.Put(newCandidateKey(id), nil)
		}
		batch.Put(newErasedHistoryKey(history), binary.BigEndian.AppendUint64(nil, endNumber))
	})
	if err != nil {
		return err
	}
	return s.syncRows()
}

// ListErasureCandidates returns up to maxCount candidates of the author of first, from the number of first.
func (x *index) ListErasureCandidates(first codec.SegmentID, maxCount int) (candidates []codec.SegmentID, err error) {
	err = x.scanRows(newCandidateKey(first), newKey(prefixErasureCandidate, byte(first.Author)+1), func(key, _ []byte) bool {
		candidates = append(candidates, codec.SegmentID{Number: binary.BigEndian.Uint64(key[2:]), Author: first.Author})
		return len(candidates) < maxCount
	})
	return candidates, err
}

// RemoveErasureCandidate requires that the segment id holds no reply on an erased history.
func (x *index) RemoveErasureCandidate(id codec.SegmentID) error {
	return x.writeRows(func(batch kv.Batch) { batch.Delete(newCandidateKey(id)) })
}
