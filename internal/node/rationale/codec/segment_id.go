package codec

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// SegmentID names a segment within the committee.
type SegmentID struct {
	Number uint64
	Author uint32
}

// GetSegmentID returns the segment that message names.
func GetSegmentID(message interface {
	GetSegment() uint64
	GetAuthor() uint32
}) SegmentID {
	return SegmentID{Number: message.GetSegment(), Author: message.GetAuthor()}
}

// AppendTo appends the 12 bytes that represent id in keys.
func (id SegmentID) AppendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, id.Number), id.Author)
}

// CompareTo orders segments as their keys are ordered.
func (id SegmentID) CompareTo(other SegmentID) int {
	return cmp.Or(cmp.Compare(id.Number, other.Number), cmp.Compare(id.Author, other.Author))
}

// CompareSummaries orders summaries by their segments.
func CompareSummaries(a, b *wire.ShardSummary) int { return GetSegmentID(a).CompareTo(GetSegmentID(b)) }

// ParseSegmentID is the inverse of AppendTo.
func ParseSegmentID(encoded []byte) SegmentID {
	return SegmentID{Number: binary.BigEndian.Uint64(encoded), Author: binary.BigEndian.Uint32(encoded[8:])}
}

// Locator identifies one reply among those of its author.
type Locator struct {
	Segment uint64
	// Digest is the SHA-256 hash of the reply.
	Digest [32]byte
}

// ConvertToSegmentNumber returns the Unix nanoseconds of instant, or 0 if it precedes 1970.
func ConvertToSegmentNumber(instant time.Time) uint64 {
	return uint64(max(instant.Sub(time.Unix(0, 0)), 0))
}
