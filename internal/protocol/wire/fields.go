package wire

import "google.golang.org/protobuf/encoding/protowire"

// HasAtMostFields reports whether encoded is a well-formed message of at most maxCount fields,
// counting each element of a repeated field. It does not allocate, whereas a decoder allocates
// about 100 bytes for an element of 2.
func HasAtMostFields(encoded []byte, maxCount int) bool {
	for ; len(encoded) > 0; maxCount-- {
		_, _, length := protowire.ConsumeField(encoded)
		if length < 0 || maxCount == 0 {
			return false
		}
		encoded = encoded[length:]
	}
	return true
}
