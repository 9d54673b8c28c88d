package codec

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A client retries a response that exceeds its bound, so a node must never extract a reply that causes one.
func TestExtractedRepliesAreExactlyThoseThatFitTheResponse(t *testing.T) {
	t.Parallel()
	for _, byteCount := range []int{claim.MaxReplyBytes, claim.MaxReplyBytes + 1, 4 << 20, 5 << 20} {
		padded, neighbor := make([]byte, byteCount), []byte("another reply of the segment")
		segment, loadDictionary := packTexts(nil, padded, neighbor)
		_, err := extractText(segment, sha256.Sum256(padded), loadDictionary)
		require.Equal(t, byteCount <= claim.MaxReplyBytes, err == nil, "extraction of %d bytes: %v", byteCount, err)
		encoded, err := (&wire.RationaleResponse{Text: padded}).MarshalVT()
		require.NoError(t, err)
		_, err = wire.Decode(encoded, &wire.RationaleResponse{})
		require.Equal(t, byteCount <= claim.MaxReplyBytes, err == nil, "response of %d bytes: %v", byteCount, err)
		_, err = extractText(segment, sha256.Sum256(neighbor), loadDictionary)
		require.NoError(t, err)
	}
	require.LessOrEqual(t, maxEntryCount*tokenBytes, MaxTextBytes, "a dictionary is stored as a reply")
}
