package rationale

import (
	"cmp"
	"encoding/binary"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The rows of the index, by first key byte. Integers are big-endian.
const (
	// segment number (8), author (4) -> file (8), offset (4), length (4), root prefix (16), and the
	// segment number of the vocabulary (8) if the shard names one
	prefixShard = 's'
	// file (8), offset (4) -> segment number (8), author (4), length (4)
	prefixArrival = 'a'
	// no key -> file (8), offset (4) up to which the shard files are indexed
	prefixReplayPosition = 'p'
	// author (4) -> the length of all its records (8)
	prefixStoredBytes = 'b'
	// source (1), segment number (8), author (4) -> the length that the source reported (4)
	prefixRepair = 'r'
	// source (1) -> the cursor of the source's last page
	prefixPeerCursor = 'c'
	// no key -> the last segment number (8) and author (4) that the scrubber verified
	prefixScrubCursor = 'v'
	// segment number (8), author (4) -> nothing if the shard is required and absent, or the file (8) and
	// offset (4) of its unreadable record
	prefixMissing = 'm'
	// segment number (8), author (4) -> 1. A vote names the segment, or one that has it as its vocabulary.
	prefixRequired = 'n'
	// no key -> a cursor (8) of the votes, which only earlier releases store
	prefixVoteCursor = 'w'
	// no key -> random bytes (8), which distinguish this index from one that it has replaced
	prefixInstance = 'i'
)

const (
	segmentIDBytes  = 12
	positionBytes   = 12
	rootPrefixBytes = 16
)

// segmentID names a segment within the committee.
type segmentID struct {
	number uint64
	author uint32
}

func getSegmentID(message interface {
	GetSegment() uint64
	GetAuthor() uint32
}) segmentID {
	return segmentID{message.GetSegment(), message.GetAuthor()}
}

func (id segmentID) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, id.number), id.author)
}

// compareTo orders segments as their keys are ordered.
func (id segmentID) compareTo(other segmentID) int {
	return cmp.Or(cmp.Compare(id.number, other.number), cmp.Compare(id.author, other.author))
}

func compareSummaries(a, b *wire.ShardSummary) int { return getSegmentID(a).compareTo(getSegmentID(b)) }

func parseSegmentID(encoded []byte) segmentID {
	return segmentID{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])}
}

func (p position) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, p.file), p.offset)
}

func parsePosition(encoded []byte) position {
	return position{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])}
}

// entry locates the record of one shard.
type entry struct {
	id segmentID
	position
	length     uint32
	rootPrefix [rootPrefixBytes]byte
	// vocabularyNumber is wire.Shard.VocabularySegment.
	vocabularyNumber uint64
}

func newEntry(shard *wire.Shard, start position, length int) entry {
	return entry{getSegmentID(shard), start, uint32(length), getRootPrefix(shard), shard.GetVocabularySegment()}
}

func getRootPrefix(shard *wire.Shard) (prefix [rootPrefixBytes]byte) {
	copy(prefix[:], shard.GetRoot())
	return prefix
}

// getEnd returns the offset after the record.
func (e entry) getEnd() uint32 { return e.offset + e.length }

func (e entry) encodeValue() []byte {
	value := e.appendTo(make([]byte, 0, positionBytes+4+rootPrefixBytes+8))
	value = append(binary.BigEndian.AppendUint32(value, e.length), e.rootPrefix[:]...)
	if e.vocabularyNumber != 0 {
		value = binary.BigEndian.AppendUint64(value, e.vocabularyNumber)
	}
	return value
}

func parseEntry(id segmentID, value []byte) entry {
	parsed := entry{id, parsePosition(value), binary.BigEndian.Uint32(value[positionBytes:]), [rootPrefixBytes]byte(value[positionBytes+4:]), 0}
	if suffix := value[positionBytes+4+rootPrefixBytes:]; len(suffix) > 0 {
		parsed.vocabularyNumber = binary.BigEndian.Uint64(suffix)
	}
	return parsed
}

// parseArrival returns the entry of a prefixArrival row, which has no root prefix.
func parseArrival(key, value []byte) entry {
	return entry{id: parseSegmentID(value), position: parsePosition(key[1:]), length: binary.BigEndian.Uint32(value[segmentIDBytes:])}
}

func (e entry) newSummary() *wire.ShardSummary {
	return &wire.ShardSummary{Author: e.id.author, Segment: e.id.number, ByteCount: e.length}
}

func newKey(prefix ...byte) []byte { return append(make([]byte, 0, 16), prefix...) }

func newShardKey(id segmentID) []byte { return id.appendTo(newKey(prefixShard)) }

func newMissingKey(id segmentID) []byte { return id.appendTo(newKey(prefixMissing)) }

func newRequiredKey(id segmentID) []byte { return id.appendTo(newKey(prefixRequired)) }

func newRepairKey(source int, id segmentID) []byte {
	return id.appendTo(newKey(prefixRepair, byte(source)))
}

// newLowerBound returns the first key with prefix whose segment follows after, which may be nil.
func newLowerBound(after *segmentID, prefix ...byte) []byte {
	if after == nil {
		return prefix
	}
	return append(after.appendTo(newKey(prefix...)), 0)
}
