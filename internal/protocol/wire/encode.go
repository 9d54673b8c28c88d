// Package wire holds the protobuf messages generated from proto/ by `buf generate`.
package wire

import "slices"

// Encode returns the protobuf encoding of message. The generated encoders fail only on a
// programming error, so callers need no error path.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}

// Append appends the protobuf encoding of message to buffer.
func Append(buffer []byte, message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
},
) []byte {
	start, size := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(err)
	}
	return buffer
}
