package shardstore

import (
	"encoding/binary"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The rows of the index, by first key byte. Integers are big-endian.
const (
	// segment number (8), author (4) -> file (8), offset (4), length (4), root prefix (16), and the
	// segment number of the dictionary (8) with the history prefixes, if the shard has either
	prefixShard = 's'
	// file (8), offset (4) -> segment number (8), author (4), length (4)
	prefixArrival = 'a'
	// segment number (8), author (4), file (8), offset (4) -> the value of prefixShard before a later record of that
	// segment has replaced it
	prefixSuperseded = 'd'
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
	// segment number (8), author (4) -> nothing if the shard is required and absent or is misplaced, or the file (8) and
	// offset (4) of its unreadable record
	prefixMissing = 'm'
	// segment number (8), author (4) -> 1. A vote names the segment, or one that has it as its dictionary.
	prefixRequired = 'n'
	// file (8) -> the cutoff (8) below which retention is deleting the records of that file
	prefixDrop = 'x'
	// no key -> the highest cutoff (8) of DropSegments
	prefixDroppedCutoff = 'u'
	// no key -> a cursor (8) of the votes, which only earlier releases store
	prefixVoteCursor = 'w'
	// no key -> random bytes (8), which distinguish this index from one that it has replaced
	prefixInstance = 'i'
	// hash of an erased history (16) -> a number that exceeds those of its segments (8)
	prefixErasedHistory = 'e'
	// author (1), segment number (8) -> nothing. The shard has the prefix of an erased history.
	prefixErasureCandidate = 'q'
)

const (
	segmentIDBytes  = 12
	positionBytes   = 12
	rootPrefixBytes = 16
)

func (p position) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, p.file), p.offset)
}

func parsePosition(encoded []byte) position {
	return position{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])}
}

// Entry locates the record of one shard.
type Entry struct {
	id codec.SegmentID
	position
	length     uint32
	rootPrefix [rootPrefixBytes]byte
	// dictionaryNumber is wire.Shard.DictionarySegment.
	dictionaryNumber uint64
	// historyPrefixes is wire.Shard.HistoryPrefixes.
	historyPrefixes string
}

func newEntry(shard *wire.Shard, start position, length int) Entry {
	return Entry{codec.GetSegmentID(shard), start, uint32(length), getRootPrefix(shard), shard.GetDictionarySegment(), string(shard.GetHistoryPrefixes())}
}

func getRootPrefix(shard *wire.Shard) (prefix [rootPrefixBytes]byte) {
	copy(prefix[:], shard.GetRoot())
	return prefix
}

// getEnd returns the offset after the record.
func (e Entry) getEnd() uint32 { return e.offset + e.length }

func (e Entry) encodeValue() []byte {
	value := e.appendTo(make([]byte, 0, positionBytes+4+rootPrefixBytes+8+len(e.historyPrefixes)))
	value = append(binary.BigEndian.AppendUint32(value, e.length), e.rootPrefix[:]...)
	if e.dictionaryNumber != 0 || e.historyPrefixes != "" {
		value = append(binary.BigEndian.AppendUint64(value, e.dictionaryNumber), e.historyPrefixes...)
	}
	return value
}

func parseEntry(id codec.SegmentID, value []byte) Entry {
	parsed := Entry{id, parsePosition(value), binary.BigEndian.Uint32(value[positionBytes:]), [rootPrefixBytes]byte(value[positionBytes+4:]), 0, ""}
	if suffix := value[positionBytes+4+rootPrefixBytes:]; len(suffix) > 0 {
		parsed.dictionaryNumber, parsed.historyPrefixes = binary.BigEndian.Uint64(suffix), string(suffix[8:])
	}
	return parsed
}

// parseArrival returns the entry of a prefixArrival row, which has no root prefix.
func parseArrival(key, value []byte) Entry {
	return Entry{id: codec.ParseSegmentID(value), position: parsePosition(key[1:]), length: binary.BigEndian.Uint32(value[segmentIDBytes:])}
}

func (e Entry) newSummary() *wire.ShardSummary {
	return &wire.ShardSummary{Author: e.id.Author, Segment: e.id.Number, ByteCount: e.length}
}

func newKey(prefix ...byte) []byte { return append(make([]byte, 0, 16), prefix...) }

func newShardKey(id codec.SegmentID) []byte { return id.AppendTo(newKey(prefixShard)) }

func newMissingKey(id codec.SegmentID) []byte { return id.AppendTo(newKey(prefixMissing)) }

func newDropKey(file uint64) []byte { return binary.BigEndian.AppendUint64(newKey(prefixDrop), file) }

func newRequiredKey(id codec.SegmentID) []byte { return id.AppendTo(newKey(prefixRequired)) }

func newRepairKey(source int, id codec.SegmentID) []byte {
	return id.AppendTo(newKey(prefixRepair, byte(source)))
}

// newLowerBound returns the first key with prefix whose segment follows after, which may be nil.
func newLowerBound(after *codec.SegmentID, prefix ...byte) []byte {
	if after == nil {
		return prefix
	}
	return append(after.AppendTo(newKey(prefix...)), 0)
}
