//go:build !amd64

package codec

// encodePrefix encodes nothing, because only amd64 has a vector implementation.
func (*Dictionary) encodePrefix(_ *tokenStreams, text []byte) []byte { return text }

// decodePrefix decodes nothing, for the same reason.
func (*tokenStreams) decodePrefix(text, _ []byte) []byte { return text }
