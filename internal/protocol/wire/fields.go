package wire

import "google.golang.org/protobuf/encoding/protowire"

// CountFields returns the number of fields in encoded, counting each element of a repeated field. It stops at
// maxCount+1, which it also returns if encoded is malformed.
func CountFields(encoded []byte, maxCount int) (fieldCount int) {
	for ; len(encoded) > 0 && fieldCount <= maxCount; fieldCount++ {
		_, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return maxCount + 1
		}
		encoded = encoded[length:]
	}
	return fieldCount
}

// HasAtMostFields reports whether encoded is a well-formed message of at most maxCount fields.
func HasAtMostFields(encoded []byte, maxCount int) bool {
	return CountFields(encoded, maxCount) <= maxCount
}
