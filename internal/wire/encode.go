// Package wire holds the protobuf messages generated from proto/ by `buf generate`.
package wire

// Encode returns the protobuf encoding of message. The generated encoders fail only on a
// programming error, so callers need no error path.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
