package codec

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// tombstonePrefix begins the element that replaces an erased reply in a segment.
const tombstonePrefix = "\x00quorate/erased/v1\x00"

// maxRewrittenBytes leaves space for the metadata of a shard. Only a Byzantine author's segment can exceed it.
const maxRewrittenBytes = MaxSegmentBytes - 64<<10

// ErasedReply names one reply of a segment. Two claims can have equal replies, so Subject distinguishes their votes.
type ErasedReply struct {
	Digest  [32]byte
	Subject []byte
}

func (r ErasedReply) buildTombstone() []byte {
	digest := sha256.Sum256(slices.Concat(r.Digest[:], r.Subject))
	return append([]byte(tombstonePrefix), digest[:]...)
}

// IsRewritten reports whether shard holds a whole segment, as it does after an erasure.
func IsRewritten(shard *wire.Shard) bool { return shard.GetDataShardCount() == 1 }

// RemoveReplies returns texts with a tombstone instead of each of replies, and whether that differs from texts. The result
// does not depend on the order of several calls, and a repeated call changes nothing, so all holders arrive at the same one.
func RemoveReplies(texts [][]byte, replies []ErasedReply) (remaining [][]byte, isChanged bool) {
	remaining = slices.Clone(texts)
	for _, reply := range replies {
		tombstone := reply.buildTombstone()
		if slices.ContainsFunc(remaining, func(text []byte) bool { return bytes.Equal(text, tombstone) }) {
			continue
		}
		if index := slices.IndexFunc(remaining, func(text []byte) bool { return sha256.Sum256(text) == reply.Digest }); index >= 0 {
			remaining[index], isChanged = tombstone, true
		}
	}
	slices.SortFunc(remaining, bytes.Compare)
	return remaining, isChanged
}

// EncodeRewritten returns one shard of a segment of texts, or nil if that is too large. Every shard holds the whole segment, so
// that a holder can give up its earlier shard without waiting for the others. The segment needs no dictionary.
func (c *Coder) EncodeRewritten(id SegmentID, texts [][]byte, shardIndex int, tags ...ReplyTag) (shard *wire.Shard) {
	PackTaggedSegment(texts, nil, tags, nil, func(segment []byte) {
		if len(segment) <= maxRewrittenBytes {
			header := c.newHeader(id, segment)
			header.DataShardCount = 1
			shard = c.EncodeShards(header, segment)[shardIndex]
		}
	})
	return shard
}
