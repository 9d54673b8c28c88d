package block

import "encoding/binary"

// Reference identifies a block within an epoch.
type Reference struct {
	Round  uint64
	Author int
	Digest [32]byte
}

// BuildID returns the storage name of a block. IDs sort by epoch, round, author and digest.
func BuildID(epoch uint32, reference Reference) []byte {
	id := binary.BigEndian.AppendUint32(make([]byte, 0, 48), epoch)
	id = binary.BigEndian.AppendUint64(id, reference.Round)
	id = binary.BigEndian.AppendUint32(id, uint32(reference.Author))
	return append(id, reference.Digest[:]...)
}
