//go:build !amd64

package rationale

// encodePrefix encodes nothing, because only amd64 has a vector implementation.
func (*vocabulary) encodePrefix(_ *tokenStreams, text []byte) []byte { return text }
