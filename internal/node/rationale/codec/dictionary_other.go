//go:build !amd64

package codec

// encodePrefix encodes nothing, because only amd64 has a vector implementation.
func (*Dictionary) encodePrefix(_ *tokenStreams, text []byte) []byte { return text }
