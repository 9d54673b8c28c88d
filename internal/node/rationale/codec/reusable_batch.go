package codec

import "github.com/lorvane/quorate/internal/protocol/wire"

// ReusableBatch decodes all shards of a batch into one buffer, which the next batch of a stream reuses.
// The shards are valid until the next call of UnmarshalVT.
type ReusableBatch struct {
	wire.ShardBatch
	Encoded []byte
}

// UnmarshalVT decodes a copy of encoded.
func (b *ReusableBatch) UnmarshalVT(encoded []byte) error {
	b.Reset()
	b.Encoded = append(b.Encoded[:0], encoded...)
	return b.UnmarshalVTUnsafe(b.Encoded)
}
