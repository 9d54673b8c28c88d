// Package textdecoding converts input that starts with a byte-order mark to UTF-8 without one. Editors
// add the mark, and some shells save redirected output as UTF-16. Other input passes unchanged.
package textdecoding

import (
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader decodes input as it is read.
func NewReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// DecodeBytes decodes content. It does not copy content that starts with an ASCII character.
func DecodeBytes(content []byte) []byte {
	if len(content) == 0 || content[0] < utf8.RuneSelf {
		return content
	}
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // Invalid UTF-16 becomes U+FFFD.
	return decoded
}
