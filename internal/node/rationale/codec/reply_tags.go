package codec

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// HistoryPrefixBytes of each tag are copied to wire.Shard.HistoryPrefixes.
	HistoryPrefixBytes = 4

	historyHashDomain = "quorate/history/v1\x00"
	// tagsMarker begins and ends the tags. It is neither padding nor the first or the last byte of an index.
	tagsMarker = 0xff
	tagBytes   = len(HistoryHash{}) + 2*sha256.Size
)

// HistoryHash identifies a history.
type HistoryHash [16]byte

// ComputeHistoryHash returns the hash of the history of originalID.
func ComputeHistoryHash(originalID string) HistoryHash {
	digest := sha256.Sum256([]byte(historyHashDomain + originalID))
	return HistoryHash(digest[:])
}

// ReplyTag lets an erasure find a reply that no counted vote names. The root of a segment covers its tags, so only the author of
// a reply can have it erased with another history.
type ReplyTag struct {
	History HistoryHash
	// Digest is that of the reply.
	Subject, Digest [sha256.Size]byte
}

type replyTagKey struct{}

// WithAttempt makes the dispersals of ctx tag their reply as one on the attempt with subject, in the history of originalID.
func WithAttempt(ctx context.Context, originalID string, subject [sha256.Size]byte) context.Context {
	return context.WithValue(ctx, replyTagKey{}, ReplyTag{History: ComputeHistoryHash(originalID), Subject: subject})
}

// NewReplyTag returns the tag of the reply with digest, or nil unless ctx is from WithAttempt.
func NewReplyTag(ctx context.Context, digest [sha256.Size]byte) *ReplyTag {
	tag, exists := ctx.Value(replyTagKey{}).(ReplyTag)
	if !exists {
		return nil
	}
	tag.Digest = digest
	return &tag
}

// GetErasedReply names the reply as its vote would.
func (t ReplyTag) GetErasedReply() ErasedReply { return ErasedReply{t.Digest, t.Subject[:]} }

// SelectTaggedReplies returns the content that a rewrite gives a segment with keptTags and erasedTags, or nil if the untrusted
// texts lack a reply of keptTags.
func SelectTaggedReplies(texts [][]byte, keptTags, erasedTags []ReplyTag) (selected [][]byte) {
	textsByDigest := map[[sha256.Size]byte][]byte{}
	for _, text := range texts {
		textsByDigest[sha256.Sum256(text)] = text
	}
	for _, tag := range keptTags {
		text, exists := textsByDigest[tag.Digest]
		if !exists {
			return nil
		}
		selected = append(selected, text)
	}
	for _, tag := range erasedTags {
		selected = append(selected, tag.GetErasedReply().buildTombstone())
	}
	return selected
}

// ComputeTagsDigest returns wire.Shard.TagsDigest for tags.
func ComputeTagsDigest(tags []ReplyTag) []byte {
	if len(tags) == 0 {
		return nil
	}
	digest := sha256.Sum256(appendTags(nil, tags))
	return digest[:]
}

// appendTags takes a segment that ends with its body.
func appendTags(segment []byte, tags []ReplyTag) []byte {
	if len(tags) == 0 {
		return segment
	}
	segment = binary.BigEndian.AppendUint16(append(segment, tagsMarker), uint16(len(tags)))
	for _, tag := range tags {
		segment = append(append(append(segment, tag.History[:]...), tag.Subject[:]...), tag.Digest[:]...)
	}
	return append(segment, tagsMarker)
}

// ParseTags returns the tags of the untrusted segment that is the concatenation of parts, or nil if they are absent or malformed.
func ParseTags(parts ...[]byte) (tags []ReplyTag) {
	header := readRange(parts, 0, SegmentHeaderBytes)
	if header == nil || header[0] != segmentVersion {
		return nil
	}
	offset := SegmentHeaderBytes + int64(binary.BigEndian.Uint32(header[1:]))
	start := readRange(parts, offset, 3)
	if start == nil || start[0] != tagsMarker || binary.BigEndian.Uint16(start[1:]) > MaxSegmentTexts {
		return nil
	}
	for encoded := range slices.Chunk(readRange(parts, offset+3, int(binary.BigEndian.Uint16(start[1:]))*tagBytes), tagBytes) {
		subject := encoded[len(HistoryHash{}):]
		tags = append(tags, ReplyTag{HistoryHash(encoded), [sha256.Size]byte(subject), [sha256.Size]byte(subject[sha256.Size:])})
	}
	return tags
}

// readRange returns byteCount bytes from offset in the concatenation of parts, or nil if that is too short.
func readRange(parts [][]byte, offset int64, byteCount int) []byte {
	var pieces [][]byte
	for _, part := range parts {
		skippedCount := min(offset, int64(len(part)))
		piece := part[skippedCount:]
		piece = piece[:min(len(piece), byteCount)]
		if pieces, offset, byteCount = append(pieces, piece), offset-skippedCount, byteCount-len(piece); byteCount == 0 {
			return bytes.Join(pieces, nil)
		}
	}
	return nil
}

// setDerivedFields sets the fields of shard that follow from the concatenation of parts, and that its root does not cover.
func setDerivedFields(shard *wire.Shard, parts ...[]byte) {
	tags := ParseTags(parts...)
	shard.DictionarySegment, shard.TagsDigest, shard.HistoryPrefixes = parseDictionaryNumber(parts...), ComputeTagsDigest(tags), nil
	for _, tag := range tags {
		shard.HistoryPrefixes = append(shard.HistoryPrefixes, tag.History[:HistoryPrefixBytes]...)
	}
}
