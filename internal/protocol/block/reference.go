package block

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Reference identifies a block within an epoch.
type Reference struct {
	Round  uint64
	Author int
	Digest [32]byte
}

// Compare orders references by round, author and digest.
func (r Reference) Compare(other Reference) int {
	if order := cmp.Or(cmp.Compare(r.Round, other.Round), cmp.Compare(r.Author, other.Author)); order != 0 {
		return order
	}
	return bytes.Compare(r.Digest[:], other.Digest[:])
}

// ToWire returns the protobuf form of the reference.
func (r Reference) ToWire() *wire.BlockReference {
	return &wire.BlockReference{Round: r.Round, Author: uint32(r.Author), Digest: r.Digest[:]}
}

// ParseReference is the inverse of ToWire.
func ParseReference(message *wire.BlockReference) (Reference, error) {
	if len(message.GetDigest()) != sha256.Size {
		return Reference{}, fmt.Errorf("block reference has a digest of %d bytes", len(message.GetDigest()))
	}
	return Reference{Round: message.Round, Author: int(message.Author), Digest: [32]byte(message.Digest)}, nil
}

// AppendKey appends a fixed-length encoding whose byte order is the order of Compare.
func (r Reference) AppendKey(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, r.Round)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.Author))
	return append(buffer, r.Digest[:]...)
}

// BuildID returns the storage name of a block. IDs sort by epoch and then as Compare does.
func BuildID(epoch uint32, reference Reference) []byte {
	return reference.AppendKey(binary.BigEndian.AppendUint32(make([]byte, 0, 48), epoch))
}

func hashReferences(references []Reference) []byte {
	buffer := make([]byte, 0, 1024)
	for _, reference := range references {
		buffer = reference.AppendKey(buffer)
	}
	digest := sha256.Sum256(buffer)
	return digest[:]
}
